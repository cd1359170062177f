// ThreadSanitizer's state for fibers. Only builds with that sanitizer may use it.

#pragma once

#include <sanitizer/tsan_interface.h>

namespace tusker::io {

class SanitizerContext {
 public:
  // A fiber switch costs time in proportion to the number of contexts. A single-threaded process with
  // thousands of fibers may raise this. That hides no race, because every switch synchronizes, but the stack
  // traces of reports then mix the frames of several fibers.
  static inline int fibers_per_context = 1;

  static SanitizerContext* Acquire() {
    if (fibers_per_context == 1) return new SanitizerContext;
    if (newest_shared == nullptr || newest_shared->acquisition_count_ == fibers_per_context)
      return newest_shared = new SanitizerContext;
    ++newest_shared->acquisition_count_;
    return newest_shared;
  }

  void Release() {
    if (++release_count_ < acquisition_count_) return;
    if (newest_shared == this) newest_shared = nullptr;
    __tsan_destroy_fiber(handle_);
    delete this;
  }

  void* GetHandle() const { return handle_; }

 private:
  static inline SanitizerContext* newest_shared = nullptr;

  void* const handle_ = __tsan_create_fiber(0);
  int acquisition_count_ = 1;
  int release_count_ = 0;
};

}  // namespace tusker::io
