#pragma once

#include "storage/pages/page_service.h"
#include "storage_protocol/seeding.h"

namespace tusker::storage {

// Supplies verified, committed contents of a SeedOrigin. Log thread only. Both calls park, and may overlap.
class SeedSource {
 public:
  // Receives ascending pages of one leaf of the page map. Concurrent calls are for different leaves.
  using ImageSink = absl::FunctionRef<absl::Status(std::span<const PageImage>)>;

  virtual ~SeedSource() = default;

  // Passes on every page that was written by the start LSN, as of that LSN or later. Ends at the first error.
  virtual absl::Status ReadPages(ImageSink sink) = 0;
  // Whole entries from `start_lsn`, or an empty string if no more have committed yet.
  virtual absl::StatusOr<std::string> ReadLog(Lsn start_lsn) = 0;
};

}  // namespace tusker::storage
