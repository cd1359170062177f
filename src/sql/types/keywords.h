#pragma once

#include <optional>
#include <string_view>

namespace tusker::sql {

struct Keyword {
  std::string_view word;
  char category;  // As in pg_get_keywords(): U, C, T or R, from unreserved to reserved.
};

// The keywords of PostgreSQL's grammar in alphabetical order. Empty past the last.
std::optional<Keyword> GetKeyword(int index);

}  // namespace tusker::sql
