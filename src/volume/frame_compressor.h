// Compresses the writer's log once for all of its storage nodes. See journal/storage-compression.md. Loop
// thread only.
#pragma once

#include <functional>
#include <vector>

#include "io/environment.h"
#include "io/sync.h"
#include "volume/log_buffer.h"
#include "volume/options.h"

namespace tusker::volume {

struct CompressedFrame {
  Lsn start_lsn = 0;
  Lsn end_lsn = 0;
  std::string bytes;      // See storage_protocol/frame_codec.h.
  uint32_t checksum = 0;  // As in storage::AppendMessage.
  memory::Reservation reservation;
};

class FrameCompressor {
 public:
  class Output {
   public:
    // The log before this may have left the buffer.
    virtual Lsn GetReleasedLsn() const = 0;
    // Sends the log through `lsn`, which must be the end of an entry. `frames` ascend, and cover some of it.
    virtual void ReleaseFrames(Lsn lsn, std::vector<CompressedFrame> frames) = 0;

   protected:
    ~Output() = default;
  };

  FrameCompressor(const io::Environment& environment, const QuorumVolumeOptions& options,
                  memory::Accountant& accountant, LogBuffer& buffer, Output& output)
      : loop_(environment.loop),
        options_(options),
        accountant_(accountant),
        buffer_(buffer),
        output_(output) {}

  // Passes the log through `lsn` to the output, after all earlier log. A batch that `is_alone` has no other
  // in flight, and is passed on at once and as it is. Never parks.
  void SubmitBatch(Lsn lsn, bool is_alone);
  // Drops the batches that are waiting. Parks while one is being compressed.
  void Close();

 private:
  void CompressQueuedLog();
  // Compresses and releases a few chunks. Parks if it is given `helper_loop`.
  void CompressNextFrames(io::EventLoop* helper_loop);

  io::EventLoop& loop_;
  const QuorumVolumeOptions& options_;
  memory::Accountant& accountant_;
  LogBuffer& buffer_;
  Output& output_;
  io::EventLoop* helper_loop_ = nullptr;  // Started for the first large batch.
  Lsn submitted_lsn_ = 0;
  Lsn skipped_end_lsn_ = 0;  // The log before this follows some that did not compress, and is not tried.
  bool is_running_ = false;  // CompressQueuedLog has a fiber.
  bool is_closed_ = false;
  io::ConditionVariable stopped_;
};

}  // namespace tusker::volume
