#include "sql/table/external_sort.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <span>

#include "common/encoding.h"
#include "io/fiber.h"

namespace tusker::sql {
namespace {

// Small sorts are common, and are not worth the accountant's shared counters.
constexpr int64_t kUnchargedBytes = 8 * kKiB;
constexpr int64_t kMinBlockBytes = 2 * kKiB;
constexpr int64_t kMaxBlockBytes = 128 * kKiB;
constexpr size_t kMinEntryCapacity = 64;
constexpr size_t kMaxComparisonSortEntries = 96;
// The depth of a range whose prefixes hold the key length and sequence number, and so decide the order.
constexpr size_t kFinalDepth = std::numeric_limits<size_t>::max();

uint64_t LoadPrefix(std::string_view key, size_t depth) {
  if (key.size() >= depth + 8) return LoadBigEndian<uint64_t>(key.data() + depth);
  uint64_t prefix = 0;
  for (size_t index = depth; index < key.size(); ++index) {
    prefix |= uint64_t{static_cast<uint8_t>(key[index])} << (56 - 8 * (index - depth));
  }
  return prefix;
}

// A most-significant-digit radix sort that yields. Entries cache eight key bytes, so that it reads a record
// once per eight bytes of common prefix.
template <typename Entry>
class RadixSort {
 public:
  template <typename Callback>
  void Run(std::span<Entry> entries, Callback check_interruption) {
    SortRange(entries, 0);
    while (!pending_.empty()) {
      const Range range = pending_.back();
      pending_.pop_back();
      check_interruption();
      SortRange(range.entries, range.depth);
    }
  }

 private:
  struct Range {
    std::span<Entry> entries;
    size_t depth;
  };

  static void SortByComparison(std::span<Entry> entries) {
    std::sort(entries.begin(), entries.end(), [](const Entry& left, const Entry& right) {
      if (left.prefix != right.prefix) return left.prefix < right.prefix;
      const int order = left.record->GetKey().compare(right.record->GetKey());
      return order != 0 ? order < 0 : left.record->sequence < right.record->sequence;
    });
  }

  void Schedule(std::span<Entry> entries, size_t depth) {
    if (entries.size() > kMaxComparisonSortEntries) {
      pending_.push_back({entries, depth});
    } else if (entries.size() > 1) {
      SortByComparison(entries);
      io::YieldIfNeeded();
    }
  }

  void SortRange(std::span<Entry> entries, size_t depth) {
    if (entries.size() <= kMaxComparisonSortEntries) return SortByComparison(entries);
    uint64_t differing_bits = 0;
    for (const Entry& entry : entries) differing_bits |= entry.prefix ^ entries[0].prefix;
    if (differing_bits == 0) return LoadNextPrefixes(entries, depth + 8);
    Partition(entries, depth, std::max(0, static_cast<int>(std::bit_width(differing_bits)) - 8));
  }

  // Keys that end before `depth` are prefixes of the others, so they come first.
  void LoadNextPrefixes(std::span<Entry> entries, size_t depth) {
    size_t ended_count = 0;
    for (Entry& entry : entries) {
      const std::string_view key = entry.record->GetKey();
      if (key.size() > depth) {
        entry.prefix = LoadPrefix(key, depth);
      } else {
        entry.prefix = uint64_t{key.size()} << 32 | entry.record->sequence;
        std::swap(entry, entries[ended_count++]);
      }
      io::YieldIfNeeded();
    }
    Schedule(entries.first(ended_count), kFinalDepth);
    Schedule(entries.subspan(ended_count), depth);
  }

  void Partition(std::span<Entry> entries, size_t depth, int shift) {
    const auto get_digit = [shift](const Entry& entry) { return (entry.prefix >> shift) & 0xff; };
    std::array<uint32_t, 256> ends{};
    std::array<uint32_t, 256> positions;
    for (const Entry& entry : entries) ++ends[get_digit(entry)];
    uint32_t total = 0;
    for (size_t digit = 0; digit < 256; ++digit) {
      positions[digit] = total;
      ends[digit] = total += ends[digit];
    }
    for (size_t digit = 0; digit < 256; ++digit) {
      // Each sweep moves every visited entry to its bucket; the swaps do not depend on each other.
      while (positions[digit] < ends[digit]) {
        for (uint32_t index = positions[digit]; index < ends[digit]; ++index) {
          std::swap(entries[index], entries[positions[get_digit(entries[index])]++]);
          if (index % 256 == 0) io::YieldIfNeeded();
        }
      }
    }
    for (size_t digit = 0, begin = 0; digit < 256; begin = ends[digit++]) {
      Schedule(entries.subspan(begin, ends[digit] - begin), depth);
    }
  }

  std::vector<Range> pending_;
};

}  // namespace

// The key and the payload follow it in memory.
struct ExternalSorter::Record {
  uint32_t key_bytes;
  uint32_t payload_bytes;
  uint32_t sequence;

  static size_t GetSizeBytes(std::string_view key, std::string_view payload) {
    return (sizeof(Record) + key.size() + payload.size() + 3) & ~size_t{3};
  }
  std::string_view GetKey() const { return {reinterpret_cast<const char*>(this + 1), key_bytes}; }
  std::string_view GetPayload() const { return {GetKey().data() + key_bytes, payload_bytes}; }
};

// Merges runs through a binary heap. On equal keys the earlier run wins.
class ExternalSorter::RunMerger {
 public:
  RunMerger(SpillFile& file, std::span<const SpillFile::Extent> runs) {
    readers_.reserve(runs.size());
    for (const SpillFile::Extent& run : runs) {
      SpillReader& reader = readers_.emplace_back(file, run);
      if (reader.Next()) heap_.push_back(&reader);
    }
    std::sort(heap_.begin(), heap_.end(), IsBefore);
  }

  // Returns the reader that is positioned on the next record, or null.
  const SpillReader* Next() {
    if (is_started_ && !heap_.empty()) {
      if (!heap_[0]->Next()) {
        heap_[0] = heap_.back();
        heap_.pop_back();
      }
      SiftDown();
    }
    is_started_ = true;
    return heap_.empty() ? nullptr : heap_[0];
  }

 private:
  static bool IsBefore(const SpillReader* left, const SpillReader* right) {
    const int order = left->GetKey().compare(right->GetKey());
    return order != 0 ? order < 0 : left < right;
  }

  void SiftDown() {
    for (size_t parent = 0, child = 1; child < heap_.size(); parent = child, child = 2 * child + 1) {
      if (child + 1 < heap_.size() && IsBefore(heap_[child + 1], heap_[child])) ++child;
      if (!IsBefore(heap_[child], heap_[parent])) return;
      std::swap(heap_[child], heap_[parent]);
    }
  }

  std::vector<SpillReader> readers_;
  std::vector<SpillReader*> heap_;
  bool is_started_ = false;
};

ExternalSorter::ExternalSorter(SpillSpace& space, memory::Accountant& accountant,
                               std::function<void()> check_interruption)
    : space_(space),
      accountant_(accountant),
      check_interruption_(std::move(check_interruption)),
      reservation_(accountant, memory::Consumer::kOperators) {}

ExternalSorter::~ExternalSorter() = default;

void ExternalSorter::Add(std::string_view key, std::string_view payload) {
  if (!IsWithinLimit(key)) return;
  AppendEntry(key, payload);
  if (entries_.size() >= kMinEntryCapacity && static_cast<int64_t>(entries_.size() / 2) >= limit_)
    ApplyLimit();
}

void ExternalSorter::AppendEntry(std::string_view key, std::string_view payload) {
  const size_t record_bytes = Record::GetSizeBytes(key, payload);
  max_record_bytes_ = std::max(max_record_bytes_, record_bytes);
  if (record_bytes > block_free_bytes_ || entries_.size() == entries_.capacity()) ReserveRecord(record_bytes);
  const auto* record =
      new (block_position_) Record{static_cast<uint32_t>(key.size()), static_cast<uint32_t>(payload.size()),
                                   static_cast<uint32_t>(entries_.size())};
  std::copy(payload.begin(), payload.end(),
            std::copy(key.begin(), key.end(), block_position_ + sizeof(Record)));
  block_position_ += record_bytes;
  block_free_bytes_ -= record_bytes;
  entries_.push_back({LoadPrefix(key, 0), record});
}

void ExternalSorter::ReserveRecord(size_t record_bytes) {
  while (entries_.size() == entries_.capacity() || record_bytes > block_free_bytes_) {
    if (entries_.size() == entries_.capacity()) {
      const size_t old_capacity = entries_.capacity();
      const size_t capacity = std::max(kMinEntryCapacity, 2 * old_capacity);
      if (!TryCharge(capacity * sizeof(Entry))) {
        SpillRun();
        continue;
      }
      entries_.reserve(capacity);
      held_bytes_ -= static_cast<int64_t>(old_capacity * sizeof(Entry));
      continue;
    }
    const size_t block_bytes =
        std::max<size_t>(record_bytes, std::clamp(held_bytes_, kMinBlockBytes, kMaxBlockBytes));
    if (!TryCharge(block_bytes)) {
      SpillRun();
      continue;
    }
    blocks_.push_back({std::make_unique_for_overwrite<char[]>(block_bytes), {}});
    block_position_ = blocks_.back().bytes.get();
    blocks_.back().swappable_bytes.Mark({block_position_, block_bytes});
    block_free_bytes_ = block_bytes;
  }
}

bool ExternalSorter::TryCharge(size_t byte_count) {
  const int64_t total_bytes = held_bytes_ + static_cast<int64_t>(byte_count);
  const int64_t missing_bytes = total_bytes - reservation_.GetBytes();
  if (total_bytes > kUnchargedBytes && missing_bytes > 0) {
    if (held_bytes_ < kMinOperatorBytes || entries_.empty()) {
      reservation_.Grow(missing_bytes);
    } else if (total_bytes > GetOperatorLimitBytes(accountant_, reservation_.GetBytes()) ||
               !reservation_.TryGrowOrReclaim(missing_bytes)) {
      return false;
    }
  }
  held_bytes_ = total_bytes;
  return true;
}

void ExternalSorter::ReleaseMemory() {
  std::vector<Entry>().swap(entries_);
  blocks_.clear();
  block_free_bytes_ = 0;
  held_bytes_ = 0;
  reservation_.Shrink(reservation_.GetBytes());
}

void ExternalSorter::SortEntries() {
  RadixSort<Entry>().Run(entries_, [this] { CheckInterruption(); });
  if (limit_ <= 0 || static_cast<int64_t>(entries_.size()) < limit_) return;
  entries_.resize(limit_);
  cutoff_key_ = entries_.back().record->GetKey();
  has_cutoff_ = true;
}

// Copies the records within the limit to new blocks, and frees the rest.
void ExternalSorter::ApplyLimit() {
  SortEntries();
  if (limit_ <= 0) entries_.clear();
  const std::vector<Entry> entries = std::move(entries_);
  const std::list<Block> blocks = std::move(blocks_);
  const memory::Reservation reservation = std::move(reservation_);
  reservation_ = memory::Reservation(accountant_, memory::Consumer::kOperators);
  ReleaseMemory();
  for (const Entry& entry : entries) AppendEntry(entry.record->GetKey(), entry.record->GetPayload());
}

void ExternalSorter::SpillRun() {
  SortEntries();
  if (file_ == nullptr) file_ = std::make_unique<SpillFile>(space_, accountant_);
  const uint64_t begin_offset = file_->Flush();
  for (size_t index = 0; index < entries_.size(); ++index) {
    if (index + 8 < entries_.size()) __builtin_prefetch(entries_[index + 8].record);
    file_->Append(entries_[index].record->GetKey(), entries_[index].record->GetPayload());
    io::YieldIfNeeded();
    io::InterruptionScope::CheckInterruption();
  }
  ReleaseMemory();
  runs_.push_back({begin_offset, file_->Flush()});
}

void ExternalSorter::ReduceRunCount() {
  while (true) {
    // The reader of a run holds at least one whole record.
    const size_t fan_in = std::max<size_t>(
        2, GetOperatorLimitBytes(accountant_, 0) / std::max(SpillFile::kBlockBytes, max_record_bytes_));
    if (runs_.size() <= fan_in) return;
    auto output = std::make_unique<SpillFile>(space_, accountant_);
    std::vector<SpillFile::Extent> output_runs;
    for (size_t first = 0; first < runs_.size(); first += fan_in) {
      RunMerger merger(*file_, std::span(runs_).subspan(first, std::min(fan_in, runs_.size() - first)));
      const uint64_t begin_offset = output->Flush();
      while (const SpillReader* reader = merger.Next()) {
        output->Append(reader->GetKey(), reader->GetPayload());
        CheckInterruption();
      }
      output_runs.push_back({begin_offset, output->Flush()});
    }
    file_ = std::move(output);
    runs_ = std::move(output_runs);
  }
}

void ExternalSorter::CheckInterruption() const {
  io::YieldIfNeeded();
  if (check_interruption_) check_interruption_();
}

void ExternalSorter::Finish() {
  if (file_ == nullptr) return SortEntries();
  if (!entries_.empty()) SpillRun();
  ReduceRunCount();
  merger_ = std::make_unique<RunMerger>(*file_, runs_);
}

bool ExternalSorter::Next() {
  if (merger_ != nullptr) {
    const SpillReader* reader = merger_->Next();
    if (reader == nullptr) return false;
    key_ = reader->GetKey();
    payload_ = reader->GetPayload();
    return true;
  }
  if (read_index_ == entries_.size()) return false;
  if (read_index_ + 8 < entries_.size()) __builtin_prefetch(entries_[read_index_ + 8].record);
  const Record& record = *entries_[read_index_++].record;
  key_ = record.GetKey();
  payload_ = record.GetPayload();
  return true;
}

void ExternalSorter::Clear() {
  merger_.reset();
  runs_.clear();
  file_.reset();
  ReleaseMemory();
  limit_ = kNoLimit;
  has_cutoff_ = false;
  max_record_bytes_ = 0;
  read_index_ = 0;
}

}  // namespace tusker::sql
