#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <vector>

#include "common/checksum.h"

namespace tusker::pgwire {

// Every limit of a database's sessions admits this many more of its owner, who can then end the others.
inline constexpr int kOwnerReserveCount = 3;

// The sessions that use the reserve of one limit. An application that logs in as the owner soon has all of
// it, so the limit also admits one session for each further application_name, such as that of psql.
class ReserveUsers {
 public:
  using Name = uint64_t;

  static Name MakeName(std::string_view application_name) { return HashBytes(application_name); }

  bool AdmitsFurtherName(Name name) const {
    return names_.size() < kMaxCount && std::ranges::count(names_, name) == 0;
  }
  // Returns false, and does not count the session, if the name has kOwnerReserveCount already.
  bool TryAdd(Name name) {
    if (std::ranges::count(names_, name) >= kOwnerReserveCount) return false;
    names_.push_back(name);
    return true;
  }
  void Remove(Name name) { names_.erase(std::ranges::find(names_, name)); }

 private:
  static constexpr size_t kMaxCount = 3 * kOwnerReserveCount;

  std::vector<Name> names_;
};

}  // namespace tusker::pgwire
