#include "transaction/version/version_writer.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <mutex>
#include <optional>
#include <vector>

#include "btree/cursor.h"
#include "common/check.h"
#include "common/error.h"
#include "common/fault_injection.h"
#include "io/fiber.h"
#include "transaction/write_pacing.h"

namespace tusker::transaction {
namespace {

// Two entries fit in a leaf, and an undo record with a whole entry fits in a page.
constexpr size_t kMaxInlineEntryBytes = 4000;
// A large row keeps this much inline, so that reading its first columns needs no overflow page.
constexpr size_t kInlinePrefixBytes = 512;

bool FitsInline(std::string_view key, std::string_view row) {
  return row.size() <= kInlinePrefixBytes ||
         key.size() + VersionHeader::kBytes + row.size() <= kMaxInlineEntryBytes;
}

VersionHeader GetHeader(const btree::Entry& entry) { return VersionHeader::Decode(entry.value.data()); }

void EraseEntry(btree::EntryEditor& editor) {
  const buffer::OverflowReference overflow = editor.GetEntry().overflow;
  editor.Erase();
  if (!overflow.IsEmpty()) buffer::FreeOverflow(editor.GetMiniTransaction(), overflow);
}

}  // namespace

// Returns the size of the entry's overflow value if the new row ends with the same bytes, and otherwise zero.
size_t VersionWriter::CountReusableOverflowBytes(const WriteOrigin& origin,
                                                 const WriteRequest& request) const {
  std::string bytes;
  buffer::OverflowReference overflow;
  if (!btree::Tree(pool_, request.tree).Get(request.key, bytes, &overflow) || overflow.IsEmpty()) return 0;
  const TransactionId writer = VersionHeader::Decode(bytes.data()).writer;
  if ((writer != origin.id && transactions_.GetOutcome(writer).kind != Outcome::Kind::kCommitted) ||
      request.row.size() < overflow.byte_count + kInlinePrefixBytes / 2 ||
      request.row.size() > overflow.byte_count + kInlinePrefixBytes * 2) {
    return 0;
  }
  bytes.resize(overflow.byte_count);
  buffer::ReadOverflow(pool_, overflow, bytes);
  return request.row.ends_with(bytes) ? bytes.size() : 0;
}

WriteResult VersionWriter::Write(const WriteOrigin& origin, const WriteRequest& request) {
  using RequestKind = WriteRequest::Kind;
  if (request.key.size() > btree::kMaxKeyBytes) {
    ThrowError(sqlstate::kProgramLimitExceeded, "index row size {} exceeds the maximum of {} bytes",
               request.key.size(), btree::kMaxKeyBytes);
  }
  std::string_view inline_row = request.row;
  std::optional<buffer::PendingOverflow> new_overflow;
  if (!FitsInline(request.key, request.row)) {
    const size_t reused_bytes = request.is_locked ? CountReusableOverflowBytes(origin, request) : 0;
    inline_row =
        request.row.substr(0, reused_bytes != 0 ? request.row.size() - reused_bytes : kInlinePrefixBytes);
    if (reused_bytes == 0) new_overflow.emplace(pool_, request.row.substr(kInlinePrefixBytes));
  }
  const bool has_overflow = inline_row.size() < request.row.size();

  while (true) {
    btree::EntryEditor editor(btree::Tree(pool_, request.tree), request.key);
    WriteResult result{WriteResult::Kind::kWritten};
    bool is_live = false;
    if (editor.Exists()) {
      const VersionHeader header = GetHeader(editor.GetEntry());
      is_live = !header.Has(VersionHeader::kDeleted);
      result.previous_writer = header.writer;
      if (header.writer != origin.id) {
        const Outcome outcome = transactions_.GetOutcome(header.writer);
        if (outcome.IsAborted()) {
          CountRarePath("transaction.writer_reverts_aborted_version");
          RevertNewest(editor);
          continue;
        }
        if (outcome.kind == Outcome::Kind::kActive) return {WriteResult::Kind::kBlocked, header.writer};
        result.previous_commit_lsn = outcome.lsn;
        if (!is_live && request.snapshot != nullptr &&
            (outcome.lsn > request.snapshot->lsn || header.writer >= request.snapshot->id_limit)) {
          result.kind = WriteResult::Kind::kConflict;
        }
      }
    }
    if (request.kind == RequestKind::kInsert && is_live) result.kind = WriteResult::Kind::kDuplicate;
    if (request.kind == RequestKind::kDelete && !is_live) result.kind = WriteResult::Kind::kMissing;
    if (result.kind != WriteResult::Kind::kWritten) return result;

    if (request.kind == RequestKind::kDelete) {
      inline_row = editor.GetEntry().value.substr(VersionHeader::kBytes);
    } else if (!editor.Reserve(VersionHeader::kBytes + inline_row.size(), has_overflow)) {
      continue;
    }
    WriteVersion(editor, origin, request, inline_row, new_overflow ? &*new_overflow : nullptr);
    return result;
  }
}

void VersionWriter::WriteVersion(btree::EntryEditor& editor, const WriteOrigin& origin,
                                 const WriteRequest& request, std::string_view inline_row,
                                 buffer::PendingOverflow* new_overflow) {
  const bool is_delete = request.kind == WriteRequest::Kind::kDelete;
  VersionHeader header{request.flags, origin.id, origin.command};
  UndoRecord record{.writer = origin.id,
                    .previous_record = origin.last_record,
                    .tree = request.tree,
                    .command = origin.command,
                    .key = request.key};
  buffer::OverflowReference overflow;
  if (editor.Exists()) {
    const btree::Entry previous = editor.GetEntry();
    record.SetPreviousValue(previous.value, inline_row);
    header.flags |= VersionHeader::kHasPrevious;
    if (record.previous_header.writer == origin.id) {
      header.flags |= record.previous_header.flags & VersionHeader::kChangesKey;
    }
    if (is_delete) {
      header.flags |= VersionHeader::kDeleted;
      record.flags |= UndoRecord::kDeletes;
      overflow = previous.overflow;
    } else if (new_overflow == nullptr && inline_row.size() < request.row.size()) {
      overflow = previous.overflow;
    } else if (!previous.overflow.IsEmpty() || new_overflow != nullptr) {
      record.flags |=
          UndoRecord::kReplacesOverflow | (previous.overflow.IsEmpty() ? 0 : UndoRecord::kOwnsOverflow);
      record.previous_overflow = previous.overflow;
    }
  }
  if (editor.Exists() || !request.is_covered) {
    origin.last_record = undo_logs_.Append(editor.GetMiniTransaction(), record);
    if (editor.Exists()) header.link = origin.last_record;
  }
  if (new_overflow != nullptr) overflow = new_overflow->Attach(editor.GetMiniTransaction());

  absl::FixedArray<char, 512> value(VersionHeader::kBytes + inline_row.size());
  header.Encode(value.data());
  std::copy(inline_row.begin(), inline_row.end(), value.data() + VersionHeader::kBytes);
  editor.Put({value.data(), value.size()}, overflow);
  editor.Commit();
}

std::string VersionWriter::CoverRange(const WriteOrigin& origin, TreeId tree) {
  std::string lowest_key;
  if (btree::Cursor cursor(btree::Tree(pool_, tree)); cursor.SeekToLast()) {
    lowest_key.assign(cursor.GetEntry().key).push_back('\0');
  }
  buffer::MiniTransaction mini_transaction(pool_);
  origin.last_record = undo_logs_.Append(mini_transaction, {.flags = UndoRecord::kCoversRange,
                                                            .writer = origin.id,
                                                            .previous_record = origin.last_record,
                                                            .tree = tree,
                                                            .command = origin.command,
                                                            .key = lowest_key});
  return lowest_key;
}

size_t VersionWriter::InsertCovered(const WriteOrigin& origin, TreeId tree, std::span<const Entry> entries) {
  constexpr size_t kBatchBytes = 64 << 10;
  std::string values;
  values.reserve(kBatchBytes + kMaxInlineEntryBytes +
                 kInlinePrefixBytes);  // So that views into it stay valid.
  std::vector<btree::Entry> batch;
  char header[VersionHeader::kBytes];
  VersionHeader{VersionHeader::kChangesKey, origin.id, origin.command}.Encode(header);
  for (const Entry& entry : entries) {
    const std::string_view row = entry.row.GetBytes();
    if (values.size() >= kBatchBytes || entry.key.size() > btree::kMaxKeyBytes || !FitsInline(entry.key, row))
      break;
    const size_t offset = values.size();
    values.append(header, sizeof header).append(row);
    batch.push_back({entry.key, std::string_view(values).substr(offset)});
  }
  return batch.empty() ? 0 : btree::Tree(pool_, tree).InsertSorted(batch);
}

// Ends the editor's use. May only split the leaf, so the caller must look at the entry again.
void VersionWriter::RevertNewest(btree::EntryEditor& editor) {
  const btree::Entry entry = editor.GetEntry();
  const VersionHeader header = GetHeader(entry);
  const buffer::OverflowReference newest_overflow = entry.overflow;
  buffer::OverflowDisposal disposal(pool_);
  if (!header.Has(VersionHeader::kHasPrevious)) {
    editor.Erase();
    if (!newest_overflow.IsEmpty()) disposal.Detach(editor.GetMiniTransaction(), newest_overflow);
    editor.Commit();
    return disposal.FreePages();
  }
  std::string record_buffer;
  const UndoRecord record = undo_logs_.Read(header.link, record_buffer);
  TUSKER_CHECK(record.writer == header.writer);
  std::string value(entry.value);
  buffer::OverflowReference overflow = entry.overflow;
  record.RestorePreviousValue(value, overflow);
  if (!editor.Reserve(value.size(), !overflow.IsEmpty())) return;

  buffer::MiniTransaction& mini_transaction = editor.GetMiniTransaction();
  if (record.Has(UndoRecord::kOwnsOverflow)) UndoLogs::TakeOverflow(mini_transaction, header.link);
  if (newest_overflow != overflow && !newest_overflow.IsEmpty()) {
    disposal.Detach(mini_transaction, newest_overflow);
  }
  editor.Put(value, overflow);
  if (record.previous_header.Has(VersionHeader::kDeleted)) {
    const Snapshot horizon = (std::lock_guard(horizon_lock_), horizon_);
    if (transactions_.IsSettled(record.previous_header.writer, horizon)) EraseEntry(editor);
  }
  editor.Commit();
  disposal.FreePages();
}

void VersionWriter::RevertWhile(TreeId tree, std::string_view key, HeaderPredicate should_revert) {
  while (true) {
    btree::EntryEditor editor(btree::Tree(pool_, tree), key);
    if (!editor.Exists() || !should_revert(GetHeader(editor.GetEntry()))) return;
    RevertNewest(editor);
  }
}

void VersionWriter::RevertRange(const UndoRecord& record, HeaderPredicate should_revert,
                                absl::FunctionRef<bool()> should_stop, PaceFunction pace,
                                std::optional<std::string>* last_key) {
  CountRarePath("transaction.range_rollback");
  const btree::Tree tree(pool_, record.tree);
  btree::Cursor cursor(tree, buffer::AccessHint::kScan);
  const auto is_plain_insert = [&](const btree::Entry& entry) {
    return should_revert(GetHeader(entry)) && !GetHeader(entry).Has(VersionHeader::kHasPrevious) &&
           entry.overflow.IsEmpty();
  };
  constexpr size_t kBatchEntryCount = 256;
  std::vector<std::string> keys;
  for (bool has_entry = cursor.SeekAtOrAfter(record.key); has_entry && !should_stop(); keys.clear()) {
    for (size_t count = 0; has_entry && count < kBatchEntryCount; ++count, has_entry = cursor.Next()) {
      if (should_revert(GetHeader(cursor.GetEntry()))) keys.emplace_back(cursor.GetEntry().key);
    }
    if (last_key != nullptr && !keys.empty()) *last_key = keys.back();
    for (size_t index = 0; index < keys.size();) {
      btree::EntryEditor editor(tree, keys[index], buffer::Admission::kWait, buffer::AccessHint::kScan);
      const size_t first_index = index;
      while (editor.Exists() && is_plain_insert(editor.GetEntry())) {
        editor.Erase();
        if (++index == keys.size() || !editor.TryMoveTo(keys[index])) break;
      }
      editor.Commit();
      if (index == first_index) RevertWhile(record.tree, keys[index++], should_revert);
      pace((index - first_index) * EstimateBatchedWriteBytes(keys[first_index].size(), 0));
      io::YieldIfNeeded();
    }
    io::YieldIfNeeded();
  }
}

void VersionWriter::UndoActive(UndoPointer pointer, const UndoRecord& record,
                               std::optional<std::string>& last_key, PaceFunction pace) {
  const auto is_recorded_version = [&](const VersionHeader& header) {
    if (header.writer != record.writer) return false;
    if (record.Has(UndoRecord::kHasPrevious))
      return header.Has(VersionHeader::kHasPrevious) && header.link == pointer;
    return !header.Has(VersionHeader::kHasPrevious) && header.link >= record.command;
  };
  if (record.Has(UndoRecord::kCoversRange)) {
    RevertRange(
        record, is_recorded_version, [] { return false; }, pace, &last_key);
  } else {
    RevertWhile(record.tree, record.key, is_recorded_version);
    pace(EstimateWriteBytes(record.key.size(), 0));
  }
}

void VersionWriter::UndoAborted(const UndoRecord& record, absl::FunctionRef<bool()> should_stop,
                                PaceFunction pace) {
  const auto is_aborted = [this](const VersionHeader& header) { return IsAborted(header); };
  if (record.Has(UndoRecord::kCoversRange)) {
    RevertRange(record, is_aborted, should_stop, pace);
  } else {
    RevertWhile(record.tree, record.key, is_aborted);
    pace(EstimateWriteBytes(record.key.size(), 0));
  }
}

void VersionWriter::PurgeDeleted(TreeId tree, std::span<const std::string_view> keys, const Snapshot& horizon,
                                 PaceFunction pace) {
  // After a long snapshot the leaves are cold, and one read at a time would be slower than the writers are.
  size_t prefetched_count = 0;
  for (size_t index = 0, step_count = 0; index < keys.size(); ++step_count, io::YieldIfNeeded()) {
    // Keys that have shared a leaf with their predecessors need no descent of their own.
    constexpr size_t kSharedLeafSkipCount = 32;
    if (prefetched_count < index) {
      prefetched_count = std::min(index + kSharedLeafSkipCount, keys.size());
    } else if (const size_t distance =
                   std::min(pool_.GetMaxReadAheadCount(), kSharedLeafSkipCount + 2 * step_count);
               prefetched_count <= index + distance / 2) {
      const size_t count = std::min(index + distance, keys.size()) - prefetched_count;
      btree::Tree(pool_, tree).ReadLeavesAhead(keys.subspan(prefetched_count, count));
      prefetched_count += count;
    }
    const size_t first_index = index;
    buffer::OverflowDisposal disposal(pool_);
    btree::EntryEditor editor(btree::Tree(pool_, tree), keys[index]);
    for (bool is_same_leaf = true; is_same_leaf;) {
      bool has_freed_overflow = false;
      if (editor.Exists()) {
        const VersionHeader header = GetHeader(editor.GetEntry());
        if (header.Has(VersionHeader::kDeleted) && transactions_.IsSettled(header.writer, horizon)) {
          const buffer::OverflowReference overflow = editor.GetEntry().overflow;
          editor.Erase();
          has_freed_overflow = !overflow.IsEmpty();
          if (has_freed_overflow) disposal.Detach(editor.GetMiniTransaction(), overflow);
        }
      }
      is_same_leaf = ++index < keys.size() && !has_freed_overflow && editor.TryMoveTo(keys[index]);
    }
    editor.Commit();
    disposal.FreePages();
    pace((index - first_index) * EstimateBatchedWriteBytes(keys[first_index].size(), 0));
  }
}

void VersionWriter::PublishHorizon(const Snapshot& horizon) {
  const std::lock_guard lock(horizon_lock_);
  horizon_ = horizon;
}

}  // namespace tusker::transaction
