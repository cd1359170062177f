// For `db sessions`: the start of the input that a link's sessions have returned to their gateway.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>

#include "memory/accountant.h"
#include "pgwire/link.h"

namespace tusker::compute {

// Guarded by the link's lock.
class InputPrefixes {
 public:
  explicit InputPrefixes(memory::Accountant& accountant)
      : reservation_(accountant, memory::Consumer::kLinks) {}

  // Returns true if the gateway is to be asked for it.
  bool TryAdd(pgwire::SessionId id) {
    if (prefixes_.size() == kMaxPrefixCount || !prefixes_.try_emplace(id).second) return false;
    reservation_.ForceGrow(kPrefixBytes);
    return true;
  }
  // Ignores an answer that is no longer expected.
  void Store(pgwire::SessionId id, std::string_view prefix) {
    if (const auto entry = prefixes_.find(id); entry != prefixes_.end())
      entry->second = prefix.substr(0, pgwire::kMaxInputPrefixBytes);
  }
  // Empty until the gateway has answered.
  std::string_view Find(pgwire::SessionId id) const {
    const auto entry = prefixes_.find(id);
    return entry != prefixes_.end() ? entry->second : std::string_view();
  }
  // The input has left the gateway.
  void Remove(pgwire::SessionId id) {
    if (!prefixes_.empty() && prefixes_.erase(id) > 0) reservation_.Shrink(kPrefixBytes);
  }

 private:
  static constexpr size_t kMaxPrefixCount = 500;  // The most sessions that the command lists.
  static constexpr int64_t kPrefixBytes = 2 * sizeof(std::string) + pgwire::kMaxInputPrefixBytes;

  absl::flat_hash_map<pgwire::SessionId, std::string> prefixes_;
  memory::Reservation reservation_;
};

}  // namespace tusker::compute
