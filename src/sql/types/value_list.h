#pragma once

#include <algorithm>
#include <span>

#include "memory/arena.h"
#include "sql/types/value.h"

namespace tusker::sql {

// A list that grows in an arena, so that its memory is charged. Zeroed memory is an empty list.
class ValueList {
 public:
  // Does not copy the bytes that `value` points to.
  void Append(Value value, memory::Arena& arena) {
    if (size_ == capacity_) {
      const std::span<Value> larger = arena.NewArray<Value>(std::max<size_t>(capacity_ * 2, 4));
      std::copy_n(values_, size_, larger.data());
      values_ = larger.data();
      capacity_ = larger.size();
    }
    values_[size_++] = value;
  }

  std::span<Value> GetValues() const { return {values_, size_}; }

 private:
  Value* values_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace tusker::sql
