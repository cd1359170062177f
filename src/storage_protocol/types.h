// Identifiers, epochs and memberships.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "common/codec.h"

namespace tusker::storage {

using VolumeId = uint64_t;  // Nonzero, and never reused.
using Lsn = uint64_t;

// The right to write a volume. A node rejects every epoch below the one that it has promised.
struct Epoch {
  uint64_t generation = 0;  // Of the assignment, from the controller.
  uint64_t counter = 0;     // Raised by each opening under one assignment.
  uint64_t writer_id = 0;   // Random.
  TUSKER_FIELDS(generation, counter, writer_id)

  auto operator<=>(const Epoch&) const = default;
};

// A storage node that holds a copy of a volume. The name identifies it.
struct Member {
  std::string name;
  std::string address;  // "host:port"
  std::string zone;
  TUSKER_FIELDS(name, address, zone)

  bool operator==(const Member&) const = default;
};

// Returns null if no member has that name.
inline const Member* FindMember(const std::vector<Member>& members, std::string_view name) {
  for (const Member& member : members) {
    if (member.name == name) return &member;
  }
  return nullptr;
}

// How far a node's copy of a volume can be relied on.
enum class Trust : uint8_t {
  kEmpty,    // Wiped, damaged or a new member. Persists until the copy is rebuilt and admitted.
  kSuspect,  // Restarted. The disk looks intact, but may be an old copy.
  kTrusted,  // Admitted during this boot.
};

inline constexpr uint64_t kPageIdLimit = uint64_t{1} << 32;
inline constexpr size_t kMemberCount = 6;
inline constexpr size_t kWriteQuorum = 4;
inline constexpr size_t kReadQuorum = 3;

}  // namespace tusker::storage
