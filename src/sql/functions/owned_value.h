// Parts of aggregate and generator states. Zeroed memory is a valid empty state of each.
#pragma once

#include <algorithm>
#include <cstring>
#include <string_view>

#include "memory/arena.h"
#include "sql/functions/function.h"
#include "sql/types/text.h"
#include "sql/types/value.h"

namespace tusker::sql {

// A value that is replaced many times. It reuses its memory, which at least doubles when it grows.
class OwnedValue {
 public:
  Value Get() const { return value_; }

  void Assign(Value value, memory::Arena& arena) {
    const size_t size = value.GetExternalSize();
    if (size == 0) {
      value_ = value;
      return;
    }
    if (size > capacity_) {
      const size_t capacity = std::max(size, 2 * capacity_);
      buffer_ = arena.Allocate(capacity);
      capacity_ = capacity;
    }
    std::memmove(buffer_, value.GetBytes().data(), size);
    value_ = value.WithAddress(buffer_);
  }

 private:
  Value value_;
  char* buffer_ = nullptr;
  size_t capacity_ = 0;
};

// A string that grows in an arena, so that its memory is charged.
class ArenaString {
 public:
  std::string_view Get() const { return {buffer_, size_}; }

  void Append(std::string_view bytes, memory::Arena& arena) {
    if (size_ + bytes.size() > capacity_) {
      CheckValueSize(size_ + bytes.size());
      const size_t capacity = std::max({size_ + bytes.size(), 2 * capacity_, size_t{32}});
      char* larger = arena.Allocate(capacity);
      std::copy_n(buffer_, size_, larger);
      buffer_ = larger;
      capacity_ = capacity;
    }
    std::copy(bytes.begin(), bytes.end(), buffer_ + size_);
    size_ += bytes.size();
  }

 private:
  char* buffer_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

template <typename State>
constexpr decltype(AggregateFunctions::remove) GetRemoveFunction() {
  if constexpr (requires { &State::Remove; }) {
    return [](const FunctionCall& call, void* state, const Value* arguments) {
      return static_cast<State*>(state)->Remove(call, arguments);
    };
  }
  return nullptr;
}

// The functions of an aggregate whose state has Update(call, arguments), Finalize(call) const, and optionally
// Remove(call, arguments).
template <typename State>
  requires(alignof(State) <= 8 && std::is_trivially_destructible_v<State>)
inline constexpr AggregateFunctions kAggregate{
    sizeof(State),
    [](const FunctionCall& call, void* state, const Value* arguments) {
      static_cast<State*>(state)->Update(call, arguments);
    },
    [](const FunctionCall& call, const void* state) {
      return static_cast<const State*>(state)->Finalize(call);
    },
    GetRemoveFunction<State>()};

}  // namespace tusker::sql
