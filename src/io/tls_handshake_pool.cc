#include "io/tls_handshake_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include "io/clock.h"

namespace tusker::io {
namespace {

// On a busy CPU, handshakes get a tenth of what a gateway's loop or a compute's worker does.
constexpr int kNiceValue = 10;

}  // namespace

TlsHandshakePool::~TlsHandshakePool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  step_submitted_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void TlsHandshakePool::Submit(Step step, bool is_continuation) {
  {
    const std::lock_guard lock(mutex_);
    (is_continuation ? continuations_ : first_steps_.GetTail()).Push(std::move(step));
    if (threads_.size() < max_thread_count_) threads_.emplace_back([this] { RunSteps(); });
  }
  step_submitted_.notify_one();
}

void TlsHandshakePool::RunSteps() {
  pthread_setname_np(pthread_self(), "handshake");
  setpriority(PRIO_PROCESS, gettid(), kNiceValue);
  std::unique_lock lock(mutex_);
  while (true) {
    step_submitted_.wait(
        lock, [this] { return is_stopping_ || !continuations_.IsEmpty() || !first_steps_.IsEmpty(); });
    if (is_stopping_) return;
    const bool is_continuation = !continuations_.IsEmpty();
    Step step = is_continuation ? continuations_.Pop() : first_steps_.Pop(GetSystemClock().GetMonotonicNs());
    const bool is_abandoned = *step.is_abandoned;
    if (is_abandoned && !is_continuation) first_steps_.RefundTurn();
    lock.unlock();
    if (!is_abandoned) step.run();
    step = {};
    lock.lock();
  }
}

}  // namespace tusker::io
