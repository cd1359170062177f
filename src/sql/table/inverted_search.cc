#include "sql/table/inverted_search.h"

#include <algorithm>
#include <span>

#include "io/fiber.h"
#include "sql/table/external_sort.h"
#include "sql/table/key_codec.h"
#include "transaction/cursor.h"

namespace tusker::sql {
namespace {

using Streams = std::vector<std::unique_ptr<KeyStream>>;

// More terms of a conjunction cost more than the filter does on the rows that they would remove.
constexpr size_t kMaxIntersectedCount = 6;
constexpr size_t kMaxMergedCount = 256;
constexpr int kMaxStreamCount = 1024;
constexpr int kMaxSorterCount = 8;

int CompareKeys(std::string_view left, std::string_view right) {
  return btree::Node::CompareKeys(left, right);
}

class TermStream final : public KeyStream {
 public:
  TermStream(transaction::Transaction& transaction, transaction::TreeId tree,
             const transaction::ReadOptions& options, const TermQuery& term)
      : seek_key_(term.lower), term_bytes_(term.lower.size()) {
    cursor_.Open(transaction, tree, {term.lower, term.upper}, options);
  }

  bool Next() override { return cursor_.Next() && LoadKey(); }

  bool SkipTo(std::string_view target) override {
    // A seek costs as much as this many steps. While steps keep falling short, it mostly tries just one.
    constexpr int kMaxStepCount = 8;
    const int step_count = miss_count_ % kMaxStepCount == 0 ? kMaxStepCount : 1;
    for (int step = 0; step < step_count && !key_.empty(); ++step) {
      if (!Next()) return false;
      if (CompareKeys(key_, target) < 0) continue;
      miss_count_ = 0;
      return true;
    }
    ++miss_count_;
    seek_key_.resize(term_bytes_);
    return cursor_.SkipTo(seek_key_.append(target)) && LoadKey();
  }

 private:
  bool LoadKey() {
    key_ = cursor_.GetKey().substr(term_bytes_);
    return true;
  }

  transaction::Cursor cursor_;
  std::string seek_key_;
  const size_t term_bytes_;
  uint32_t miss_count_ = 0;
};

// The union of any number of ranges of entries.
class SortedStream final : public KeyStream {
 public:
  SortedStream(ExecutionContext& context, transaction::TreeId tree, const transaction::ReadOptions& options,
               std::span<const TermQuery> queries)
      : sorter_(context.spill_space, context.accountant,
                [&context] { context.transaction.CheckInterruption(); }) {
    transaction::Cursor cursor;
    VisitRanges(queries, [&](transaction::KeyRange range) {
      for (cursor.Open(context.transaction, tree, range, options); cursor.Next();)
        sorter_.Add(GetTableKey(cursor.GetKey(), cursor.GetRow().GetColumn(kLocatorField)), {});
    });
    sorter_.Finish();
  }

  bool Next() override { return SkipTo({}); }

  bool SkipTo(std::string_view target) override {
    while (sorter_.Next()) {
      if (sorter_.GetKey() == key_ || sorter_.GetKey() < target) continue;
      key_ = current_key_.assign(sorter_.GetKey());
      return true;
    }
    return false;
  }

 private:
  static void VisitRanges(std::span<const TermQuery> queries,
                          absl::FunctionRef<void(transaction::KeyRange)> visit) {
    io::CheckStackDepth();
    for (const TermQuery& query : queries) {
      query.kind == TermQuery::Kind::kThreshold
          ? VisitRanges(std::span(query.children).first(query.children.size() + 1 - query.min_count), visit)
          : visit({query.lower, query.upper});
    }
  }

  ExternalSorter sorter_;
  std::string current_key_;
};

// The keys that are in at least k of n streams. Each is in one of the n - k + 1 shortest, so those are
// merged, and the others are only probed.
class ThresholdStream final : public KeyStream {
 public:
  ThresholdStream(Streams streams, size_t min_count) : streams_(std::move(streams)), min_count_(min_count) {
    for (size_t index = 0; index < streams_.size(); ++index)
      (index + min_count <= streams_.size() ? matched_ : probed_).push_back(streams_[index].get());
  }

  bool Next() override { return FindKey({}); }
  bool SkipTo(std::string_view target) override { return FindKey(target); }

 private:
  static constexpr auto kIsAfter = [](const KeyStream* left, const KeyStream* right) {
    return CompareKeys(left->GetKey(), right->GetKey()) > 0;
  };

  void PopHeap() {
    std::ranges::pop_heap(heap_, kIsAfter);
    matched_.push_back(heap_.back());
    heap_.pop_back();
  }

  // An empty `target` stands for the successor of the current key.
  bool FindKey(std::string_view target) {
    while (true) {
      while (!target.empty() && !heap_.empty() && CompareKeys(heap_[0]->GetKey(), target) < 0) PopHeap();
      for (KeyStream* stream : matched_) {
        if (!(target.empty() ? stream->Next() : stream->SkipTo(target))) continue;
        heap_.push_back(stream);
        std::ranges::push_heap(heap_, kIsAfter);
      }
      matched_.clear();
      if (heap_.size() + probed_.size() < min_count_) return false;
      key_ = heap_[0]->GetKey();
      do {
        PopHeap();
      } while (!heap_.empty() && heap_[0]->GetKey() == key_);
      if (ProbeKey(target)) return true;
    }
  }

  // Returns whether enough streams have key_. Otherwise sets `target` to a bound for the next candidate.
  bool ProbeKey(std::string_view& target) {
    target = {};
    size_t count = matched_.size();
    for (size_t index = 0; count < min_count_ && count + probed_.size() - index >= min_count_;) {
      KeyStream& stream = *probed_[index];
      if ((stream.GetKey().empty() || CompareKeys(stream.GetKey(), key_) < 0) && !stream.SkipTo(key_)) {
        std::erase(probed_, &stream);
        continue;
      }
      if (stream.GetKey() == key_) {
        ++count;
      } else if (streams_.size() == min_count_) {
        target = stream.GetKey();
      }
      ++index;
    }
    return count >= min_count_;
  }

  const Streams streams_;
  const size_t min_count_;
  // The streams that have not ended.
  std::vector<KeyStream*> matched_;  // Merged ones at key_.
  std::vector<KeyStream*> heap_;     // The other merged ones.
  std::vector<KeyStream*> probed_;
};

struct StreamFactory {
  std::unique_ptr<KeyStream> OpenStream(const TermQuery& query) {
    io::CheckStackDepth();
    if (query.MatchesAll() || ++stream_count > kMaxStreamCount) return nullptr;
    reservation.Grow(sizeof(TermStream));
    if (query.kind == TermQuery::Kind::kTerm)
      return std::make_unique<TermStream>(context.transaction, tree, options, query);
    const bool is_conjunction = query.min_count == query.children.size();
    if (query.kind == TermQuery::Kind::kRange ||
        (!is_conjunction && query.children.size() > kMaxMergedCount)) {
      if (++sorter_count > kMaxSorterCount) return nullptr;
      return std::make_unique<SortedStream>(context, tree, options, std::span(&query, 1));
    }
    Streams streams;
    for (const TermQuery& child : query.children) {
      // A range cannot skip, so a long one costs more than the filter.
      constexpr double kMaxRangeRatio = 4;
      if (is_conjunction && (streams.size() == kMaxIntersectedCount ||
                             (child.kind == TermQuery::Kind::kRange &&
                              child.estimated_count > kMaxRangeRatio * query.children[0].estimated_count)))
        continue;
      if (std::unique_ptr<KeyStream> stream = OpenStream(child)) streams.push_back(std::move(stream));
    }
    const size_t omitted_count = query.children.size() - streams.size();
    if (omitted_count >= query.min_count) return nullptr;
    if (streams.size() == 1) return std::move(streams[0]);
    return std::make_unique<ThresholdStream>(std::move(streams), query.min_count - omitted_count);
  }

  ExecutionContext& context;
  const transaction::TreeId tree;
  const transaction::ReadOptions& options;
  memory::Reservation& reservation;
  int stream_count = 0;
  int sorter_count = 0;
};

}  // namespace

void EstimateAndOrder(transaction::Engine& engine, transaction::TreeId tree, TermQuery& query) {
  if (query.kind != TermQuery::Kind::kThreshold) {
    query.estimated_count = engine.EstimateEntryCount(tree, {query.lower, query.upper});
    return;
  }
  if (query.children.empty()) return;
  io::CheckStackDepth();
  for (TermQuery& child : query.children) EstimateAndOrder(engine, tree, child);
  std::ranges::sort(query.children, {}, &TermQuery::estimated_count);
  const size_t merged_count = query.children.size() + 1 - query.min_count;
  for (size_t index = 0; index < merged_count; ++index)
    query.estimated_count += query.children[index].estimated_count;
  if (merged_count > 1) query.estimated_count /= static_cast<double>(query.min_count * query.min_count);
}

std::unique_ptr<KeyStream> OpenKeyStream(ExecutionContext& context, transaction::TreeId tree,
                                         const transaction::ReadOptions& options, const TermQuery& query,
                                         memory::Reservation& reservation) {
  return StreamFactory{context, tree, options, reservation}.OpenStream(query);
}

}  // namespace tusker::sql
