#include "volume/read/reader_scaler.h"

#include <algorithm>

namespace tusker::volume {

int64_t ReaderScaler::CountReads(int64_t read_count) {
  const int64_t earlier_count = interval_read_count_.fetch_add(read_count, std::memory_order_relaxed);
  if (earlier_count == 0) environment_.loop.Post(lifetime_.Guard([this] { StartInterval(); }));
  // The first reader does not wait for the end of an interval whose rate is already certain.
  const int64_t threshold = options_.dedicated_reads_per_second * options_.monitor_interval_ns / kSecond;
  if (earlier_count <= threshold && threshold < earlier_count + read_count)
    environment_.loop.Post(lifetime_.Guard([this] { StartFirstReader(); }));
  return earlier_count;
}

io::Environment ReaderScaler::StartReaderLoop() const {
  return {options_.start_read_loop ? options_.start_read_loop() : environment_.loop, environment_.network,
          environment_.disk, environment_.random};
}

void ReaderScaler::Close() {
  lifetime_.End();
  environment_.loop.CancelTimer(std::exchange(timer_, {}));
}

void ReaderScaler::StartInterval() {
  if (timer_.sequence != 0) return;
  interval_start_ns_ = environment_.GetClock().GetMonotonicNs();
  timer_ =
      environment_.loop.RunAfter(options_.monitor_interval_ns, lifetime_.Guard([this] { FinishInterval(); }));
}

void ReaderScaler::StartFirstReader() {
  if (reader_count_ > 0) return;
  last_needed_ns_ = environment_.GetClock().GetMonotonicNs();
  set_reader_count_(reader_count_ = 1);
  StartInterval();
}

void ReaderScaler::FinishInterval() {
  timer_ = {};
  const int64_t now_ns = environment_.GetClock().GetMonotonicNs();
  const int64_t reads_per_second =
      interval_read_count_.exchange(0) * kSecond / std::max<int64_t>(1, now_ns - interval_start_ns_);
  const int needed_count = reads_per_second < options_.dedicated_reads_per_second
                               ? 0
                               : static_cast<int>(std::min<int64_t>(
                                     kMaxReaderCount, 1 + reads_per_second / reads_per_second_per_reader_));
  if (needed_count >= reader_count_ || now_ns - last_needed_ns_ >= options_.node_timeout_ns) {
    reader_count_ = needed_count;
    last_needed_ns_ = now_ns;
  }
  set_reader_count_(reader_count_);
  if (reader_count_ > 0) StartInterval();
}

}  // namespace tusker::volume
