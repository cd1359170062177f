// Which database a name means. Names are reused, so only an id identifies a database.
#pragma once

#include "controller/records.h"

namespace tusker::controller {

// A command's argument: NAME, or NAME.ID to choose among the databases that have had the name.
struct DatabaseReference {
  std::string name;
  std::optional<control::DatabaseId> id;

  static DatabaseReference Parse(const std::string& text);
  bool Matches(const DatabaseRecord& record) const;
};

std::string FormatQualifiedName(const std::string& name, control::DatabaseId id);
// `descriptions` each start with a qualified name.
absl::Status MakeAmbiguousNameError(const std::string& name, const std::vector<std::string>& descriptions);

// The time since which the database has been neither renamed nor undropped, whichever release changed it.
int64_t GetNameStartTimeUs(const control::Assignment& assignment, int64_t create_time_us);
// For a record without a history, only the interval in which its name is certain.
std::vector<NameInterval> GetNameHistory(const DatabaseRecord& record);
// Records the rename, drop, undrop or completed creation that leads from `previous` to `record`.
void UpdateNameHistory(const DatabaseRecord& previous, DatabaseRecord& record, int64_t time_us);

}  // namespace tusker::controller
