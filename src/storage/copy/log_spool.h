// Keeps the writer's stream while a copy fetches pages. The copy cannot append that log yet, memory holds
// only a moment of it, and the peers may have dropped it by the time that a large volume has been copied. So
// its committed part goes to the copy's own retained log, and is replayed from there. Log thread only.
#pragma once

#include <functional>
#include <optional>

#include "storage/copy/stored_volume.h"
#include "storage/log/early_frames.h"

namespace tusker::storage {

class LogSpool {
 public:
  // Returns committed log from an LSN on, or an empty string. It may park.
  using FetchFunction = absl::FunctionRef<std::string(Lsn)>;

  LogSpool(NodeContext& context, StoredVolume& stored, EarlyFrames& early_frames)
      : context_(context), stored_(stored), early_frames_(early_frames) {}

  // `start_lsn` is the one from which the log will continue after the page copy.
  void Start(Lsn start_lsn);
  void Stop();
  // Follows the replay: releases what a checkpoint covers, and stops once it has reached the spool's end.
  void ReleaseReplayedLog();
  bool HasFullChunk() const;
  // Writes while HasFullChunk. `fetch` supplies what the early frames lack. Parks.
  void WriteChunks(FetchFunction fetch);

 private:
  std::vector<SharedBytes> TakeCommittedFrames(Lsn start_lsn);

  NodeContext& context_;
  StoredVolume& stored_;
  EarlyFrames& early_frames_;
  Lsn start_lsn_ = 0;
  std::optional<Lsn> end_lsn_;  // Absent while stopped.
};

}  // namespace tusker::storage
