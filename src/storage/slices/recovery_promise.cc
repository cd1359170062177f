#include "storage/slices/recovery_promise.h"

#include <bit>

#include "common/checksum.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "common/status.h"
#include "storage/slices/slice_record.h"

namespace tusker::storage {
namespace {

constexpr size_t kMinHalfBytes = 16 * kKiB;
// Of peer_timeout_ns.
constexpr int64_t kDamageTimeoutFactor = 15;

struct RecoveryRecord {
  History history;
  TUSKER_FIELDS(history)
};

bool HasHigherEpoch(const History& left, const History& right) {
  return !left.empty() && (right.empty() || left.back().epoch > right.back().epoch);
}

// The result has at least `min_bytes`.
std::string EncodeHalf(VolumeId volume_id, const History& history, size_t min_bytes) {
  std::string bytes(sizeof(uint32_t), '\0');
  AppendLengthPrefixed(bytes, Encode(RecoveryRecord{history}));
  bytes.resize(std::max(min_bytes, std::bit_ceil(bytes.size())));
  Store<uint32_t>(bytes.data(), ComputeChecksum(std::string_view(bytes).substr(sizeof(uint32_t)), volume_id));
  return bytes;
}

std::optional<RecoveryRecord> DecodeHalf(VolumeId volume_id, std::string_view bytes) {
  ByteReader reader(bytes);
  const auto checksum = reader.Read<uint32_t>();
  if (!reader.IsValid() || checksum != ComputeChecksum(reader.GetRemaining(), volume_id)) return std::nullopt;
  return Decode<RecoveryRecord>(reader.ReadLengthPrefixed());
}

}  // namespace

std::string RecoveryPromise::GetPath() const {
  return fmt::format("{}/{}.recovery", GetSlicesDirectory(context_.options.data_directory), volume_id_);
}

absl::Status RecoveryPromise::Load() {
  if (is_loaded_) return absl::OkStatus();
  const std::lock_guard lock(mutex_);
  if (is_loaded_ || ReadFile()) {
    is_loaded_ = true;
    return absl::OkStatus();
  }
  // A read fault may pass. The file counts as damaged only if it stays unreadable on a working device.
  const int64_t now_ns = context_.fibers.GetNowNs();
  if (!damage_deadline_ns_.has_value() ||
      !CanReadIdentity(context_.environment.disk, context_.options.data_directory))
    damage_deadline_ns_ = now_ns + kDamageTimeoutFactor * context_.options.peer_timeout_ns;
  if (now_ns < *damage_deadline_ns_) return absl::CancelledError(fmt::format("{} is unreadable", GetPath()));
  LogError("{} is damaged, and will be replaced", GetPath());
  is_loaded_ = true;
  return absl::OkStatus();
}

// Both halves have every promise that Save has confirmed.
bool RecoveryPromise::ReadFile() {
  const auto file = context_.environment.disk.Open(GetPath(), {.read_only = true});
  if (!file.ok()) return absl::IsNotFound(file.status());
  const size_t half_bytes = (*file)->GetSize().value_or(0) / 2;
  for (size_t index = 0; index < 2; ++index) {
    std::string bytes(half_bytes, '\0');
    bytes.resize((*file)->Read(index * half_bytes, bytes).value_or(0));
    std::optional<RecoveryRecord> record = DecodeHalf(volume_id_, bytes);
    if (!record.has_value() || (half_bytes_ != 0 && !HasHigherEpoch(record->history, history_))) continue;
    history_ = std::move(record->history);
    half_bytes_ = half_bytes;
    older_half_index_ = 1 - index;
  }
  return half_bytes_ != 0;
}

absl::Status RecoveryPromise::Allocate() {
  TUSKER_RETURN_IF_ERROR(Load());
  if (half_bytes_ != 0) return absl::OkStatus();
  const std::lock_guard lock(mutex_);
  return half_bytes_ == 0 ? WriteFile() : absl::OkStatus();
}

absl::Status RecoveryPromise::Save(const History& history) {
  TUSKER_RETURN_IF_ERROR(Load());
  const std::lock_guard lock(mutex_);
  if (HasHigherEpoch(history_, history)) return absl::CancelledError("a later recovery has begun");
  history_ = history;
  return IsMutationEnabled("forget_recovery_at_restart") ? absl::OkStatus() : WriteFile();
}

absl::Status RecoveryPromise::WriteFile() {
  if (is_removed_) return absl::CancelledError("the node has no slice of the volume");
  io::Disk& disk = context_.environment.disk;
  const std::string half = EncodeHalf(volume_id_, history_, std::max(half_bytes_, kMinHalfBytes));
  if (half.size() == half_bytes_) {
    const auto file = disk.Open(GetPath(), {});
    if (!absl::IsNotFound(file.status())) {
      TUSKER_RETURN_IF_ERROR(file.status());
      for (size_t count = 0; count < 2; ++count, older_half_index_ = 1 - older_half_index_) {
        TUSKER_RETURN_IF_ERROR((*file)->Write(older_half_index_ * half_bytes_, half));
        TUSKER_RETURN_IF_ERROR(SyncNamedFile(**file, GetPath()));
      }
      return absl::OkStatus();
    }
  }
  TUSKER_RETURN_IF_ERROR(disk.CreateDirectories(GetSlicesDirectory(context_.options.data_directory)));
  TUSKER_RETURN_IF_ERROR(io::ReplaceFile(disk, GetPath(), half + half));
  half_bytes_ = half.size();
  return absl::OkStatus();
}

// A file that stays names an epoch that later writers exceed.
void RecoveryPromise::Remove() {
  const std::lock_guard lock(mutex_);
  is_removed_ = true;
  context_.environment.disk.Remove(GetPath()).IgnoreError();
}

}  // namespace tusker::storage
