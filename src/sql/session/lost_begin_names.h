// The exact names behind the sessions' LostStatements, for which an idle session itself has no room.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "memory/accountant.h"

namespace tusker::sql {

struct SessionData;

// Thread-safe for different sessions. No method parks or throws. Names are not empty, and are truncated.
class LostBeginNames {
 public:
  // Of the names. Nothing if only the Bloom filter is known: the session has lost too many, or comes from an
  // earlier release.
  using Hashes = std::optional<std::vector<uint64_t>>;

  explicit LostBeginNames(memory::Accountant& accountant)
      : reservation_(accountant, memory::Consumer::kSessions) {}

  // These also change the session's LostStatements.
  void Add(SessionData& session, std::string_view name);
  void Remove(SessionData& session, std::string_view name);
  void RemoveAll(SessionData& session);

  bool MayContain(const SessionData& session, std::string_view name);
  Hashes FindHashes(const SessionData& session);
  // After its LostStatements have been restored.
  void RestoreHashes(const SessionData& session, const Hashes& hashes) { StoreHashes(session, hashes); }

 private:
  void StoreHashes(const SessionData& session, Hashes hashes);

  std::mutex mutex_;  // Guards the rest.
  absl::flat_hash_map<const SessionData*, std::vector<uint64_t>> hashes_;
  memory::Reservation reservation_;
};

}  // namespace tusker::sql
