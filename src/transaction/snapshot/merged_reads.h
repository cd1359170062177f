// The reads that a ReadSet has merged into ranges. They tell whether a change in such a range is of a key
// that was read. All transactions together keep up to 1/32 of the memory cap.
#pragma once

#include <atomic>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "memory/accountant.h"
#include "transaction/sharded_reservation.h"

namespace tusker::transaction {

class MergedReadPool;

// One transaction's records. Never parks or throws.
class MergedReadLog {
 public:
  explicit MergedReadLog(MergedReadPool& pool) : pool_(pool) {}
  MergedReadLog(const MergedReadLog&) = delete;
  MergedReadLog& operator=(const MergedReadLog&) = delete;
  ~MergedReadLog();

  // Returns where to write a record, or null if memory is short.
  char* TryAllocateRecord(size_t record_bytes);
  // Each has whole records.
  const std::vector<std::string>& GetBlocks() const { return blocks_; }

 private:
  MergedReadPool& pool_;
  std::vector<std::string> blocks_;
};

// Owns the logs, so that it can drop those of idle transactions when the cap falls. Thread-safe.
class MergedReadPool final : public memory::Reclaimer {
 public:
  MergedReadPool(memory::Accountant& accountant, ShardedReservation& memory);
  MergedReadPool(const MergedReadPool&) = delete;
  MergedReadPool& operator=(const MergedReadPool&) = delete;
  ~MergedReadPool() { accountant_.RemoveReclaimer(this); }

  // Releases what exceeds its share.
  int64_t Reclaim(int64_t bytes) override;

 private:
  friend class MergedReadLog;
  friend class MergedReads;

  int64_t GetBudgetBytes() const { return accountant_.GetOperatorBudgetBytes() / 4; }
  void Charge(int64_t bytes);

  memory::Accountant& accountant_;
  ShardedReservation& memory_;
  std::atomic<int64_t> total_bytes_{0};
  std::mutex mutex_;
  std::list<std::shared_ptr<MergedReadLog>> logs_;  // Guarded by mutex_. Null for one that has been dropped.
};

// A transaction's entry in the pool.
class MergedReads {
 public:
  explicit MergedReads(MergedReadPool& pool);
  MergedReads(const MergedReads&) = delete;
  MergedReads& operator=(const MergedReads&) = delete;
  ~MergedReads();

  // Null once it has been dropped.
  std::shared_ptr<MergedReadLog> FindLog() const;
  void DropLog();

 private:
  MergedReadPool& pool_;
  std::list<std::shared_ptr<MergedReadLog>>::iterator entry_;
};

}  // namespace tusker::transaction
