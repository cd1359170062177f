// Chooses the number of reader threads from the rate of page reads. Without reads it has no timer.
#pragma once

#include <atomic>
#include <functional>

#include "io/environment.h"
#include "volume/lifetime.h"
#include "volume/options.h"

namespace tusker::volume {

// Belongs to `environment.loop`, except for CountReads.
class ReaderScaler {
 public:
  static constexpr int kMaxReaderCount = 4;

  // `set_reader_count` is called in each interval while the count is above zero, and once when it returns to
  // zero.
  ReaderScaler(const io::Environment& environment, const QuorumVolumeOptions& options,
               int64_t reads_per_second_per_reader, std::function<void(int)> set_reader_count)
      : environment_(environment),
        options_(options),
        reads_per_second_per_reader_(reads_per_second_per_reader),
        set_reader_count_(std::move(set_reader_count)) {}

  // Thread-safe. Returns the number of earlier reads in this interval.
  int64_t CountReads(int64_t read_count);
  // The environment of a new reader.
  io::Environment StartReaderLoop() const;
  void Close();

 private:
  void StartInterval();
  void FinishInterval();
  void StartFirstReader();

  const io::Environment environment_;
  const QuorumVolumeOptions& options_;
  const int64_t reads_per_second_per_reader_;
  const std::function<void(int)> set_reader_count_;
  int reader_count_ = 0;
  int64_t interval_start_ns_ = 0;
  int64_t last_needed_ns_ = 0;  // When the rate last required `reader_count_` readers.
  io::TimerId timer_;
  Lifetime lifetime_;

  alignas(64) std::atomic<int64_t> interval_read_count_{0};
};

}  // namespace tusker::volume
