#include "gateway/read_request.h"

#include <absl/strings/ascii.h>
#include <strings.h>

#include "common/checksum.h"
#include "gateway/session_tracker.h"

namespace tusker::gateway {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kCloseUnnamedStatement = "C\0\0\0\6S\0"sv;
constexpr size_t kMaxStateBytes = 32 * kKiB;

// The replica validates the message, so a missing terminator needs no check here.
std::string_view TakeString(std::string_view& body) {
  const std::string_view text = body.substr(0, body.find('\0'));
  body.remove_prefix(std::min(text.size() + 1, body.size()));
  return text;
}

// Only a hint: the replica decides after binding.
bool StartsWithQuery(std::string_view text) {
  while (true) {
    text.remove_prefix(std::min(text.find_first_not_of(" \t\r\n("), text.size()));
    const std::string_view terminator = text.starts_with("/*") ? "*/" : text.starts_with("--") ? "\n" : "";
    const size_t end = text.find(terminator, 2);
    if (terminator.empty() || end == std::string_view::npos) break;
    text.remove_prefix(end + terminator.size());
  }
  const auto starts_with = [&](std::string_view word) {
    return text.size() > word.size() && strncasecmp(text.data(), word.data(), word.size()) == 0;
  };
  return starts_with("select") || starts_with("with");
}

uint64_t HashWithoutLiterals(std::string_view text, uint64_t hash) {
  bool is_quoted = false;
  for (const char character : text) {
    is_quoted ^= character == '\'';
    if (!is_quoted && !absl::ascii_isdigit(character)) hash = hash * 131 + character;
  }
  return hash;
}

}  // namespace

std::optional<ReadRequest> ParseReadRequest(std::string_view input, const SessionCopy& copy) {
  ReadRequest request;
  MessageScanner scanner;
  bool runs_statement = false;
  for (char type = 0; type != 'S' && type != 'Q';) {
    const auto message = scanner.ScanNext(input);
    if (!message || !message->body || (message->type == 'Q' && type != 0)) return std::nullopt;
    std::string_view body = *message->body;
    type = message->type;
    runs_statement |= type == 'Q' || type == 'E';
    if (type == 'Q' || type == 'P') {
      request.unnamed_statement_change =
          type == 'Q'
              ? kCloseUnnamedStatement
              : std::string_view(body.data() - pgwire::kMessageHeaderBytes, body.data() + body.size());
      if (type == 'P' && !TakeString(body).empty()) return std::nullopt;
      const std::string_view text = TakeString(body);
      if (!StartsWithQuery(text)) return std::nullopt;
      request.shape_hash = HashWithoutLiterals(text, request.shape_hash);
    } else if (type == 'B' || (type == 'D' && body.starts_with('S'))) {
      type == 'B' ? void(TakeString(body)) : body.remove_prefix(1);
      const std::string_view name = TakeString(body);
      if (name.empty() ? request.unnamed_statement_change.empty()
                       : !copy.AppendEntry(pgwire::StateKind::kStatement, name, request.state))
        return std::nullopt;
    } else if (type != 'D' && type != 'E' && type != 'S') {
      return std::nullopt;
    }
    if (request.state.size() > kMaxStateBytes) return std::nullopt;
  }
  if (!input.empty() || !runs_statement ||
      !copy.AppendEntry(pgwire::StateKind::kSettings, "", request.state) ||
      request.state.size() > kMaxStateBytes)
    return std::nullopt;
  request.shape_hash = HashBytes(request.state, request.shape_hash);
  return request;
}

bool ReplacesUnnamedStatement(std::string_view input) {
  return input.size() > pgwire::kMessageHeaderBytes &&
         (input[0] == 'Q' || (input[0] == 'P' && input[pgwire::kMessageHeaderBytes] == '\0'));
}

}  // namespace tusker::gateway
