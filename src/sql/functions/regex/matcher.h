#pragma once

#include <string_view>
#include <vector>

#include "sql/functions/regex/program.h"

namespace tusker::sql::regex {

// Like RegularExpression::Search. The match is the leftmost, and then the longest or shortest as the pattern
// prefers. Its parts then take their preferred shares, earlier parts first.
bool FindMatch(Program& program, std::string_view text, size_t start, std::vector<std::string_view>& groups);

}  // namespace tusker::sql::regex
