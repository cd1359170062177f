#include <algorithm>
#include <string>

#include "sql/parser/deparser.h"
// PostgreSQL's headers come last.
#include "sql/parser/raw_tree.h"
extern "C" {
#include <common/keywords.h>
}

namespace tusker::sql {

std::string QuoteSqlIdentifier(std::string_view name) {
  const auto is_digit = [](char character) { return character >= '0' && character <= '9'; };
  const auto is_plain = [&](char character) {
    return (character >= 'a' && character <= 'z') || character == '_' || is_digit(character);
  };
  if (!name.empty() && !is_digit(name[0]) && std::all_of(name.begin(), name.end(), is_plain)) {
    std::string plain(name);
    const int keyword = ScanKeywordLookup(plain.c_str(), &ScanKeywords);
    if (keyword < 0 || ScanKeywordCategories[keyword] == UNRESERVED_KEYWORD) return plain;
  }
  std::string quoted = "\"";
  for (const char character : name) quoted.append(character == '"' ? 2 : 1, character);
  return quoted + '"';
}

}  // namespace tusker::sql
