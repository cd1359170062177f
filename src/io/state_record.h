// Versioned, checksummed records, for small files and for etcd's values.
#pragma once

#include <string>
#include <string_view>

#include "common/codec.h"
#include "common/status.h"
#include "io/disk.h"

namespace tusker::io {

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
absl::StatusOr<State> LoadState(const std::string& path, Disk& disk = GetSystemDisk()) {
  TUSKER_ASSIGN_OR_RETURN(const std::string record, ReadFile(disk, path));
  absl::StatusOr<State> state = DecodeState<State>(record);
  if (!state.ok()) return absl::Status(state.status().code(), path + ": " + GetStatusMessage(state.status()));
  return state;
}

}  // namespace tusker::io
