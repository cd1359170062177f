// Keeps a hung disk from stopping the threads that log.
#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>

#include "common/log.h"

namespace tusker {

struct LogRecord {
  std::chrono::system_clock::time_point time;
  LogLevel level;
  std::string message;
};

// Calls `write` on a thread of its own, which exists only while there are records. Thread-safe. Never destroy
// it.
class LogWriter {
 public:
  explicit LogWriter(void (*write)(const LogRecord&)) : write_(write) {}

  // Waits until `record` is written, so that a crash does not lose it. After a timeout, no call waits until
  // the queue has drained, and the records that do not fit in it are dropped and counted.
  void Write(LogRecord record);

 private:
  bool StartThread();
  void PushRecord(LogRecord record);
  void DrainQueue();

  void (*const write_)(const LogRecord&);
  std::mutex mutex_;
  std::condition_variable record_added_;
  std::condition_variable record_written_;
  std::deque<LogRecord> records_;  // The first one is being written.
  size_t queued_bytes_ = 0;
  uint64_t written_count_ = 0;
  uint64_t dropped_count_ = 0;
  bool has_thread_ = false;
  bool is_stalled_ = false;
};

}  // namespace tusker
