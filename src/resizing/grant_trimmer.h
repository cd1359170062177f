// Gives the host back the memory that a database at its minimum size does not use.
#pragma once

#include <cstdint>

#include "memory/accountant.h"
#include "resizing/memory_monitor.h"
#include "resizing/resizer.h"

namespace tusker::resizing {

// Only lowers the grant; the accountant asks for a larger one by itself. Belongs to the deciding fiber.
class GrantTrimmer {
 public:
  GrantTrimmer(memory::Accountant& accountant, MemoryMonitor& monitor, ResizeHost& host)
      : accountant_(accountant), monitor_(monitor), host_(host) {}

  // While the host is short, the grant falls sooner, and an idle database also drops its caches.
  void RecordShortage(int64_t now_ns);
  // The next Review gives up caches, even of a busy database, to return the grant above `bytes`. Zero: none.
  void RequestLimit(int64_t bytes) { limit_bytes_ = bytes; }
  // `minimum_units` is the current size if that is the database's minimum, and otherwise zero.
  void Review(int64_t now_ns, int64_t last_busy_ns, int minimum_units);
  // False while a later Review may lower the grant.
  bool IsSettled() const { return is_settled_; }

 private:
  memory::Accountant& accountant_;
  MemoryMonitor& monitor_;
  ResizeHost& host_;
  int64_t grant_bytes_ = 0;
  int64_t limit_bytes_ = 0;
  int64_t peak_used_bytes_ = 0;  // Since the grant changed.
  int64_t last_growth_ns_ = 0;   // Of the grant or of the peak.
  int64_t shortage_end_ns_ = 0;
  bool is_settled_ = true;
};

}  // namespace tusker::resizing
