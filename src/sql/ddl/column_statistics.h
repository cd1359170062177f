#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/types/value.h"

namespace tusker::sql {

// Computes the statistics of one column from a uniform sample of its values.
class ColumnSampler {
 public:
  explicit ColumnSampler(Representation representation) : representation_(representation) {}

  void AddSample(Value value);
  // Also pass it runs of rows that are adjacent in the table. A column has no more distinct values than
  // changes between neighbors, which a sparse sample cannot reveal.
  void AddNeighbor(Value value, bool starts_run);
  // Replaces both for a value that is too large to read. It counts as distinct, and is in no histogram.
  void AddOmittedValue(uint32_t byte_count, bool starts_run, bool is_sampled);

  // The memory that the samples take.
  size_t GetBytes() const { return keys_.capacity() + samples_.capacity() * sizeof(Sample); }

  ColumnStatistics Finish(double table_row_count);

 private:
  struct Sample {
    uint32_t offset;
    uint32_t key_bytes;
    uint64_t hash;  // Tells apart the values whose truncated keys are equal.
  };

  std::string_view GetKey(const Sample& sample) const {
    return {keys_.data() + sample.offset, sample.key_bytes};
  }
  void AddNeighborHash(uint64_t hash, bool starts_run);
  double EstimateDistinctCount(double distinct_count, double singleton_count, double row_count) const;

  Representation representation_;
  std::string keys_;
  std::vector<Sample> samples_;  // Without the NULLs.
  int64_t null_count_ = 0;
  int64_t value_bytes_ = 0;

  uint64_t previous_hash_ = 0;
  int64_t neighbor_count_ = 0;
  int64_t change_count_ = 0;
};

}  // namespace tusker::sql
