#include "sql/parser/long_identifiers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <string>

#include "sql/parser/lexer.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxNameBytes = 63;
// The notices of one text are buffered together.
constexpr int kMaxNoticeCount = 100;
constexpr size_t kMaxQuotedBytes = 1000;

bool IsWordByte(char byte) {
  return absl::ascii_isalnum(byte) || byte == '_' || byte == '$' || !absl::ascii_isascii(byte);
}

bool MayHaveLongIdentifier(std::string_view text) {
  for (size_t offset = kMaxNameBytes; offset < text.size(); offset += kMaxNameBytes + 1) {
    const auto end = std::find_if_not(text.begin() + offset, text.end(), IsWordByte);
    const auto begin = std::find_if_not(text.rend() - offset, text.rend(), IsWordByte).base();
    if (static_cast<size_t>(end - begin) > kMaxNameBytes) return true;
  }
  for (size_t start = text.find('"'); start != std::string_view::npos;) {
    const size_t next = text.find('"', start + 1);
    if (next != std::string_view::npos && (next == start + 1 || next - start > kMaxNameBytes)) return true;
    start = next;
  }
  return false;
}

}  // namespace

void ReportLongIdentifiers(std::string_view text, absl::FunctionRef<void(const Error&)> send_notice) {
  if (!MayHaveLongIdentifier(text)) return;
  Lexer lexer(text);
  int notice_count = 0;
  for (Token token = lexer.ReadToken(); token.kind != TokenKind::kEnd && notice_count < kMaxNoticeCount;
       token = lexer.ReadToken()) {
    const bool is_quoted = token.kind == TokenKind::kQuotedIdentifier && token.text.starts_with('"');
    if (token.text.size() <= kMaxNameBytes || (!is_quoted && token.kind != TokenKind::kWord)) continue;
    const std::string_view written =
        ClipToBytes(is_quoted ? token.text.substr(1, token.text.size() - 2) : token.text, kMaxQuotedBytes);
    const std::string name =
        is_quoted ? absl::StrReplaceAll(std::string(written), {{"\"\"", "\""}}) : ToLowerCase(written);
    if (name.size() <= kMaxNameBytes) continue;
    ++notice_count;
    send_notice({sqlstate::kNameTooLong, fmt::format("identifier \"{}\" will be truncated to \"{}\"", name,
                                                     ClipToBytes(name, kMaxNameBytes))});
  }
}

}  // namespace tusker::sql
