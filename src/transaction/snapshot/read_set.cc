#include "transaction/snapshot/read_set.h"

#include "btree/cursor.h"
#include "common/fault_injection.h"
#include "io/fiber.h"
#include "transaction/engine_core.h"
#include "transaction/row.h"
#include "transaction/session_state.h"
#include "transaction/snapshot/range_coarsening.h"

namespace tusker::transaction {

// Compares what two snapshots see in entries.
class ReadSet::ChangeDetector {
 public:
  ChangeDetector(const ReadSet::Comparison& comparison, bool has_entry_limit, bool requires_stable_keys)
      : core_(comparison.core),
        session_(comparison.session),
        old_visibility_{&comparison.old_snapshot, comparison.own_id},
        new_visibility_{&comparison.new_snapshot, comparison.own_id},
        has_entry_limit_(has_entry_limit),
        requires_stable_keys_(requires_stable_keys) {}

  bool IsRetired(TreeId tree) {
    if (!core_.retired_trees.IsRetiredBetween(tree, *old_visibility_.snapshot, *new_visibility_.snapshot) ||
        IsMutationEnabled("advance_past_retired_tree")) {
      return false;
    }
    CountRarePath("transaction.read_tree_retired");
    return true;
  }

  // A short comparison does not yield, because other commits may be waiting for it.
  void CountStep() {
    constexpr uint64_t kYieldInterval = 256;
    if (++step_count_ % kYieldInterval != 0) return;
    session_.CheckInterruption();
    io::YieldIfNeeded();
  }

  // Whether a row lock that `read` found busy has been released since the old snapshot. A merged range does
  // not tell which locks those were.
  bool HasLockBeenReleased(const Record& read) {
    if (read.header.GetScope() != ReadScope::kRowLock) return false;
    const Snapshot& snapshot = *old_visibility_.snapshot;
    if (!read.header.is_single_key) return new_visibility_.snapshot->lsn != snapshot.lsn;
    constexpr RowLockMode kMode = RowLockMode::kUpdate;
    const TreeId tree = read.header.tree;
    const LockName name = GetRowLockName(tree, read.range.lower);
    return core_.locks.FindStamp(name, static_cast<uint8_t>(kMode)) > snapshot.lsn ||
           core_.spilled_stamps.FindStamp(name, kMode, snapshot) > snapshot.lsn ||
           core_.spilled_locks.FindConflict(/*requester=*/0, snapshot, tree, read.range.lower, kMode).stamp >
               snapshot.lsn;
  }

  bool HasKeyChanged(const RecordHeader& read, std::string_view key) {
    buffer::OverflowReference overflow;
    return btree::Tree(core_.pool, read.tree).Get(key, new_value_, &overflow) &&
           HasEntryChanged(overflow, read);
  }

  bool HasRangeChanged(const RecordHeader& read, KeyRange range) {
    btree::Cursor cursor(btree::Tree(core_.pool, read.tree));
    for (bool has_entry = cursor.SeekAtOrAfter(range.lower); has_entry; has_entry = cursor.Next()) {
      const btree::Entry entry = cursor.GetEntry();
      if (!range.upper.empty() && entry.key >= range.upper) break;
      // A coarsened range can hold far more entries than were read.
      if (has_entry_limit_ && step_count_ >= 2 * ReadSet::kMaxEntryCount) return true;
      CountStep();
      if (VersionHeader::Decode(entry.value.data()).writer < core_.transactions.GetSettledLimit()) continue;
      new_value_.assign(entry.value);
      if (HasEntryChanged(entry.overflow, read)) return true;
    }
    return false;
  }

  bool HasReadChanged(const Record& read) {
    return IsRetired(read.header.tree) || HasLockBeenReleased(read) ||
           (read.header.is_single_key ? HasKeyChanged(read.header, read.range.lower)
                                      : HasRangeChanged(read.header, read.range));
  }

 private:
  // The entry's value is in new_value_.
  bool HasEntryChanged(buffer::OverflowReference new_overflow, const RecordHeader& read) {
    const ColumnMask columns = read.columns;
    old_value_ = new_value_;
    buffer::OverflowReference old_overflow = new_overflow;
    VersionTrail trail;
    const bool was_live = core_.reader.Resolve(old_visibility_, old_value_, old_overflow, trail);
    if (!trail.has_newer_commit) return false;
    if (requires_stable_keys_ && (trail.newer_flags & VersionHeader::kChangesKey) != 0) return true;
    const bool is_live = core_.reader.Resolve(new_visibility_, new_value_, new_overflow, trail);
    if (!was_live || !is_live) return was_live != is_live;
    if (read.GetScope() >= ReadScope::kVersion)
      return old_value_.compare(0, VersionHeader::kBytes, new_value_, 0, VersionHeader::kBytes) != 0;
    core_.reader.AppendOverflow(old_value_, old_overflow, columns);
    core_.reader.AppendOverflow(new_value_, new_overflow, columns);
    return !AreColumnsEqual(RowView(std::string_view(old_value_).substr(VersionHeader::kBytes)),
                            RowView(std::string_view(new_value_).substr(VersionHeader::kBytes)), columns);
  }

  EngineCore& core_;
  const SessionState& session_;
  const Visibility old_visibility_;
  const Visibility new_visibility_;
  const bool has_entry_limit_;
  const bool requires_stable_keys_;
  uint64_t step_count_ = 0;
  std::string old_value_;
  std::string new_value_;
};

void ReadSet::AddKey(EngineCore& core, TreeId tree, std::string_view key, ColumnMask columns,
                     ReadScope scope) {
  Add(core, tree, {key, {}}, columns, scope, /*is_single_key=*/true, 1);
}

void ReadSet::AddRange(EngineCore& core, TreeId tree, KeyRange range, ColumnMask columns,
                       uint64_t entry_count, ReadScope scope) {
  Add(core, tree, range, columns, scope, /*is_single_key=*/false, entry_count);
}

void ReadSet::Add(EngineCore& core, TreeId tree, KeyRange range, ColumnMask columns, ReadScope scope,
                  bool is_single_key, uint64_t entry_count) {
  const size_t record_bytes = sizeof(RecordHeader) + range.lower.size() + range.upper.size();
  current_.is_exceeded |= has_entry_limit_ && current_.entry_count + entry_count > kMaxEntryCount;
  if (merged_reads_ == nullptr && bytes_.size() + record_bytes > kMaxBytes / 2)
    merged_reads_ = std::make_unique<MergedReads>(core.merged_reads);
  if (!current_.is_exceeded && bytes_.size() + record_bytes > kMaxBytes) CoarsenStatementRecords();
  current_.is_exceeded |= bytes_.size() + record_bytes > kMaxBytes;
  if (current_.is_exceeded) return;
  AppendRecord(MakeRecord(tree, range, columns, scope, is_single_key, /*is_merged=*/false));
  current_.entry_count = std::min<uint64_t>(current_.entry_count + entry_count, UINT32_MAX);
}

ReadSet::Record ReadSet::MakeRecord(TreeId tree, KeyRange range, ColumnMask columns, ReadScope scope,
                                    bool is_single_key, bool is_merged) {
  return {{columns, tree, static_cast<uint16_t>(range.lower.size()), static_cast<uint16_t>(scope),
           static_cast<uint16_t>(range.upper.size()), is_merged, is_single_key},
          range};
}

void ReadSet::Record::WriteTo(char* position) const {
  Store<RecordHeader>(position, header);
  position = std::copy(range.lower.begin(), range.lower.end(), position + sizeof header);
  std::copy(range.upper.begin(), range.upper.end(), position);
}

void ReadSet::AppendRecord(const Record& record) {
  has_protected_read_ |= record.header.GetScope() == ReadScope::kProtected;
  const size_t offset = bytes_.size();
  bytes_.resize(offset + record.GetBytes());
  record.WriteTo(bytes_.data() + offset);
  current_.byte_count = bytes_.size();
}

void ReadSet::CoarsenStatementRecords() {
  if (current_.is_exceeded || merged_reads_ == nullptr) return;
  const io::InterruptionScope no_interruption;  // The end of a statement must not throw.
  std::vector<RecordedRead> reads;
  for (size_t offset = earlier_.byte_count; offset < current_.byte_count;) {
    const auto [header, range] = ReadRecord(offset);
    reads.push_back({header.tree, std::string(range.lower), std::string(range.upper), header.columns,
                     header.is_single_key != 0, header.GetScope(), header.is_merged != 0});
  }
  const auto make_record = [](const RecordedRead& read) {
    return MakeRecord(read.tree, {read.lower, read.upper}, read.columns, read.scope, read.is_single_key,
                      read.is_merged);
  };
  std::shared_ptr<MergedReadLog> log = merged_reads_->FindLog();
  CoarsenReads(reads, sizeof(RecordHeader), (current_.byte_count - earlier_.byte_count) / 2,
               [&](const RecordedRead& read) {
                 if (log == nullptr) return;
                 const Record record = make_record(read);
                 if (char* position = log->TryAllocateRecord(record.GetBytes()))
                   return record.WriteTo(position);
                 merged_reads_->DropLog();
                 log = nullptr;
               });
  bytes_.resize(current_.byte_count = earlier_.byte_count);
  for (const RecordedRead& read : reads) AppendRecord(make_record(read));
}

// Records can be merged only up to a boundary that a rerun may return to, so each leaves room for later ones.
void ReadSet::StartStatement() {
  if (bytes_.size() > kMaxBytes * 3 / 4) CoarsenStatementRecords();
  earlier_ = current_;
}

void ReadSet::EndOutermostStatement() {
  earlier_ = {};
  if (bytes_.size() > kMaxBytes / 2) CoarsenStatementRecords();
  earlier_ = current_;
}

ReadSet::Record ReadSet::ReadRecord(const char* bytes, size_t& offset) {
  const auto header = Load<RecordHeader>(bytes + offset);
  const char* lower = bytes + offset + sizeof header;
  offset += sizeof header + header.lower_bytes + header.upper_bytes;
  return {header, {{lower, header.lower_bytes}, {lower + header.lower_bytes, header.upper_bytes}}};
}

void ReadSet::EndProtections() {
  has_ended_protections_ = true;
  if (!std::exchange(has_protected_read_, false)) return;
  for (size_t offset = 0; offset < bytes_.size();) {
    char* position = bytes_.data() + offset;
    RecordHeader header = ReadRecord(offset).header;
    if (header.GetScope() == ReadScope::kProtected) header.scope = static_cast<uint16_t>(ReadScope::kColumns);
    Store<RecordHeader>(position, header);
  }
}

void ReadSet::DiscardStatement() {
  current_ = earlier_;
  bytes_.resize(earlier_.byte_count);
}

bool ReadSet::HasStatementReadOnly(TreeId tree, std::string_view key) const {
  if (current_.is_exceeded || current_.entry_count != earlier_.entry_count + 1) return false;
  size_t offset = earlier_.byte_count;
  const Record record = ReadRecord(offset);
  return offset == current_.byte_count && record.header.is_single_key && record.header.tree == tree &&
         record.range.lower == key;
}

bool ReadSet::AreReadsUnchanged(const Comparison& comparison, size_t offset, const Extent& end) const {
  if (end.is_exceeded) return comparison.new_snapshot.lsn == comparison.old_snapshot.lsn;
  ChangeDetector detector(comparison, has_entry_limit_, requires_stable_keys_);
  bool has_changed_merged_range = false;
  while (offset < end.byte_count) {
    const Record read = ReadRecord(offset);
    if (read.header.GetScope() == ReadScope::kProtected ||
        (read.header.is_merged && has_changed_merged_range) || !detector.HasReadChanged(read))
      continue;
    if (!read.header.is_merged || !HasAllMergedReads()) return false;
    has_changed_merged_range = true;
  }
  return !has_changed_merged_range || AreMergedReadsUnchanged(comparison);
}

bool ReadSet::AreMergedReadsUnchanged(const Comparison& comparison) const {
  const std::shared_ptr<MergedReadLog> log = merged_reads_->FindLog();
  if (log == nullptr) return false;
  CountRarePath("transaction.merged_reads_compared");
  ChangeDetector detector(comparison, has_entry_limit_, requires_stable_keys_);
  for (const std::string& block : log->GetBlocks()) {
    for (size_t offset = 0; offset < block.size(); detector.CountStep()) {
      const Record read = ReadRecord(block.data(), offset);
      if ((read.header.GetScope() != ReadScope::kProtected || has_ended_protections_) &&
          detector.HasReadChanged(read))
        return false;
    }
  }
  return true;
}

std::optional<bool> ReadSet::AreReadsUnchangedByWrites(const Comparison& comparison,
                                                       std::span<const UndoPointer> undo_chains,
                                                       uint64_t max_record_count) const {
  ChangeDetector detector(comparison, has_entry_limit_, requires_stable_keys_);
  const auto get_result = [&](const Record& changed_read) {
    return changed_read.header.is_merged && HasAllMergedReads() ? std::nullopt : std::optional(false);
  };
  std::vector<Record> reads;
  for (size_t offset = 0; offset < earlier_.byte_count;) {
    const Record read = ReadRecord(offset);
    if (read.header.GetScope() == ReadScope::kProtected) continue;
    reads.push_back(read);
    if (detector.IsRetired(read.header.tree) || detector.HasLockBeenReleased(read)) return get_result(read);
  }
  const auto has_changed = [&](const Record& read, const UndoRecord& write) {
    const auto& [header, range] = read;
    const bool is_range_write = write.Has(UndoRecord::kCoversRange);  // Of any keys from write.key on.
    if (header.is_single_key) {
      return (is_range_write ? range.lower >= write.key : range.lower == write.key) &&
             detector.HasKeyChanged(header, range.lower);
    }
    if (!range.upper.empty() && write.key >= range.upper) return false;
    if (is_range_write)
      return detector.HasRangeChanged(header, {std::max(range.lower, write.key), range.upper});
    return write.key >= range.lower && detector.HasKeyChanged(header, write.key);
  };
  std::string record_buffer;
  for (UndoPointer pointer : undo_chains) {
    while (pointer != 0) {
      if (max_record_count-- == 0) return std::nullopt;
      const UndoRecord write = comparison.core.undo_logs.Read(pointer, record_buffer);
      for (const Record& read : reads) {
        if (read.header.tree == write.tree && has_changed(read, write)) return get_result(read);
      }
      pointer = write.previous_record;
      detector.CountStep();
    }
  }
  return true;
}

}  // namespace tusker::transaction
