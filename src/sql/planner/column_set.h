#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "sql/binder/bound_expression.h"

namespace tusker::sql {

// A bit set of column ids.
class ColumnSet {
 public:
  void Add(ColumnId column) {
    if (column / 64 >= words_.size()) words_.resize(column / 64 + 1);
    words_[column / 64] |= uint64_t{1} << (column % 64);
  }
  void Add(std::span<const ColumnId> columns) {
    for (const ColumnId column : columns) Add(column);
  }
  void Add(const ColumnSet& other) {
    if (other.words_.size() > words_.size()) words_.resize(other.words_.size());
    for (size_t index = 0; index < other.words_.size(); ++index) words_[index] |= other.words_[index];
  }
  void AddRange(ColumnId first_column, size_t column_count) {
    for (size_t index = 0; index < column_count; ++index) Add(first_column + index);
  }
  void AddColumnsOf(const BoundExpression& expression) {
    VisitColumns(expression, [this](ColumnId column) { Add(column); });
  }

  void Remove(ColumnId column) {
    if (Contains(column)) words_[column / 64] ^= uint64_t{1} << (column % 64);
  }
  void Remove(const ColumnSet& other) {
    for (size_t index = 0; index < words_.size(); ++index) words_[index] &= ~other.GetWord(index);
  }
  void Intersect(const ColumnSet& other) {
    for (size_t index = 0; index < words_.size(); ++index) words_[index] &= other.GetWord(index);
  }

  bool Contains(ColumnId column) const { return ((GetWord(column / 64) >> (column % 64)) & 1) != 0; }
  bool IsEmpty() const {
    return std::all_of(words_.begin(), words_.end(), [](uint64_t word) { return word == 0; });
  }
  bool Intersects(const ColumnSet& other) const {
    for (size_t index = 0; index < words_.size(); ++index) {
      if ((words_[index] & other.GetWord(index)) != 0) return true;
    }
    return false;
  }
  bool IsUsedBy(const BoundExpression& expression) const {
    bool is_used = false;
    VisitColumns(expression, [&](ColumnId column) { is_used |= Contains(column); });
    return is_used;
  }
  bool ContainsColumnsOf(const BoundExpression& expression) const {
    bool contains_all = true;
    VisitColumns(expression, [&](ColumnId column) { contains_all &= Contains(column); });
    return contains_all;
  }

  // In ascending order.
  std::vector<ColumnId> ToVector() const {
    std::vector<ColumnId> columns;
    for (size_t index = 0; index < words_.size(); ++index) {
      for (uint64_t word = words_[index]; word != 0; word &= word - 1) {
        columns.push_back(index * 64 + std::countr_zero(word));
      }
    }
    return columns;
  }

 private:
  uint64_t GetWord(size_t index) const { return index < words_.size() ? words_[index] : 0; }

  absl::InlinedVector<uint64_t, 2> words_;
};

}  // namespace tusker::sql
