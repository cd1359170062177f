// The files through which a host's computes share its free budget while the agent does not answer. The agent
// publishes what it has granted and reserved. A compute publishes what it takes, and only then reads the
// others' files, so of two that race for the same units at least one sees the other. Nobody holds a lock,
// since any of these processes may be paused. Nothing is synced: the files matter only to running processes.
#pragma once

#include <string>
#include <vector>

#include "control/assignment.h"
#include "io/disk.h"

namespace tusker::control {

struct HostLedger {
  struct Entry {
    DatabaseId database_id = 0;
    int units = 1;  // Granted or reserved, like `bytes`.
    int64_t bytes = kInitialMemoryBytes;
    // What stays reserved after a shrink.
    int reserved_units = 1;
    int64_t reserved_bytes = 0;
    TUSKER_FIELDS(database_id, units, bytes, reserved_units, reserved_bytes)

    bool operator==(const Entry&) const = default;
  };

  uint64_t version = 0;  // Random. A compute's file is valid only for the version that it names.
  // The budget minus the entries of all databases. They may be negative.
  int free_units = 0;
  int64_t free_bytes = 0;
  std::vector<Entry> entries;  // Except those that have the default values.
  TUSKER_FIELDS(version, free_units, free_bytes, entries)

  bool operator==(const HostLedger&) const = default;
};

// These park.
// Also removes the computes' files of earlier versions. If it fails, it tries to leave no ledger.
absl::Status PublishHostLedger(io::Disk& disk, const std::string& directory, const HostLedger& ledger);

struct UnitClaim {
  DatabaseId database_id = 0;
  UnitScale scale;
  int held_units = 1;
  int requested_units = 1;
};

// Returns the size that the database may use with its whole memory cap, from held_units to requested_units.
// A call with a lower size returns the rest to the other computes.
absl::StatusOr<int> ClaimUnits(io::Disk& disk, const std::string& directory, const UnitClaim& claim);

}  // namespace tusker::control
