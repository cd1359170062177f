#include "transaction/snapshot/merged_reads.h"

#include <algorithm>

#include "transaction/snapshot/read_set.h"

namespace tusker::transaction {
namespace {

constexpr int64_t kBlockBytes = ReadSet::kMaxBytes;  // Any record fits.

}  // namespace

MergedReadLog::~MergedReadLog() { pool_.Charge(-std::ssize(blocks_) * kBlockBytes); }

char* MergedReadLog::TryAllocateRecord(size_t record_bytes) {
  if (blocks_.empty() || blocks_.back().size() + record_bytes > kBlockBytes) {
    const int64_t budget_bytes = pool_.GetBudgetBytes();
    if (pool_.total_bytes_ + kBlockBytes > budget_bytes ||
        pool_.accountant_.GetHeadroomBytes() < budget_bytes)
      return nullptr;
    pool_.Charge(kBlockBytes);
    blocks_.emplace_back().reserve(kBlockBytes);
  }
  std::string& block = blocks_.back();
  block.resize(block.size() + record_bytes);
  return block.data() + block.size() - record_bytes;
}

MergedReadPool::MergedReadPool(memory::Accountant& accountant, ShardedReservation& memory)
    : accountant_(accountant), memory_(memory) {
  accountant_.AddReclaimer(this, memory::Accountant::kShareReclaimOrder);
}

int64_t MergedReadPool::Reclaim(int64_t /*bytes*/) {
  const int64_t initial_bytes = total_bytes_;
  const std::lock_guard lock(mutex_);
  for (auto log = logs_.begin(); log != logs_.end() && total_bytes_ > GetBudgetBytes(); ++log) log->reset();
  return std::max<int64_t>(initial_bytes - total_bytes_, 0);
}

void MergedReadPool::Charge(int64_t bytes) {
  total_bytes_ += bytes;
  memory_.Add(bytes);
}

MergedReads::MergedReads(MergedReadPool& pool) : pool_(pool) {
  const std::lock_guard lock(pool_.mutex_);
  entry_ = pool_.logs_.insert(pool_.logs_.end(), std::make_shared<MergedReadLog>(pool_));
}

MergedReads::~MergedReads() {
  const std::shared_ptr<MergedReadLog> log = FindLog();  // Freed after the lock is released.
  const std::lock_guard lock(pool_.mutex_);
  pool_.logs_.erase(entry_);
}

std::shared_ptr<MergedReadLog> MergedReads::FindLog() const {
  const std::lock_guard lock(pool_.mutex_);
  return *entry_;
}

void MergedReads::DropLog() {
  const std::lock_guard lock(pool_.mutex_);
  entry_->reset();
}

}  // namespace tusker::transaction
