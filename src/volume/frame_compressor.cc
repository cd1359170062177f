#include "volume/frame_compressor.h"

#include "common/checksum.h"
#include "common/fault_injection.h"
#include "io/fiber.h"
#include "storage_protocol/frame_codec.h"

namespace tusker::volume {
namespace {

// A batch below this multiple of min_compressed_frame_bytes takes less time to compress than to pass to
// another thread and back.
constexpr int64_t kInlineFactor = 3;
// Bounds the delay of the first frame of a long backlog, and the memory of the copies.
constexpr int64_t kChunksPerRound = 4;
// After log that does not compress, such as images, this many times as much is not tried.
constexpr uint64_t kSkipFactor = 16;

}  // namespace

void FrameCompressor::SubmitBatch(Lsn lsn, bool is_alone) {
  submitted_lsn_ = lsn;
  if (is_running_ || is_closed_) return;
  const auto batch_bytes = static_cast<int64_t>(lsn - std::min(lsn, output_.GetReleasedLsn()));
  if (is_alone || batch_bytes < options_.min_compressed_frame_bytes || lsn <= skipped_end_lsn_)
    return output_.ReleaseFrames(lsn, {});
  if (batch_bytes / kInlineFactor < options_.min_compressed_frame_bytes) {
    while (output_.GetReleasedLsn() < lsn) CompressNextFrames(nullptr);
    return;
  }
  if (helper_loop_ == nullptr)
    helper_loop_ = options_.start_compression_loop ? &options_.start_compression_loop() : &loop_;
  is_running_ = true;
  loop_.StartFiber([this] { CompressQueuedLog(); });
}

// The batches that arrive during a round leave together in the next one.
void FrameCompressor::CompressQueuedLog() {
  CountRarePath("frames_compressed_on_helper");
  while (!is_closed_ && output_.GetReleasedLsn() < submitted_lsn_) CompressNextFrames(helper_loop_);
  is_running_ = false;
  stopped_.NotifyAll();
}

void FrameCompressor::CompressNextFrames(io::EventLoop* helper_loop) {
  const Lsn start_lsn = output_.GetReleasedLsn();
  // These are copies, because a change of membership can release the log meanwhile, which frees its chunks.
  std::vector<CompressedFrame> frames;
  uint64_t tried_bytes = 0;
  Lsn lsn = start_lsn;
  while (lsn < submitted_lsn_ && std::cmp_less(lsn - start_lsn, kChunksPerRound * options_.log_chunk_bytes)) {
    const std::string_view frame = buffer_.GetFrame(lsn, submitted_lsn_);
    const Lsn frame_lsn = std::exchange(lsn, lsn + frame.size());
    if (std::ssize(frame) < options_.min_compressed_frame_bytes || lsn <= skipped_end_lsn_) continue;
    memory::Reservation reservation(accountant_, memory::Consumer::kLog);
    if (!reservation.TryGrow(std::ssize(frame))) continue;
    frames.push_back({frame_lsn, lsn, std::string(frame), 0, std::move(reservation)});
    tried_bytes += frame.size();
  }
  const auto compress_frames = [&] {
    for (CompressedFrame& frame : frames) {
      frame.bytes = storage::CompressFrame(frame.bytes);
      frame.checksum = ComputeChecksum(frame.bytes, frame.start_lsn);
    }
  };
  if (helper_loop != nullptr && !frames.empty()) {
    io::RunOnFiber(*helper_loop, compress_frames);
  } else {
    compress_frames();
  }
  std::erase_if(frames, [](const CompressedFrame& frame) { return frame.bytes.empty(); });
  for (CompressedFrame& frame : frames)
    frame.reservation.Shrink(frame.reservation.GetBytes() - std::ssize(frame.bytes));
  if (frames.empty() && tried_bytes > 0) skipped_end_lsn_ = lsn + kSkipFactor * tried_bytes;
  if (!is_closed_) output_.ReleaseFrames(lsn, std::move(frames));
}

void FrameCompressor::Close() {
  is_closed_ = true;
  while (is_running_) stopped_.Wait();
}

}  // namespace tusker::volume
