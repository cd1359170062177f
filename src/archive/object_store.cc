#include "archive/object_store.h"

#include <fmt/core.h>
#include <lz4.h>

#include "archive/objects.h"
#include "common/check.h"
#include "common/checksum.h"

namespace tusker::archive {
namespace {

constexpr uint32_t kFormatVersion = 1;
// Its header ends with a key id, and its compressed block is in an envelope of DataKeys.
constexpr uint32_t kEncryptedFormatVersion = 2;
constexpr size_t kMaxCompressionRatio = 255;  // Of LZ4.
constexpr int kMaxReadAttemptCount = 3;

absl::Status MakeObjectError(std::string_view key, std::string_view problem) {
  return absl::DataLossError(fmt::format("archive object {} is {}", key, problem));
}

uint32_t ComputeObjectChecksum(std::string_view key, std::string_view bytes) {
  return ComputeChecksum(bytes.substr(sizeof(uint32_t)), HashBytes(key));
}

bool HasValidChecksum(std::string_view key, std::string_view bytes) {
  return bytes.size() >= sizeof(uint32_t) &&
         Load<uint32_t>(bytes.data()) == ComputeObjectChecksum(key, bytes);
}

struct ObjectHeader {
  uint32_t version = 0;
  uint32_t content_bytes = 0;
  uint32_t key_id = 0;
};

ObjectHeader ReadHeader(ByteReader& reader) {
  reader.Read<uint32_t>();  // The checksum.
  ObjectHeader header{reader.Read<uint32_t>(), reader.Read<uint32_t>()};
  if (header.version == kEncryptedFormatVersion) header.key_id = reader.Read<uint32_t>();
  return header;
}

}  // namespace

std::string EncodeObject(std::string_view key, std::string_view contents, const DataKeys& data_keys) {
  TUSKER_CHECK(contents.size() <= LZ4_MAX_INPUT_SIZE);
  const int content_bytes = static_cast<int>(contents.size());
  const int capacity = LZ4_compressBound(content_bytes);
  std::string bytes(sizeof(uint32_t), '\0');
  const uint32_t key_id = data_keys.GetCurrentId();
  Append<uint32_t>(bytes, key_id != 0 ? kEncryptedFormatVersion : kFormatVersion);
  Append<uint32_t>(bytes, content_bytes);
  if (key_id != 0) Append<uint32_t>(bytes, key_id);
  const size_t header_bytes = bytes.size();
  const size_t overhead_bytes = header_bytes + DataKeys::GetTrailerBytes(key_id);
  bytes.resize(overhead_bytes + capacity);
  char* const block = bytes.data() + header_bytes;
  const int block_bytes = LZ4_compress_default(contents.data(), block, content_bytes, capacity);
  data_keys.SealEnvelope(HashBytes(key), block, block_bytes);
  bytes.resize(overhead_bytes + block_bytes);
  Store<uint32_t>(bytes.data(), ComputeObjectChecksum(key, bytes));
  return bytes;
}

absl::StatusOr<std::string> DecodeObject(std::string_view key, std::string_view bytes,
                                         const DataKeys& data_keys) {
  ByteReader reader(bytes);
  const auto [version, content_bytes, key_id] = ReadHeader(reader);
  if (!reader.IsValid() || !HasValidChecksum(key, bytes)) return MakeObjectError(key, "damaged");
  if (version != kFormatVersion && version != kEncryptedFormatVersion)
    return MakeObjectError(key, fmt::format("of format {}, but this release reads formats {} and {}", version,
                                            kFormatVersion, kEncryptedFormatVersion));
  TUSKER_RETURN_IF_ERROR(data_keys.CheckKeyId(fmt::format("archive object {}", key), key_id));
  std::string buffer;
  const auto opened = data_keys.OpenEnvelope(key_id, HashBytes(key), reader.GetRemaining(), buffer);
  if (!reader.IsValid() || !opened.has_value()) return MakeObjectError(key, "damaged");
  const std::string_view block = *opened;
  if (block.size() > INT32_MAX ||
      content_bytes > std::min<size_t>(block.size() * kMaxCompressionRatio, LZ4_MAX_INPUT_SIZE))
    return MakeObjectError(key, "damaged");
  std::string contents(content_bytes, '\0');
  if (LZ4_decompress_safe(block.data(), contents.data(), static_cast<int>(block.size()),
                          static_cast<int>(content_bytes)) != std::ssize(contents))
    return MakeObjectError(key, "damaged");
  return contents;
}

absl::Status ObjectStore::MakeDamageError(const std::string& name) const {
  return MakeObjectError(GetKey(name), "damaged");
}

absl::Status ObjectStore::MakeAbsenceError(const std::string& name) const {
  return MakeObjectError(GetKey(name), "missing");
}

absl::Status ObjectStore::WriteObject(const std::string& name, std::string_view contents) const {
  // A manifest has only object names and sizes. Expiry depends on it, and must not depend on a key.
  const bool is_manifest = ImageObject::ParseName(name).has_value();
  return backend_->WriteBytes(GetKey(name),
                              EncodeObject(GetKey(name), contents, is_manifest ? DataKeys() : data_keys_));
}

absl::StatusOr<std::string> ObjectStore::ReadObject(const std::string& name) const {
  for (int attempt_count = 1;; ++attempt_count) {
    TUSKER_ASSIGN_OR_RETURN(const std::optional<std::string> bytes, backend_->FindBytes(GetKey(name)));
    if (!bytes.has_value()) return MakeAbsenceError(name);
    absl::StatusOr<std::string> contents = DecodeObject(GetKey(name), *bytes, data_keys_);
    if (!absl::IsDataLoss(contents.status()) || attempt_count == kMaxReadAttemptCount) return contents;
  }
}

absl::StatusOr<ObjectStore::Verification> ObjectStore::VerifyObject(const std::string& name) const {
  for (int attempt_count = 1;; ++attempt_count) {
    TUSKER_ASSIGN_OR_RETURN(const std::optional<std::string> bytes, backend_->FindBytes(GetKey(name)));
    if (!bytes.has_value()) return Verification();
    const bool is_damaged = !HasValidChecksum(GetKey(name), *bytes);
    if (!is_damaged || attempt_count == kMaxReadAttemptCount) return Verification{is_damaged, bytes->size()};
  }
}

absl::StatusOr<size_t> ObjectStore::ReencryptObject(const std::string& name) const {
  TUSKER_ASSIGN_OR_RETURN(const std::optional<std::string> bytes, backend_->FindBytes(GetKey(name)));
  if (!bytes.has_value()) return 0;
  ByteReader reader(*bytes);
  if (HasValidChecksum(GetKey(name), *bytes) && ReadHeader(reader).key_id == data_keys_.GetCurrentId())
    return bytes->size();
  const absl::StatusOr<std::string> contents = ReadObject(name);
  if (!absl::IsDataLoss(contents.status()))
    TUSKER_RETURN_IF_ERROR(contents.ok() ? WriteObject(name, *contents) : contents.status());
  return 2 * bytes->size();
}

ObjectStore OpenVolumeStore(std::shared_ptr<Backend> backend, uint64_t volume_id, const DataKeys& data_keys) {
  return {std::move(backend), fmt::format("{:016x}", volume_id), data_keys};
}

}  // namespace tusker::archive
