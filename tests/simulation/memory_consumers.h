// Models of the buffer pool and of a statement's undo, for the memory scenarios.
#pragma once

#include <algorithm>

#include "common/units.h"
#include "memory/account.h"
#include "memory/accountant.h"

namespace tusker::simulation {

// Takes all free memory, and gives it back as the buffer pool does.
class GreedyCache final : public memory::Reclaimer {
 public:
  explicit GreedyCache(memory::Accountant& accountant)
      : accountant_(accountant), reservation_(accountant, memory::Consumer::kBufferPool) {}

  void Fill() {
    while (accountant_.GetWaitingBytes() == 0 && reservation_.TryGrow(2 * kMiB)) {
    }
  }
  int64_t Reclaim(int64_t bytes) override {
    const int64_t min_bytes =
        memory::Accountant::kMinBufferPoolBytes / (accountant_.GetWaitingBytes() > 0 ? 2 : 1);
    bytes = std::clamp<int64_t>(reservation_.GetBytes() - min_bytes, 0, bytes);
    reservation_.Shrink(bytes);
    return bytes;
  }

 private:
  memory::Accountant& accountant_;
  memory::Reservation reservation_;
};

struct Rerun {};

class RerunnableRegion final : public memory::RerunScope {
 public:
  bool can_rerun = true;

 private:
  bool CanRerun() const override { return can_rerun; }
  void ThrowRerun() const override { throw Rerun{}; }
};

}  // namespace tusker::simulation
