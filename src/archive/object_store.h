// Compressed, checksummed and optionally encrypted objects under one prefix of the archive.
#pragma once

#include "archive/backend.h"
#include "common/codec.h"
#include "common/data_keys.h"

namespace tusker::archive {

// `key` seeds the checksum, so an object is valid only under its own name.
std::string EncodeObject(std::string_view key, std::string_view contents, const DataKeys& data_keys = {});
// Fails with kFailedPrecondition if `data_keys` lacks the object's key, and otherwise with kDataLoss.
absl::StatusOr<std::string> DecodeObject(std::string_view key, std::string_view bytes,
                                         const DataKeys& data_keys = {});

// Thread-safe. Every call parks.
class ObjectStore {
 public:
  struct Verification {
    bool is_damaged = false;  // False for a missing object.
    size_t byte_count = 0;
  };

  ObjectStore(std::shared_ptr<Backend> backend, std::string prefix, DataKeys data_keys = {})
      : backend_(std::move(backend)), prefix_(std::move(prefix)), data_keys_(std::move(data_keys)) {}

  // Atomic and durable. Fails with kResourceExhausted if the archive is full.
  absl::Status WriteObject(const std::string& name, std::string_view contents) const;
  // Both fail with kDataLoss if, and only if, the object is missing or damaged.
  absl::StatusOr<std::string> ReadObject(const std::string& name) const;
  template <typename Struct>
  absl::StatusOr<Struct> ReadStruct(const std::string& name) const {
    TUSKER_ASSIGN_OR_RETURN(const std::string contents, ReadObject(name));
    if (std::optional<Struct> value = Decode<Struct>(contents)) return *std::move(value);
    return MakeDamageError(name);
  }
  // Checks the checksum, which needs no key.
  absl::StatusOr<Verification> VerifyObject(const std::string& name) const;
  // Writes the object again if it has another key than the current one. Returns the number of bytes read. An
  // object that is missing or damaged stays so.
  absl::StatusOr<size_t> ReencryptObject(const std::string& name) const;
  // No value if the object is missing or damaged.
  template <typename Struct>
  absl::StatusOr<std::optional<Struct>> FindStruct(const std::string& name) const {
    absl::StatusOr<Struct> value = ReadStruct<Struct>(name);
    if (absl::IsDataLoss(value.status())) return std::optional<Struct>();
    TUSKER_RETURN_IF_ERROR(value.status());
    return std::optional(*std::move(value));
  }
  absl::StatusOr<bool> HasObject(const std::string& name) const { return backend_->HasKey(GetKey(name)); }
  absl::StatusOr<std::vector<std::string>> ListObjects(const std::string& name_prefix = "") const {
    return backend_->ListNames(GetKey(""), name_prefix);
  }
  // Both succeed if there is nothing to remove.
  absl::Status RemoveObject(const std::string& name) const { return backend_->RemoveKey(GetKey(name)); }
  absl::Status RemoveAllObjects() const { return backend_->RemovePrefix(GetKey("")); }

  absl::Status MakeDamageError(const std::string& name) const;
  absl::Status MakeAbsenceError(const std::string& name) const;

 private:
  std::string GetKey(const std::string& name) const { return prefix_ + "/" + name; }

  const std::shared_ptr<Backend> backend_;
  const std::string prefix_;
  const DataKeys data_keys_;
};

// Only log and pages need `data_keys`. Listings and manifests do not.
ObjectStore OpenVolumeStore(std::shared_ptr<Backend> backend, uint64_t volume_id,
                            const DataKeys& data_keys = {});

}  // namespace tusker::archive
