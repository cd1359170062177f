#include "archive/object_store.h"

#include <fmt/core.h>
#include <lz4.h>

#include "common/check.h"
#include "common/checksum.h"

namespace tusker::archive {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kHeaderBytes = 3 * sizeof(uint32_t);
constexpr size_t kMaxCompressionRatio = 255;  // Of LZ4.
constexpr int kMaxReadAttemptCount = 3;

absl::Status MakeObjectError(std::string_view key, std::string_view problem) {
  return absl::DataLossError(fmt::format("archive object {} is {}", key, problem));
}

uint32_t ComputeObjectChecksum(std::string_view key, std::string_view bytes) {
  return ComputeChecksum(bytes.substr(sizeof(uint32_t)), HashBytes(key));
}

}  // namespace

std::string EncodeObject(std::string_view key, std::string_view contents) {
  TUSKER_CHECK(contents.size() <= LZ4_MAX_INPUT_SIZE);
  const int content_bytes = static_cast<int>(contents.size());
  const int capacity = LZ4_compressBound(content_bytes);
  std::string bytes(sizeof(uint32_t), '\0');
  Append<uint32_t>(bytes, kFormatVersion);
  Append<uint32_t>(bytes, content_bytes);
  bytes.resize(kHeaderBytes + capacity);
  bytes.resize(kHeaderBytes +
               LZ4_compress_default(contents.data(), bytes.data() + kHeaderBytes, content_bytes, capacity));
  Store<uint32_t>(bytes.data(), ComputeObjectChecksum(key, bytes));
  return bytes;
}

absl::StatusOr<std::string> DecodeObject(std::string_view key, std::string_view bytes) {
  ByteReader reader(bytes);
  const auto checksum = reader.Read<uint32_t>();
  const auto version = reader.Read<uint32_t>();
  const auto content_bytes = reader.Read<uint32_t>();
  if (!reader.IsValid() || checksum != ComputeObjectChecksum(key, bytes))
    return MakeObjectError(key, "damaged");
  if (version != kFormatVersion)
    return MakeObjectError(
        key, fmt::format("of format {}, but this release reads format {}", version, kFormatVersion));
  const std::string_view block = reader.GetRemaining();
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

absl::Status ObjectStore::WriteObject(const std::string& name, std::string_view contents) const {
  return backend_->WriteBytes(GetKey(name), EncodeObject(GetKey(name), contents));
}

absl::StatusOr<std::string> ObjectStore::ReadObject(const std::string& name) const {
  for (int attempt_count = 1;; ++attempt_count) {
    const absl::StatusOr<std::string> bytes = backend_->ReadBytes(GetKey(name));
    if (absl::IsNotFound(bytes.status())) return MakeObjectError(GetKey(name), "missing");
    absl::StatusOr<std::string> contents = bytes.ok() ? DecodeObject(GetKey(name), *bytes) : bytes.status();
    if (contents.ok() || attempt_count == kMaxReadAttemptCount) return contents;
  }
}

ObjectStore OpenVolumeStore(std::shared_ptr<Backend> backend, uint64_t volume_id) {
  return {std::move(backend), fmt::format("{:016x}", volume_id)};
}

}  // namespace tusker::archive
