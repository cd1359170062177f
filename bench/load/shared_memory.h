#pragma once

#include <sys/mman.h>

#include <atomic>
#include <cstddef>
#include <new>

namespace tusker::bench {

// An array that the client processes, which are forked later, share with their parent. Elements start as zero
// bytes.
template <typename T>
class SharedArray {
 public:
  explicit SharedArray(size_t size = 1)
      : size_(size),
        elements_(static_cast<T*>(mmap(nullptr, size * sizeof(T), PROT_READ | PROT_WRITE,
                                       MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))) {
    if (elements_ == MAP_FAILED) throw std::bad_alloc();
  }
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { munmap(elements_, size_ * sizeof(T)); }

  size_t size() const { return size_; }
  T& operator[](size_t index) const { return elements_[index]; }
  T* operator->() const { return elements_; }

 private:
  const size_t size_;
  T* const elements_;
};

// Stores `value` unless `maximum` is already higher.
inline void RaiseToAtLeast(std::atomic<int>& maximum, int value) {
  for (int current = maximum; current < value && !maximum.compare_exchange_weak(current, value);) {
  }
}

}  // namespace tusker::bench
