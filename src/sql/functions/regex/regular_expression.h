// PostgreSQL's advanced regular expressions. Matching is interruptible, and its memory is bounded.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "sql/types/character_locale.h"

namespace tusker::sql {
namespace regex {
class Program;
}

class RegularExpression {
 public:
  // `flags` are those of regexp_match(), and g. Reuses the calling thread's recent compilations. Throws 2201B
  // if `pattern` is invalid.
  RegularExpression(std::string_view pattern, std::string_view flags, CharacterLocale locale);
  ~RegularExpression();

  bool Matches(std::string_view text) const;
  // Finds the first match that starts at or after byte `start`. groups[0] is the match. A group that did not
  // take part has a null data pointer.
  bool Search(std::string_view text, size_t start, std::vector<std::string_view>& groups) const;

 private:
  // Matching changes a program and may yield, so it is out of the thread's cache while it is in use.
  std::unique_ptr<regex::Program> program_;
};

}  // namespace tusker::sql
