#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "sql/types/type.h"
#include "sql/types/value.h"

namespace tusker::sql {

// A key for hashing and grouping: two are equal exactly when their values are, NULLs included. Unlike
// AppendKey, it has no order. It consists of whole words, so an integer costs one store, one multiplication
// and one comparison.
class EqualityKey {
 public:
  EqualityKey() {}  // NOLINT(modernize-use-equals-default): value-initialization would zero the buffer.
  EqualityKey(const EqualityKey&) = delete;
  EqualityKey& operator=(const EqualityKey& other);

  void Clear() { word_count_ = 0; }
  void Append(Representation representation, Value value) {
    if (representation == Representation::kInteger && !value.IsNull() && value.GetInteger() != kEscape) {
      *Extend(1) = value.GetInteger();
    } else {
      AppendOther(representation, value);
    }
  }

  std::span<const uint64_t> GetWords() const { return {words_, word_count_}; }
  std::string_view GetBytes() const {
    return {reinterpret_cast<const char*>(words_), word_count_ * sizeof(uint64_t)};
  }

  uint64_t GetHash() const {
    uint64_t hash = 0x2545f4914f6cdd1d;
    for (const uint64_t word : GetWords()) {
      const __uint128_t product = static_cast<__uint128_t>(hash ^ word) * 0x9e3779b97f4a7c15;
      hash = static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
    }
    return hash;
  }

  bool IsEqualTo(std::span<const uint64_t> words) const {
    if (words.size() != word_count_) return false;
    for (size_t index = 0; index < word_count_; ++index) {
      if (words_[index] != words[index]) return false;
    }
    return true;
  }
  bool operator==(const EqualityKey& other) const { return IsEqualTo(other.GetWords()); }

 private:
  // Starts the two words of a NULL, or of the integer that has this value.
  static constexpr int64_t kEscape = std::numeric_limits<int64_t>::min();

  uint64_t* Extend(size_t added_count) {
    if (word_count_ + added_count > capacity_) Reserve(2 * word_count_ + added_count);
    word_count_ += added_count;
    return words_ + word_count_ - added_count;
  }
  void Reserve(size_t capacity);
  void AppendOther(Representation representation, Value value);
  void AppendBytes(std::string_view bytes);

  std::array<uint64_t, 6> inline_words_;
  uint64_t* words_ = inline_words_.data();
  size_t word_count_ = 0;
  size_t capacity_ = inline_words_.size();
  std::unique_ptr<uint64_t[]> allocated_words_;
  std::string ordered_key_;
};

}  // namespace tusker::sql
