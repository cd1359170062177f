// Finds and awaits the unfinished writers of a key range.
#include "btree/cursor.h"
#include "btree/entry_editor.h"
#include "io/fiber.h"
#include "transaction/engine_core.h"
#include "transaction/transaction.h"

namespace tusker::transaction {

TransactionId Transaction::FindActiveWriter(
    TreeId tree, KeyRange range,
    absl::FunctionRef<bool(std::string_view key, const RowView* row)> is_relevant, bool must_be_committing) {
  ScopedSnapshot latest_snapshot(core_.snapshots);
  const Visibility visibility = GetVisibility(ReadView::kLatest, latest_snapshot);
  btree::Cursor cursor(btree::Tree(core_.pool, tree));
  DeadRun dead_run;
  std::optional<std::string> next_key;
  for (bool has_entry = cursor.SeekAtOrAfter(range.lower); has_entry;
       has_entry = next_key ? cursor.SeekAtOrAfter(*std::exchange(next_key, std::nullopt)) : cursor.Next()) {
    const btree::Entry entry = cursor.GetEntry();
    if (!range.upper.empty() && entry.key >= range.upper) break;
    CheckInterruption();
    io::YieldIfNeeded();
    const VersionHeader header = VersionHeader::Decode(entry.value.data());
    Lsn commit_lsn = 0;
    if (header.Has(VersionHeader::kDeleted) && core_.reader.IsNewestVisible(visibility, header, commit_lsn)) {
      next_key = PassDeletedEntry(tree, entry.key, header.writer, commit_lsn, visibility,
                                  ScanDirection::kForward, dead_run);
      continue;
    }
    dead_run = {};
    if (header.writer < core_.transactions.GetSettledLimit() || header.writer == id_) continue;
    std::string value(entry.value);
    buffer::OverflowReference overflow = entry.overflow;
    VersionTrail trail;
    core_.reader.Resolve(visibility, value, overflow, trail);
    if (trail.active_writer == 0 ||
        (must_be_committing && !core_.committing_writers.Contains(trail.active_writer)))
      continue;
    value.assign(entry.value);
    if (!entry.overflow.IsEmpty()) {
      // A rollback frees an uncommitted overflow value at any time, unless the leaf is latched.
      btree::EntryEditor editor(btree::Tree(core_.pool, tree), entry.key);
      if (!editor.Exists()) continue;
      value.assign(editor.GetEntry().value);
      core_.reader.AppendOverflow(value, editor.GetEntry().overflow, kAllColumns);
    }
    const bool is_live = !VersionHeader::Decode(value.data()).Has(VersionHeader::kDeleted);
    const RowView row = is_live ? RowView(std::string_view(value).substr(VersionHeader::kBytes)) : RowView();
    if (is_relevant(entry.key, is_live ? &row : nullptr)) return trail.active_writer;
  }
  return 0;
}

void Transaction::SetCommitting(bool is_committing) {
  if (is_committing == is_committing_) return;
  is_committing_ = is_committing;
  is_committing ? core_.committing_writers.Add(id_) : core_.committing_writers.Remove(id_);
}

std::optional<uint64_t> Transaction::FindExclusiveCommitPeriod() const {
  return core_.committing_writers.FindExclusivePeriod();
}

void Transaction::WaitForWriter(TransactionId writer) {
  locks_.WaitForHolders({writer, LockKind::kTransaction});
}

}  // namespace tusker::transaction
