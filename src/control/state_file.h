// Small local files of the control plane: versioned, checksummed records, and process locks.
#pragma once

#include <string>

#include "io/state_record.h"

namespace tusker::control {

using io::DecodeState;
using io::EncodeState;
using io::LoadState;

// Fails only if `path` holds a record of an unknown format version, which must not be replaced.
absl::Status CheckFormatVersion(const std::string& path, io::Disk& disk = io::GetSystemDisk());

// Holds an exclusive lock on `path` until the process exits. Children do not inherit it.
absl::Status LockFile(const std::string& path);
// The other process that holds that lock, or 0. The holder itself must not call this.
int FindLockHolder(const std::string& path);

}  // namespace tusker::control
