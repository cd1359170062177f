#include "sql/table/spill_file.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <filesystem>

#include "common/check.h"
#include "common/encoding.h"
#include "common/error.h"

namespace tusker::sql {
namespace {

// A block is its body's length and nonce, then the body: length-prefixed keys and payloads, encrypted, and
// the tag.
constexpr size_t kNonceOffset = sizeof(uint32_t);
constexpr size_t kHeaderBytes = kNonceOffset + sizeof(uint64_t);

void ThrowIfFailed(const absl::Status& status) {
  if (status.ok()) return;
  ThrowError(absl::IsResourceExhausted(status) ? sqlstate::kDiskFull : sqlstate::kIoError,
             "could not use a temporary file: {}", std::string(status.message()));
}

[[noreturn]] void ThrowCorrupted(uint64_t offset) {
  ThrowError(sqlstate::kDataCorrupted, "temporary file is damaged at offset {}", offset);
}

void ReserveBuffer(std::string& buffer, size_t size_bytes, memory::Reservation& reservation) {
  const int64_t missing_bytes = static_cast<int64_t>(size_bytes) - reservation.GetBytes();
  if (missing_bytes > 0) reservation.Grow(missing_bytes);
  if (buffer.capacity() >= size_bytes) return;
  // std::string::reserve may double the capacity, so allocate the exact size in a new string.
  std::string larger;
  larger.reserve(size_bytes);
  larger.append(buffer);
  buffer.swap(larger);
}

// The computes of a host share a disk, and none takes more than it leaves free. So one alone gets half, n get
// 1/(n+1) each, and the agent can always store assignments.
constexpr int64_t kShareCheckBytes = 4 * kMiB;

void RequireShareOfDisk(const SpillSpace& space) {
  std::error_code error;
  const uintmax_t free_bytes = std::filesystem::space(space.directory, error).available;
  if (error || std::cmp_less_equal(space.used_bytes.load(), free_bytes)) return;
  ThrowError(sqlstate::kConfigurationLimitExceeded,
             "temporary files exceed the database's share of its host's disk ({} bytes)", free_bytes);
}

}  // namespace

int64_t GetOptionalSpillBytes(const SpillSpace& space, int64_t file_bytes) {
  constexpr int kMaxFileCount = 8192;  // Each is a file descriptor.
  if (file_bytes == 0 && space.file_count >= kMaxFileCount) return 0;
  const int64_t used_bytes = space.used_bytes;
  int64_t share_bytes = space.quota_bytes;
  std::error_code error;
  const uintmax_t free_bytes = std::filesystem::space(space.directory, error).available;
  if (!error) share_bytes = std::min(share_bytes, (used_bytes + static_cast<int64_t>(free_bytes)) / 2);
  const int64_t other_bytes = std::max<int64_t>(used_bytes - file_bytes, 0);
  return (share_bytes * 3 / 4 - other_bytes) * 2 / 3 - file_bytes;
}

int64_t GetOperatorLimitBytes(const memory::Accountant& accountant, int64_t held_bytes) {
  constexpr int64_t kSharedBudgetCount = 3;
  const int64_t budget_bytes = accountant.GetOperatorBudgetBytes();
  const int64_t other_bytes = accountant.GetUsedBytes(memory::Consumer::kOperators) - held_bytes;
  return std::max(kMinOperatorBytes, std::min(budget_bytes, kSharedBudgetCount * budget_bytes - other_bytes));
}

SpillFile::SpillFile(SpillSpace& space, memory::Accountant& accountant)
    : space_(space), accountant_(accountant), reservation_(accountant, memory::Consumer::kOperators) {}

SpillFile::~SpillFile() {
  space_.used_bytes -= static_cast<int64_t>(size_bytes_);
  if (file_ != nullptr) --space_.file_count;
}

void SpillFile::Append(std::string_view key, std::string_view payload) {
  const size_t record_bytes = key.size() + payload.size() + 2 * kMaxVarintBytes + Cipher::kTagBytes;
  if (!block_.empty() && block_.size() + record_bytes > kBlockBytes) WriteBlock();
  if (block_.empty()) {
    ReserveBuffer(block_, std::max(kBlockBytes, kHeaderBytes + record_bytes), reservation_);
    block_.resize(kHeaderBytes);
  }
  AppendLengthPrefixed(block_, key);
  AppendLengthPrefixed(block_, payload);
}

uint64_t SpillFile::Flush() {
  if (!block_.empty()) WriteBlock();
  std::string().swap(block_);
  reservation_.Shrink(reservation_.GetBytes());
  return size_bytes_;
}

void SpillFile::WriteBlock() {
  if (file_ == nullptr) {
    cipher_ = std::make_unique<Cipher>(GenerateSecretBytes(Cipher::kKeyBytes));
    auto file = space_.disk.OpenTemporary(space_.directory);
    ThrowIfFailed(file.status());
    file_ = std::move(*file);
    ++space_.file_count;
  }
  const size_t record_bytes = block_.size() - kHeaderBytes;
  const size_t body_bytes = record_bytes + Cipher::kTagBytes;
  block_.resize(kHeaderBytes + body_bytes);
  char* const body = block_.data() + kHeaderBytes;
  Store<uint32_t>(block_.data(), body_bytes);
  // Mixed with the offset, so that a block is valid only at its own.
  Store<uint64_t>(block_.data() + kNonceOffset, ++last_nonce_ ^ size_bytes_);
  cipher_->Encrypt(last_nonce_, {body, record_bytes}, body);
  // A block that is not written stays in memory, so the file has no hole if its owner outlives the error.
  absl::Cleanup restore_block = [&] {
    space_.used_bytes -= std::ssize(block_);
    TUSKER_CHECK(cipher_->Decrypt(last_nonce_, {body, body_bytes}, body));
    block_.resize(kHeaderBytes + record_bytes);
  };
  if ((space_.used_bytes += static_cast<int64_t>(block_.size())) > space_.quota_bytes) {
    ThrowError(sqlstate::kConfigurationLimitExceeded, "temporary files exceed the spill quota ({} bytes)",
               space_.quota_bytes);
  }
  if (const int64_t used_bytes = space_.used_bytes;
      used_bytes / kShareCheckBytes != (used_bytes - std::ssize(block_)) / kShareCheckBytes) {
    RequireShareOfDisk(space_);
  }
  ThrowIfFailed(file_->Write(size_bytes_, block_));
  std::move(restore_block).Cancel();
  size_bytes_ += block_.size();
  block_.clear();
}

SpillReader::SpillReader(SpillFile& file, SpillFile::Extent extent)
    : file_(file), extent_(extent), reservation_(file.accountant_, memory::Consumer::kOperators) {}

bool SpillReader::Next() {
  if (remaining_.empty()) {
    if (extent_.begin_offset == extent_.end_offset) return false;
    ReadBlock();
  }
  ByteReader reader(remaining_);
  key_ = reader.ReadLengthPrefixed();
  payload_ = reader.ReadLengthPrefixed();
  remaining_ = reader.GetRemaining();
  return true;
}

void SpillReader::ReadBlock() {
  const uint64_t extent_bytes = extent_.end_offset - extent_.begin_offset;
  const size_t first_bytes = std::min<uint64_t>(SpillFile::kBlockBytes, extent_bytes);
  ReadBytes(0, first_bytes);
  const size_t body_bytes = Load<uint32_t>(block_.data());
  const size_t block_bytes = kHeaderBytes + body_bytes;
  if (block_bytes > extent_bytes) ThrowCorrupted(extent_.begin_offset);
  if (block_bytes > first_bytes) ReadBytes(first_bytes, block_bytes - first_bytes);
  char* const body = block_.data() + kHeaderBytes;
  const uint64_t nonce = Load<uint64_t>(block_.data() + kNonceOffset) ^ extent_.begin_offset;
  if (!file_.cipher_->Decrypt(nonce, {body, body_bytes}, body)) ThrowCorrupted(extent_.begin_offset);
  remaining_ = {body, body_bytes - Cipher::kTagBytes};
  extent_.begin_offset += block_bytes;
}

void SpillReader::ReadBytes(size_t buffer_offset, size_t byte_count) {
  ReserveBuffer(block_, buffer_offset + byte_count, reservation_);
  block_.resize(buffer_offset + byte_count);
  const auto read_bytes =
      file_.file_->Read(extent_.begin_offset + buffer_offset, {block_.data() + buffer_offset, byte_count});
  file_.space_.read_count.fetch_add(1, std::memory_order_relaxed);
  ThrowIfFailed(read_bytes.status());
  if (*read_bytes != byte_count) ThrowCorrupted(extent_.begin_offset);
}

}  // namespace tusker::sql
