#include <algorithm>
#include <string>

#include "sql/types/format.h"
#include "sql/types/keywords.h"
#include "sql/types/text.h"
// PostgreSQL's headers come last, because of their macros.
extern "C" {
#include <postgres.h>
// postgres.h must be first.
#include <common/keywords.h>
}

namespace tusker::sql {

std::optional<Keyword> GetKeyword(int index) {
  if (index >= ScanKeywords.num_keywords) return std::nullopt;
  return Keyword{GetScanKeyword(index, &ScanKeywords), "UCTR"[ScanKeywordCategories[index]]};
}

std::string QuoteIdentifier(std::string_view name) {
  const auto is_plain = [](char byte) {
    return (byte >= 'a' && byte <= 'z') || IsDigit(byte) || byte == '_';
  };
  if (!name.empty() && !IsDigit(name[0]) && std::all_of(name.begin(), name.end(), is_plain)) {
    std::string plain(name);
    const int keyword = ScanKeywordLookup(plain.c_str(), &ScanKeywords);
    if (keyword < 0 || ScanKeywordCategories[keyword] == UNRESERVED_KEYWORD) return plain;
  }
  std::string quoted = "\"";
  for (const char byte : name) quoted.append(byte == '"' ? 2 : 1, byte);
  return quoted + '"';
}

std::string QuoteLiteral(std::string_view text) {
  std::string result = text.find('\\') == std::string_view::npos ? "'" : "E'";
  for (const char byte : text) result.append(byte == '\'' || byte == '\\' ? 2 : 1, byte);
  return result + '\'';
}

}  // namespace tusker::sql
