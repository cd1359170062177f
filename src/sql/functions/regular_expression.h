// PostgreSQL's regular expressions on RE2, which matches in linear time and has no back references or
// lookaround constraints. Those throw 0A000.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace re2 {
class RE2;
}

namespace tusker::sql {

class RegularExpression {
 public:
  // `flags` are those of regexp_match(), and g. Reuses the calling thread's recent compilations. Throws 2201B
  // if `pattern` is invalid.
  RegularExpression(std::string_view pattern, std::string_view flags);

  bool Matches(std::string_view text) const;
  // Finds the first match that starts at or after byte `start`. groups[0] is the match. A group that did not
  // take part has a null data pointer.
  bool Search(std::string_view text, size_t start, std::vector<std::string_view>& groups) const;

 private:
  std::shared_ptr<const re2::RE2> program_;
};

}  // namespace tusker::sql
