#include "common/log_writer.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <csignal>
#include <system_error>
#include <thread>
#include <utility>

namespace tusker {
namespace {

// Well below the time after which an agent restarts a silent compute.
constexpr std::chrono::seconds kWriteTimeout(1);
constexpr std::chrono::milliseconds kIdleTimeout(10);
constexpr size_t kMaxQueuedBytes = 128 << 10;

size_t GetSizeBytes(const LogRecord& record) { return sizeof record + record.message.capacity(); }

}  // namespace

void LogWriter::Write(LogRecord record) {
  std::unique_lock lock(mutex_);
  if (!has_thread_ && !StartThread()) return write_(record);
  if (is_stalled_ && queued_bytes_ >= kMaxQueuedBytes) {
    ++dropped_count_;
    return;
  }
  PushRecord(std::move(record));
  record_added_.notify_one();
  const uint64_t end_count = written_count_ + records_.size();
  if (!record_written_.wait_for(lock, kWriteTimeout,
                                [&] { return is_stalled_ || written_count_ >= end_count; }))
    is_stalled_ = true;
}

bool LogWriter::StartThread() {
  // The thread inherits this mask. It may outlive the point where the program blocks the signals that it
  // handles.
  sigset_t all_signals, old_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &old_mask);
  const absl::Cleanup restore_mask = [&] { pthread_sigmask(SIG_SETMASK, &old_mask, nullptr); };
  try {
    std::thread thread([this] { DrainQueue(); });
    pthread_setname_np(thread.native_handle(), "log");
    thread.detach();
  } catch (const std::system_error&) {
    return false;
  }
  has_thread_ = true;
  return true;
}

void LogWriter::PushRecord(LogRecord record) {
  queued_bytes_ += GetSizeBytes(records_.emplace_back(std::move(record)));
}

void LogWriter::DrainQueue() {
  std::unique_lock lock(mutex_);
  while (record_added_.wait_for(lock, kIdleTimeout, [&] { return !records_.empty(); })) {
    const LogRecord& record = records_.front();
    lock.unlock();
    write_(record);
    lock.lock();
    queued_bytes_ -= GetSizeBytes(record);
    records_.pop_front();
    ++written_count_;
    if (dropped_count_ != 0) {
      PushRecord(
          {std::chrono::system_clock::now(), LogLevel::kWarning,
           fmt::format("dropped {} lines while a write to the log hung", std::exchange(dropped_count_, 0))});
    }
    if (records_.empty()) is_stalled_ = false;
    record_written_.notify_all();
  }
  has_thread_ = false;
}

}  // namespace tusker
