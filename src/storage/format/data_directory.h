// The layout of a node's data directory:
//
//   identity                  format version, node name and journal salt, in three copies
//   journal/NNNNNN.segment
//   retained/VOLUME_ID-START_LSN.log
//   pages/VOLUME_ID-NUMBER.run
//   pages/VOLUME_ID.pages     from format 1 or 2, until it is converted
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "io/environment.h"
#include "storage/format/disk_format.h"
#include "storage_protocol/types.h"

namespace tusker::storage {

inline std::string GetJournalDirectory(const std::string& data_directory) {
  return data_directory + "/journal";
}
inline std::string GetLogDirectory(const std::string& data_directory) { return data_directory + "/retained"; }
inline std::string GetPagesDirectory(const std::string& data_directory) { return data_directory + "/pages"; }
inline std::string GetPageFileName(VolumeId volume_id) { return std::to_string(volume_id) + ".pages"; }
std::string GetRunFileName(VolumeId volume_id, uint64_t file_number);
// Returns nothing unless `name` is that of a run file.
std::optional<VolumeId> ParseRunFileVolume(std::string_view name);

struct NodeIdentity {
  uint32_t format_version = 0;
  std::string node_name;
  uint64_t salt = 0;
  TUSKER_FIELDS(format_version, node_name, salt)
};
// Returns nothing if every copy in `contents` is damaged.
std::optional<NodeIdentity> DecodeIdentityFile(std::string_view contents);

// `key_id` is absent if the file's header is unreadable or damaged.
using KeyCheck = absl::FunctionRef<absl::Status(const std::string& path, std::optional<uint32_t> key_id)>;

// Initializes an unused directory, and returns the journal's salt. Refuses, without changing it, a directory
// of another node or of a format that this release cannot read, or with a run file or page file that fails
// `check_key`. Parks.
absl::StatusOr<uint64_t> OpenDataDirectory(
    const io::Environment& environment, const std::string& path, const std::string& node_name,
    KeyCheck check_key = [](const std::string&, std::optional<uint32_t>) { return absl::OkStatus(); });

// Syncs a file that has been written as `path`. Fails with kDataLoss if it has been removed meanwhile. Parks.
absl::Status SyncNamedFile(io::File& file, const std::string& path);

// Copies and syncs. Both files may be open for direct I/O. Parks.
absl::Status CopyFileContents(io::File& source, io::File& destination);

// True if a read of an opened directory's identity file, past the page cache, is valid now. Parks.
bool CanReadIdentity(io::Disk& disk, const std::string& path);

// Migrates an opened directory to kFormatVersion, atomically. Earlier releases refuse it from then on.
// Parks.
absl::Status RaiseFormatVersion(const io::Environment& environment, const std::string& path,
                                const std::string& node_name);

}  // namespace tusker::storage
