// A file that only takes space. Freeing pages takes some, for the page map and the journal, so a node whose
// disk is full gives this up for that purpose. Log thread only, except for IsLent and CheckWrite.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <string>
#include <utility>

#include "io/disk.h"
#include "storage/options.h"
#include "storage/scheduling/disk_budget.h"
#include "storage/scheduling/semaphore.h"
#include "storage_protocol/types.h"

namespace tusker::storage {

// Every call parks, except for IsAllocated, IsLent, IsDepleted and AssignLoan.
class DiskReserve {
 public:
  DiskReserve(io::Disk& disk, const DiskBudget& budget, const StorageNodeOptions& options)
      : disk_(disk), budget_(budget), options_(options) {}

  // True if the disk has this multiple of the reserve's size free.
  bool HasFreeSpace(int64_t multiple) const {
    return std::cmp_greater_equal(budget_.GetAvailableBytes(), multiple * options_.reserve_bytes);
  }

  // Does nothing while the disk has little room.
  void Allocate() {
    const std::lock_guard lock(mutex_);
    if (!is_allocated_ && !IsLent() && HasFreeSpace(2)) AllocateFile(options_.reserve_bytes);
  }

  void Release() {
    const std::lock_guard lock(mutex_);
    disk_.Remove(GetPath()).IgnoreError();
    is_allocated_ = is_depleted_ = false;
  }

  // Releases the reserve for the journal's queued records. Until EndLoan, only the volume of AssignLoan may
  // write pages. Returns false if it is lent already.
  bool TryLend() {
    if (IsLent()) return false;
    borrower_id_ = kUnassignedBorrowerId;
    const std::lock_guard lock(mutex_);
    is_allocated_ = false;
    // The empty file tells a start that the loan was interrupted.
    if (const auto file = disk_.Open(GetPath(), {}); file.ok()) {
      lent_bytes_ = (*file)->GetSize().value_or(0);
      (*file)->Truncate(0).IgnoreError();
    }
    return true;
  }
  void AssignLoan(VolumeId volume_id) { borrower_id_ = volume_id; }

  // Takes back as much of the reserve as is free, before the other volumes can.
  void EndLoan() {
    const std::lock_guard lock(mutex_);
    ExtendFile(/*unused_bytes=*/0);
    lent_bytes_ = 0;
    borrower_id_ = 0;
  }

  // For a start. Takes back a loan that was interrupted, except for what the journal's first records need.
  void EndInterruptedLoan() {
    // Only the name is synced, so a power loss may have kept only the size.
    if (const uint64_t size_bytes = FindFileBytes().value_or(0); size_bytes != 0) AllocateFile(size_bytes);
    if (!is_allocated_) ExtendFile(options_.reserve_bytes / kJournalShareDivisor);
  }

  // Takes the free space that a depleted reserve lacks.
  void Replenish() {
    const std::lock_guard lock(mutex_);
    if (is_depleted_ && !IsLent()) ExtendFile(/*unused_bytes=*/0);
  }

  bool IsAllocated() const { return is_allocated_; }
  bool IsLent() const { return borrower_id_ != 0; }
  // True while the disk has no room to take all of a loan back.
  bool IsDepleted() const { return is_depleted_; }
  // For a write of pages. Fails like a full disk while the reserve is lent to another volume, or if the write
  // would leave the journal too little of the loan to publish it. Parks only for the borrower.
  absl::Status CheckWrite(VolumeId volume_id, uint64_t byte_count) const {
    const VolumeId borrower_id = borrower_id_;
    if (borrower_id == 0 || (borrower_id == volume_id &&
                             budget_.GetAvailableBytes() >= byte_count + lent_bytes_ / kJournalShareDivisor))
      return absl::OkStatus();
    return absl::ResourceExhaustedError("the free disk space is reserved for the freeing of pages");
  }

 private:
  static constexpr uint64_t kJournalShareDivisor = 8;
  static constexpr VolumeId kUnassignedBorrowerId = UINT64_MAX;

  std::optional<uint64_t> FindFileBytes() const {
    const auto file = disk_.Open(GetPath(), {.read_only = true});
    return file.ok() ? std::optional((*file)->GetSize().value_or(0)) : std::nullopt;
  }

  // Grows an existing file toward the reserve's size, and leaves `unused_bytes` of the disk free.
  void ExtendFile(uint64_t unused_bytes) {
    const uint64_t reserve_bytes = options_.reserve_bytes;
    const std::optional<uint64_t> size_bytes = FindFileBytes();
    if (!size_bytes.has_value()) {
      is_depleted_ = false;
      return;
    }
    const uint64_t free_bytes = std::min(budget_.GetAvailableBytes(), reserve_bytes + unused_bytes);
    const uint64_t byte_count =
        std::min(reserve_bytes, *size_bytes + free_bytes - std::min(free_bytes, unused_bytes));
    if (byte_count > *size_bytes) AllocateFile(byte_count);
    is_depleted_ = byte_count < reserve_bytes;
  }

  void AllocateFile(uint64_t byte_count) {
    const auto file = disk_.Open(GetPath(), {.create = true});
    is_allocated_ = file.ok() && (*file)->Allocate(0, byte_count).ok() &&
                    disk_.SyncDirectory(options_.data_directory).ok() &&
                    std::cmp_equal(byte_count, options_.reserve_bytes);
  }

  std::string GetPath() const { return options_.data_directory + "/reserve"; }

  io::Disk& disk_;
  const DiskBudget& budget_;
  const StorageNodeOptions& options_;
  Semaphore mutex_{1};  // Keeps the removal from overtaking an allocation.
  bool is_allocated_ = false;
  bool is_depleted_ = false;
  std::atomic<VolumeId> borrower_id_{0};
  std::atomic<uint64_t> lent_bytes_{0};
};

}  // namespace tusker::storage
