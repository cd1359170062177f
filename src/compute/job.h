// The units of work and of placement that the scheduler handles.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "io/event_loop.h"

namespace tusker::compute {

// Selects the queues and the stacks of a job.
enum class Lane : uint8_t {
  kNormal,
  kUrgent,    // It ends a transaction or a COPY. A deferred check may make it wait for a lock.
  kReserved,  // It cannot wait for a lock: it fails a request, ends or opens a session, or has a ReserveKind.
};

// Work that runs on a fiber of some worker. A job is in at most one queue, and may be submitted again, or
// destroyed, before Run returns.
class Job {
 public:
  virtual void Run() = 0;
  // Zero if the job has no session. Thread-safe while the job is queued.
  virtual uint32_t GetSessionId() { return 0; }
  // Polled while the job waits for CPU or, with `lacks_memory`, for a stack. Run then does no more than the
  // returned lane allows.
  virtual Lane ChooseLane(int64_t /*now_ns*/, bool /*lacks_memory*/) { return Lane::kNormal; }
  // Polled while the job is queued and the storage quorum is lost.
  virtual bool MayWrite() { return false; }

 protected:
  ~Job() = default;

 private:
  friend class JobQueue;
  Job* next_ = nullptr;
};

// An intrusive FIFO queue. Not thread-safe.
class JobQueue {
 public:
  JobQueue() = default;
  JobQueue(JobQueue&& other) noexcept { Append(other); }

  size_t GetSize() const { return size_; }
  bool IsEmpty() const { return size_ == 0; }

  void Push(Job& job) {
    job.next_ = nullptr;
    (size_++ == 0 ? head_ : tail_->next_) = &job;
    tail_ = &job;
  }
  // Requires a queue that is not empty.
  Job& Pop() {
    --size_;
    return *std::exchange(head_, head_->next_);
  }
  // Empties `other`.
  void Append(JobQueue& other) {
    if (other.IsEmpty()) return;
    (size_ == 0 ? head_ : tail_->next_) = other.head_;
    tail_ = other.tail_;
    size_ += std::exchange(other.size_, 0);
  }
  // Removes and returns the jobs for which `predicate` holds. Both queues keep their order.
  template <typename Predicate>
  JobQueue ExtractIf(const Predicate& predicate) {
    JobQueue extracted_jobs;
    for (JobQueue jobs(std::move(*this)); !jobs.IsEmpty();) {
      Job& job = jobs.Pop();
      (predicate(job) ? extracted_jobs : *this).Push(job);
    }
    return extracted_jobs;
  }

 private:
  Job* head_ = nullptr;
  Job* tail_ = nullptr;
  size_t size_ = 0;
};

// An object that lives on one worker's loop and that the scheduler can move to another: a gateway link.
class Resident {
 public:
  // On the old worker, outside the resident's handlers. Returns false if it cannot move now.
  virtual bool DetachFromLoop() = 0;
  // On the new worker.
  virtual void AttachToLoop(io::EventLoop& loop) = 0;

 protected:
  ~Resident() = default;
};

}  // namespace tusker::compute
