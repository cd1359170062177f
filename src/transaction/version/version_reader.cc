#include "transaction/version/version_reader.h"

#include <algorithm>
#include <bit>

#include "common/check.h"
#include "io/fiber.h"
#include "transaction/row.h"

namespace tusker::transaction {

bool VersionReader::Resolve(const Visibility& visibility, std::string& value,
                            buffer::OverflowReference& overflow, VersionTrail& trail) const {
  std::string record_buffer;
  for (size_t step_count = 1;; ++step_count) {
    const VersionHeader header = VersionHeader::Decode(value.data());
    const bool is_live = !header.Has(VersionHeader::kDeleted);
    const bool is_own = header.writer == visibility.own_id && header.writer != kFrozenTransactionId;
    if (!is_own) {
      const Outcome outcome = GetOutcome(visibility, header.writer);
      if (IsCommitVisible(header.writer, outcome, *visibility.snapshot)) {
        trail.visible_commit_lsn = outcome.lsn;
        return is_live;
      }
      if (outcome.kind == Outcome::Kind::kCommitted) {
        trail.has_newer_commit = true;
        trail.newer_commit_lsn = std::max(trail.newer_commit_lsn, outcome.lsn);
        trail.newer_flags |= header.flags;
        trail.is_truncated =
            step_count > visibility.max_passed_count && header.Has(VersionHeader::kHasPrevious);
        if (trail.is_truncated) return true;
      } else if (outcome.kind == Outcome::Kind::kActive) {
        trail.active_writer = header.writer;
        trail.active_flags |= header.flags;
      }
    } else if (visibility.command_limit == Visibility::kAllCommands) {
      return is_live;
    }
    if (!header.Has(VersionHeader::kHasPrevious)) {
      const bool is_visible = is_own && header.link < visibility.command_limit;
      trail.has_hidden_own_version |= is_own && !is_visible;
      if (is_own && !is_visible) trail.first_hidden_command = static_cast<CommandId>(header.link);
      return is_visible && is_live;
    }
    const UndoRecord record = undo_logs_.Read(header.link, record_buffer);
    TUSKER_CHECK(record.writer == header.writer);
    if (is_own) {
      if (record.command < visibility.command_limit) return is_live;
      trail.has_hidden_own_version = true;
      trail.first_hidden_command = record.command;
    }
    record.RestorePreviousValue(value, overflow);
    if (step_count > 64) io::YieldIfNeeded();
  }
}

RowFate VersionReader::FindFate(TreeId tree, std::string_view key, UndoPointer insert_record,
                                const Snapshot& old_snapshot, const Snapshot& new_snapshot) const {
  std::string value;
  buffer::OverflowReference overflow;
  if (!btree::Tree(pool_, tree).Get(key, value, &overflow)) return {RowFate::Kind::kDeleted};
  // Other rows may have had the key since, so the oldest delete after the row's own version decides.
  VersionHeader oldest_delete;
  std::string record_buffer;
  for (VersionHeader header = VersionHeader::Decode(value.data());
       header.Has(VersionHeader::kHasPrevious) && header.link != insert_record; io::YieldIfNeeded()) {
    const Outcome outcome = transactions_.GetOutcome(header.writer);
    if (IsCommitVisible(header.writer, outcome, old_snapshot)) break;
    if (header.Has(VersionHeader::kDeleted) && IsCommitVisible(header.writer, outcome, new_snapshot))
      oldest_delete = header;
    header = undo_logs_.Read(header.link, record_buffer).previous_header;
  }
  if (!oldest_delete.Has(VersionHeader::kDeleted)) return {};
  if (!oldest_delete.Has(VersionHeader::kMoved)) return {RowFate::Kind::kDeleted};
  const UndoPointer pointer = undo_logs_.Read(oldest_delete.link, record_buffer).previous_record;
  const UndoRecord record = undo_logs_.Read(pointer, record_buffer);
  TUSKER_CHECK(record.writer == oldest_delete.writer && record.tree == tree);
  return {RowFate::Kind::kMoved, std::string(record.key), pointer};
}

void VersionReader::AppendOverflowIfNeeded(std::string& value, const buffer::OverflowReference& overflow,
                                           ColumnMask columns, memory::StringReservation* reservation) const {
  const std::string_view inline_row = std::string_view(value).substr(VersionHeader::kBytes);
  if (columns < GetColumnBit(63) && RowView::HasColumns(inline_row, std::bit_width(columns))) return;
  const size_t inline_bytes = value.size();
  if (reservation != nullptr) reservation->ReserveCapacity(value, inline_bytes + overflow.byte_count);
  value.resize(inline_bytes + overflow.byte_count);
  buffer::ReadOverflow(pool_, overflow, {value.data() + inline_bytes, overflow.byte_count});
}

}  // namespace tusker::transaction
