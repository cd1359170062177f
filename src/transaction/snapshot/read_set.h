// The key ranges and columns that a transaction has read, for deciding whether its snapshot may advance.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "transaction/snapshot/merged_reads.h"
#include "transaction/snapshot/snapshot.h"

namespace tusker::transaction {

struct EngineCore;
class SessionState;

// To stay within kMaxBytes, it replaces neighboring records by a range that covers them, and keeps them in
// MergedReads. Past kMaxEntryCount, or if the records cannot be merged further, it stops recording and counts
// as changed.
class ReadSet {
 public:
  static constexpr size_t kMaxBytes = 16384;
  static constexpr uint32_t kMaxEntryCount = 1 << 20;

  // A prefix of the recorded reads.
  struct Extent {
    uint32_t entry_count = 0;
    uint16_t byte_count = 0;
    bool is_exceeded = false;
  };

  struct Comparison {
    EngineCore& core;
    const SessionState& session;
    TransactionId own_id;
    const Snapshot& old_snapshot;  // Both are registered.
    const Snapshot& new_snapshot;
  };

  // Whether kMaxEntryCount applies.
  void SetEntryLimitEnabled(bool is_enabled) { has_entry_limit_ = is_enabled; }
  // From now on, a key that was deleted and inserted again, or the reverse, counts as changed.
  void RequireStableKeys() { requires_stable_keys_ = true; }

  void AddKey(EngineCore& core, TreeId tree, std::string_view key, ColumnMask columns,
              ReadScope scope = ReadScope::kColumns);
  // `entry_count` is how many entries the range had, visible or not.
  void AddRange(EngineCore& core, TreeId tree, KeyRange range, ColumnMask columns, uint64_t entry_count,
                ReadScope scope = ReadScope::kColumns);
  // Gives the reads with ReadScope::kProtected the scope kColumns.
  void EndProtections();
  // For a read that cannot be recorded.
  void Invalidate() { earlier_.is_exceeded = current_.is_exceeded = true; }

  // The reads so far become those of earlier statements.
  void StartStatement();
  // Likewise. No result of GetEarlierExtent is in use.
  void EndOutermostStatement();
  void DiscardStatement();
  // At the end of the transaction.
  void ReleaseMergedReads() { merged_reads_.reset(); }
  // A nested statement restores the boundary that it has moved with StartStatement.
  Extent GetEarlierExtent() const { return earlier_; }
  void SetEarlierExtent(Extent extent) { earlier_ = extent; }
  bool HasEarlierReads() const { return earlier_.byte_count != 0 || earlier_.is_exceeded; }
  // True if the current statement has recorded exactly one read, which is of this key.
  bool HasStatementReadOnly(TreeId tree, std::string_view key) const;

  // True if both snapshots see the same in what was read. These park, and throw if the session is
  // interrupted.
  bool AreEarlierReadsUnchanged(const Comparison& comparison) const {
    return AreReadsUnchanged(comparison, 0, earlier_);
  }
  bool AreStatementReadsUnchanged(const Comparison& comparison) const {
    return AreReadsUnchanged(comparison, earlier_.byte_count, current_);
  }
  // Compares only the entries that some commits have written, which are given by their last undo records.
  // Returns nothing if they have more than `max_record_count` records, or have changed a merged range.
  std::optional<bool> AreReadsUnchangedByWrites(const Comparison& comparison,
                                                std::span<const uint64_t> undo_chains,
                                                uint64_t max_record_count) const;

  size_t GetHeapBytes() const { return bytes_.capacity() > kInlineBytes ? bytes_.capacity() : 0; }

 private:
  static constexpr size_t kInlineBytes = 40;

  // Followed by the bytes of the bounds.
  struct RecordHeader {
    ColumnMask columns;
    TreeId tree;
    uint16_t lower_bytes : 14;
    uint16_t scope : 2;
    uint16_t upper_bytes : 14;
    uint16_t is_merged : 1;
    uint16_t is_single_key : 1;

    ReadScope GetScope() const { return static_cast<ReadScope>(scope); }
  };
  static_assert(kMaxBytes <= 1 << 14);
  struct Record {
    RecordHeader header;
    KeyRange range;

    size_t GetBytes() const { return sizeof header + range.lower.size() + range.upper.size(); }
    void WriteTo(char* position) const;
  };

  class ChangeDetector;

  void Add(EngineCore& core, TreeId tree, KeyRange range, ColumnMask columns, ReadScope scope,
           bool is_single_key, uint64_t entry_count);
  // Reduces the current statement's records to half their size, or to one for each tree.
  void CoarsenStatementRecords();
  void AppendRecord(const Record& record);
  bool HasAllMergedReads() const { return merged_reads_ != nullptr && merged_reads_->FindLog() != nullptr; }
  bool AreMergedReadsUnchanged(const Comparison& comparison) const;
  bool AreReadsUnchanged(const Comparison& comparison, size_t offset, const Extent& end) const;
  // Moves `offset` past the record.
  static Record ReadRecord(const char* bytes, size_t& offset);
  Record ReadRecord(size_t& offset) const { return ReadRecord(bytes_.data(), offset); }
  static Record MakeRecord(TreeId tree, KeyRange range, ColumnMask columns, ReadScope scope,
                           bool is_single_key, bool is_merged);

  absl::InlinedVector<char, kInlineBytes> bytes_;
  std::unique_ptr<MergedReads> merged_reads_;  // Also has those of statements that were rerun.
  Extent earlier_;
  Extent current_;  // Includes earlier_.
  bool has_entry_limit_ = true;
  bool requires_stable_keys_ = false;
  bool has_protected_read_ = false;
  bool has_ended_protections_ = false;  // The protected ones among the merged reads then count.
};

}  // namespace tusker::transaction
