#include "transaction/outcome/status_log.h"

#include <algorithm>
#include <mutex>

#include "btree/cursor.h"
#include "btree/entry_editor.h"
#include "common/check.h"
#include "common/fault_injection.h"
#include "common/units.h"
#include "transaction/atomic_maximum.h"
#include "transaction/root_page.h"
#include "volume/volume.h"

namespace tusker::transaction {
namespace {

constexpr size_t kCommitTimeOffset = page::kPageHeaderBytes;
constexpr size_t kBitsOffset = kCommitTimeOffset + sizeof(int64_t);
constexpr TransactionId kIdsPerPage = (page::kPageBytes - kBitsOffset) * 8;
// The promised day, on a monotonic clock that runs 10% fast.
constexpr int64_t kRetentionNs = int64_t{27} * 3600 * kSecond;

std::string MakeKey(uint32_t range_index) {
  std::string key;
  AppendBigEndian<uint32_t>(key, range_index);
  return key;
}

size_t GetByteOffset(TransactionId id) { return kBitsOffset + id % kIdsPerPage / 8; }
uint8_t GetBit(TransactionId id) { return 1 << id % 8; }

}  // namespace

bool StatusLog::Open(TransactionId finished_limit) {
  btree::Cursor cursor(btree::Tree(pool_, kStatusTree));
  // Range 0 is never reserved, so that no transaction has kFrozenTransactionId.
  const uint32_t next_index =
      cursor.SeekToLast() ? LoadBigEndian<uint32_t>(cursor.GetEntry().key.data()) + 1 : 1;
  std::vector<IdRange> aborted_ranges;
  for (bool has_entry = cursor.SeekAtOrAfter(MakeKey(finished_limit / kIdsPerPage)); has_entry;
       has_entry = cursor.Next()) {
    const TransactionId first_id = LoadBigEndian<uint32_t>(cursor.GetEntry().key.data()) * kIdsPerPage;
    char page[page::kPageBytes];
    pool_.ReadBytes(Load<page::PageId>(cursor.GetEntry().value.data()), 0, page, buffer::AccessHint::kScan);
    for (TransactionId id = std::max(first_id, finished_limit); id < first_id + kIdsPerPage; ++id) {
      if ((page[GetByteOffset(id)] & GetBit(id)) != 0) continue;
      if (aborted_ranges.empty() || aborted_ranges.back().end != id) aborted_ranges.push_back({id, id});
      ++aborted_ranges.back().end;
    }
  }
  const bool has_aborted_ids = !aborted_ranges.empty();
  transactions_.Initialize(next_index * kIdsPerPage, std::move(aborted_ranges));
  aging_limit_ = transactions_.GetNextId();
  aging_start_ns_ = clock_.GetMonotonicNs();
  return has_aborted_ids;
}

StatusLog::Assignment StatusLog::AllocateId() {
  while (true) {
    const Range range = range_.load();
    const TransactionId id = transactions_.TryAllocateId(range.end_index * kIdsPerPage);
    if (id != 0) return {id, range.status_page};
    ReserveRange(range);
  }
}

void StatusLog::ReserveRange(Range exhausted_range) {
  pool_.AdmitWriteIfLogIsFull();
  const std::lock_guard lock(directory_mutex_);
  if (range_.load().end_index != exhausted_range.end_index) return;
  // The wall clock may jump, and differs between hosts, so only time that this process has measured counts.
  if (const int64_t now_ns = clock_.GetMonotonicNs(); now_ns - aging_start_ns_ >= kRetentionNs) {
    expired_limit_ = std::exchange(aging_limit_, transactions_.GetFinishedLimit());
    aging_start_ns_ = now_ns;
  }
  FreeExpiredPage();
  FreeExpiredPage();

  const uint32_t range_index = transactions_.GetNextId() / kIdsPerPage;
  const std::string key = MakeKey(range_index);
  btree::EntryEditor editor(btree::Tree(pool_, kStatusTree), key);
  while (!editor.Reserve(sizeof(page::PageId))) {
  }
  const buffer::LatchedPage page = editor.GetMiniTransaction().AllocatePage();
  editor.GetMiniTransaction().WriteValue<int64_t>(page, kCommitTimeOffset, clock_.GetWallTimeUs());
  std::string value;
  Append<page::PageId>(value, page.page_id);
  editor.Put(value);
  const Lsn lsn = editor.Commit();
  reservation_lsn_.store(lsn);
  range_.store({range_index + 1, page.page_id});
  pool_.GetVolume().RequestFlush(lsn);
}

void StatusLog::FreeExpiredPage() {
  const btree::Tree directory(pool_, kStatusTree);
  btree::Cursor cursor(directory);
  if (!cursor.SeekToFirst()) return;
  const std::string key(cursor.GetEntry().key);
  const auto page_id = Load<page::PageId>(cursor.GetEntry().value.data());
  const TransactionId end_id = (LoadBigEndian<uint32_t>(key.data()) + 1) * kIdsPerPage;
  // The last entry tells a successor where to continue.
  if (end_id > expired_limit_ || !cursor.Next() || end_id > RootPage::Read(pool_).finished_limit) return;
  CountRarePath("transaction.status_page_expired");
  btree::EntryEditor editor(directory, key);
  editor.GetMiniTransaction().FreePage(page_id);
  editor.Erase();
  editor.Commit();
}

// archive::ParseCommitTimeUs recognizes a commit by the shape of this redo.
void StatusLog::WriteCommitRecord(buffer::MiniTransaction& mini_transaction, page::PageId page_id,
                                  size_t byte_offset, uint8_t bits) {
  const buffer::LatchedPage page = mini_transaction.Latch(page_id);
  // Under the latch, so that the times are in log order. A restore takes any other order for a clock step.
  const int64_t time_us = clock_.GetWallTimeUs();
  mini_transaction.WriteValue<int64_t>(page, kCommitTimeOffset, time_us);
  mini_transaction.WriteValue<uint8_t>(page, byte_offset, page.data[byte_offset] | bits);
}

void StatusLog::AppendTimestamp() {
  if (const Range range = range_.load(); range.end_index == 0) ReserveRange(range);
  buffer::MiniTransaction mini_transaction(pool_);
  WriteCommitRecord(mini_transaction, range_.load().status_page, kBitsOffset, 0);
  mini_transaction.Commit();
}

Lsn StatusLog::Commit(const Assignment& assignment) {
  const TransactionId id = assignment.id;
  buffer::MiniTransaction mini_transaction(pool_, buffer::Admission::kAdmitted);
  WriteCommitRecord(mini_transaction, assignment.status_page, GetByteOffset(id), GetBit(id));
  // A snapshot at or past the commit LSN may be taken as soon as the record is appended. It then waits for
  // the outcome instead of reading "active".
  transactions_.SetOutcome(id, Outcome::Kind::kActive, {Outcome::Kind::kCommitting});
  const Lsn lsn = mini_transaction.Commit();
  RaiseAtomic(newest_commit_lsn_, lsn);
  transactions_.SetOutcome(id, Outcome::Kind::kCommitting, {Outcome::Kind::kCommitted, lsn});
  return lsn;
}

std::optional<page::PageId> StatusLog::FindPage(TransactionId id) const {
  std::string value;
  if (!btree::Tree(pool_, kStatusTree).Get(MakeKey(id / kIdsPerPage), value)) return std::nullopt;
  return Load<page::PageId>(value.data());
}

TransactionStatus StatusLog::GetStatus(TransactionId id) {
  if (id >= transactions_.GetNextId()) return TransactionStatus::kFuture;
  const Outcome outcome = transactions_.GetOutcome(id);
  if (outcome.IsAborted()) return TransactionStatus::kAborted;
  if (outcome.kind == Outcome::Kind::kActive || outcome.lsn > pool_.GetVolume().GetCommitPoint()) {
    return TransactionStatus::kInProgress;
  }
  if (outcome.lsn != 0) return TransactionStatus::kCommitted;
  const std::optional<page::PageId> page_id = FindPage(id);
  if (!page_id) return TransactionStatus::kExpired;
  char bits[1];
  pool_.ReadBytes(*page_id, GetByteOffset(id), bits);
  if (!FindPage(id)) return TransactionStatus::kExpired;  // The page was freed meanwhile.
  return (bits[0] & GetBit(id)) != 0 ? TransactionStatus::kCommitted : TransactionStatus::kAborted;
}

}  // namespace tusker::transaction
