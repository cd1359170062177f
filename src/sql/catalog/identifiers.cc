#include "sql/catalog/identifiers.h"

#include <absl/strings/ascii.h>

namespace tusker::sql {
namespace {

void SkipSpaces(std::string_view& text) {
  while (!text.empty() && absl::ascii_isspace(text.front())) text.remove_prefix(1);
}

std::optional<std::string> ReadQuotedIdentifier(std::string_view& text) {
  std::string name;
  while (text.starts_with('"')) {
    const size_t end = text.find('"', 1);
    if (end == std::string_view::npos) return std::nullopt;
    name.append(text.substr(1, end - 1));
    text.remove_prefix(end + 1);
    if (text.starts_with('"')) name.push_back('"');
  }
  return name;
}

std::optional<std::string> ReadIdentifier(std::string_view& text, char separator) {
  if (text.starts_with('"')) return ReadQuotedIdentifier(text);
  std::string name;
  for (; !text.empty() && text.front() != separator && !absl::ascii_isspace(text.front());
       text.remove_prefix(1)) {
    name.push_back(absl::ascii_tolower(text.front()));
  }
  if (name.empty()) return std::nullopt;
  return name;
}

}  // namespace

std::string_view TruncateUtf8(std::string_view text, size_t max_bytes) {
  if (text.size() <= max_bytes) return text;
  while (max_bytes > 0 && (text[max_bytes] & 0xc0) == 0x80) --max_bytes;
  return text.substr(0, max_bytes);
}

std::optional<std::vector<std::string>> SplitIdentifiers(std::string_view text, char separator) {
  std::vector<std::string> names;
  SkipSpaces(text);
  if (text.empty()) return names;
  while (true) {
    const std::optional<std::string> name = ReadIdentifier(text, separator);
    if (!name.has_value()) return std::nullopt;
    names.emplace_back(TruncateUtf8(*name, kMaxIdentifierBytes));
    SkipSpaces(text);
    if (text.empty()) return names;
    if (text.front() != separator) return std::nullopt;
    text.remove_prefix(1);
    SkipSpaces(text);
  }
}

// Quoting doubles a quotation mark, so only the part of `name` before the first one counts.
bool ContainsName(std::string_view text, std::string_view name) {
  const std::string_view prefix = name.substr(0, name.find_first_of("\"'\\"));
  const auto is_word = [&](size_t offset) {
    return offset < text.size() && (absl::ascii_isalnum(text[offset]) || text[offset] == '_');
  };
  for (size_t offset = text.find(prefix); offset != std::string_view::npos;
       offset = text.find(prefix, offset + 1)) {
    if (!is_word(offset - 1) && !is_word(offset + prefix.size())) return true;
  }
  return false;
}

}  // namespace tusker::sql
