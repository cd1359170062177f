// Where the bytes of the archive's objects are stored.
#pragma once

#include <memory>
#include <optional>

#include "common/status.h"
#include "io/disk.h"
#include "storage_protocol/archiving.h"

namespace tusker::archive {

// In a directory, the controller creates it. A node that does not see it has not mounted the same archive.
inline constexpr char kCatalogPrefix[] = "databases";

struct ListingRequest {
  std::string prefix;       // Empty, or ends with a slash.
  std::string name_prefix;  // Other names are left out.
  std::string continuation_token;
};

struct ListingPage {
  std::vector<std::string> names;  // The next path component of each key under the prefix.
  std::string continuation_token;  // Empty on the last page.
};

// Absence is always a value and never a status, so that no error can be taken for it.
//
// Keys are paths relative to the archive's root. Thread-safe. Every call parks.
class Backend {
 public:
  virtual ~Backend() = default;

  // Prepares a new archive for use. Only the controller calls it.
  virtual absl::Status CreateCatalog() = 0;
  // Atomic and durable.
  virtual absl::Status WriteBytes(const std::string& key, std::string_view bytes) = 0;
  // No value if the key does not exist.
  virtual absl::StatusOr<std::optional<std::string>> FindBytes(const std::string& key) = 0;
  virtual absl::StatusOr<bool> HasKey(const std::string& key) = 0;
  virtual absl::StatusOr<ListingPage> ListPage(const ListingRequest& request) = 0;
  // All pages. It is no snapshot: of the keys that are written or removed meanwhile, it may have any subset.
  absl::StatusOr<std::vector<std::string>> ListNames(const std::string& prefix,
                                                     const std::string& name_prefix = "");
  // Both succeed if there is nothing to remove. `prefix` ends with a slash, and has no nested prefixes.
  virtual absl::Status RemoveKey(const std::string& key) = 0;
  virtual absl::Status RemovePrefix(const std::string& prefix) = 0;
};

// Never parks, and reports an unusable `location` through the backend's calls.
std::shared_ptr<Backend> OpenBackend(io::Disk& disk, const storage::ArchiveLocation& location);

}  // namespace tusker::archive
