// The archive in a bucket of an S3-compatible store.
#pragma once

#include "archive/backend.h"

namespace tusker::archive {

inline constexpr std::string_view kS3Scheme = "s3://";

// Both check only the syntax.
absl::Status ValidateS3Options(const storage::S3Options& options);
absl::Status ValidateS3Location(const storage::ArchiveLocation& location);

std::shared_ptr<Backend> OpenS3Backend(const storage::ArchiveLocation& location);

// Writes, reads, lists and deletes one object. Parks.
absl::Status CheckS3Access(const storage::ArchiveLocation& location);

}  // namespace tusker::archive
