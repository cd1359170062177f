#include "io/disk_ring.h"

#include <atomic>
#include <cstdlib>

#include "common/check.h"
#include "common/units.h"
#include "io/fiber_set.h"

namespace tusker::io {
namespace {

constexpr unsigned kEntryCount = 512;

// liburing maps rings with raw system calls, so ThreadSanitizer does not see that a new ring at the address
// of a destroyed one is other memory. This counter orders the old ring's accesses before the new one's.
std::atomic<int> ring_count{0};

struct Operation {
  Fiber* fiber;
  int result = 0;
};

}  // namespace

std::unique_ptr<DiskRing> DiskRing::Create(SystemLoop& loop) {
  io_uring ring;
  if (std::getenv("TUSKER_DISABLE_IO_URING") != nullptr || io_uring_queue_init(kEntryCount, &ring, 0) != 0) {
    return nullptr;
  }
  return std::unique_ptr<DiskRing>(new DiskRing(loop, ring));
}

DiskRing::DiskRing(SystemLoop& loop, const io_uring& ring) : loop_(loop), ring_(ring) {
  ++ring_count;
  loop_.Watch(ring_.ring_fd, EPOLLIN, this);
}

DiskRing::~DiskRing() {
  loop_.Unwatch(ring_.ring_fd);
  --ring_count;
  io_uring_queue_exit(&ring_);
}

int DiskRing::Execute(absl::FunctionRef<void(io_uring_sqe*)> prepare) {
  while (in_flight_count_ == kEntryCount) slot_released_.Wait();
  ++in_flight_count_;
  Operation operation{Fiber::GetCurrent()};
  io_uring_sqe* entry = io_uring_get_sqe(&ring_);
  TUSKER_CHECK(entry != nullptr);
  prepare(entry);
  io_uring_sqe_set_data(entry, &operation);
  if (!std::exchange(is_submit_scheduled_, true)) loop_.Defer([this] { Submit(); });
  operation.fiber->Park();
  return operation.result;
}

void DiskRing::Submit() {
  io_uring_submit(&ring_);
  // The kernel takes fewer entries than offered when it is short of memory.
  is_submit_scheduled_ = io_uring_sq_ready(&ring_) > 0;
  if (is_submit_scheduled_) loop_.RunAfter(100 * kMicrosecond, [this] { Submit(); });
}

void DiskRing::OnReady(uint32_t /*epoll_events*/) {
  io_uring_cqe* completion;
  while (io_uring_peek_cqe(&ring_, &completion) == 0) {
    auto& operation = *static_cast<Operation*>(io_uring_cqe_get_data(completion));
    operation.result = completion->res;
    io_uring_cqe_seen(&ring_, completion);
    --in_flight_count_;
    slot_released_.NotifyOne();
    operation.fiber->Resume();
  }
}

}  // namespace tusker::io
