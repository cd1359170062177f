// Small local files of the control plane: versioned, checksummed records, and process locks.
#pragma once

#include <string>
#include <string_view>

#include "common/codec.h"
#include "common/status.h"
#include "io/disk.h"

namespace tusker::control {

// Adds and verifies a magic number, a format version and a checksum.
std::string SealRecord(std::string_view body);
absl::StatusOr<std::string_view> UnsealRecord(std::string_view record);

template <typename State>
std::string EncodeState(const State& state) {
  return SealRecord(Encode(state));
}

template <typename State>
absl::StatusOr<State> DecodeState(std::string_view record) {
  TUSKER_ASSIGN_OR_RETURN(const std::string_view body, UnsealRecord(record));
  if (auto state = Decode<State>(body)) return *std::move(state);
  return absl::DataLossError("the record is malformed");
}

template <typename State>
absl::StatusOr<State> LoadState(const std::string& path, io::Disk& disk = io::GetSystemDisk()) {
  TUSKER_ASSIGN_OR_RETURN(const std::string record, io::ReadFile(disk, path));
  absl::StatusOr<State> state = DecodeState<State>(record);
  if (!state.ok()) return absl::Status(state.status().code(), path + ": " + GetStatusMessage(state.status()));
  return state;
}

// Fails only if `path` holds a record of an unknown format version, which must not be replaced.
absl::Status CheckFormatVersion(const std::string& path, io::Disk& disk = io::GetSystemDisk());

// Holds an exclusive lock on `path` until the process exits. Children do not inherit it.
absl::Status LockFile(const std::string& path);
// The other process that holds that lock, or 0. The holder itself must not call this.
int FindLockHolder(const std::string& path);

}  // namespace tusker::control
