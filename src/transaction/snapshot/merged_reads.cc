#include "transaction/snapshot/merged_reads.h"

#include "transaction/engine_core.h"
#include "transaction/snapshot/read_set.h"

namespace tusker::transaction {
namespace {

constexpr int64_t kCapDivisor = 32;
constexpr int64_t kBlockBytes = ReadSet::kMaxBytes;  // Any record fits.

}  // namespace

char* MergedReads::AllocateRecord(size_t record_bytes) {
  if (!is_complete_) return nullptr;
  if (blocks_.empty() || blocks_.back().size() + record_bytes > kBlockBytes) {
    const int64_t budget_bytes = core_.accountant.GetCapBytes() / kCapDivisor;
    if (core_.merged_read_bytes + kBlockBytes > budget_bytes ||
        core_.accountant.GetHeadroomBytes() < budget_bytes) {
      Release();
      is_complete_ = false;
      return nullptr;
    }
    charged_bytes_ += kBlockBytes;
    core_.merged_read_bytes += kBlockBytes;
    core_.transaction_memory.Add(kBlockBytes);
    blocks_.emplace_back().reserve(kBlockBytes);
  }
  std::string& block = blocks_.back();
  block.resize(block.size() + record_bytes);
  return block.data() + block.size() - record_bytes;
}

void MergedReads::Release() {
  blocks_ = std::vector<std::string>();
  core_.merged_read_bytes -= charged_bytes_;
  core_.transaction_memory.Add(-std::exchange(charged_bytes_, 0));
}

}  // namespace tusker::transaction
