#include "storage/runs/block_sealer.h"

#include "common/checksum.h"

namespace tusker::storage {

RunFileRecord BlockSealer::MakeFileRecord(RunResources& resources, VolumeId owner_id) {
  const uint32_t key_id = resources.store.options.data_keys.GetCurrentId();
  return {.owner_id = owner_id,
          .number = resources.random.GenerateUint64(),
          .key_id = key_id,
          .salt = key_id != 0 ? GenerateSecretBytes(DataKeys::kSaltBytes) : ""};
}

BlockSealer::BlockSealer(RunResources& resources, const RunFileRecord& record)
    : file_number_(record.number),
      is_encrypted_(record.key_id != 0),
      cipher_(resources.store.options.data_keys.DeriveCipher(record.key_id, record.salt)) {}

uint32_t BlockSealer::ComputeBlockChecksum(uint64_t offset, std::string_view content) const {
  return ComputeChecksum(content) ^ static_cast<uint32_t>(HashInteger(file_number_ + offset));
}

void BlockSealer::SealBlock(uint64_t offset, std::string_view content, std::string& sealed) const {
  if (cipher_.has_value()) {
    sealed.resize(content.size() + Cipher::kTagBytes);
    return cipher_->Encrypt(offset, content, sealed.data());
  }
  sealed = content;
  Append<uint32_t>(sealed, ComputeBlockChecksum(offset, content));
}

std::optional<std::string_view> BlockSealer::OpenBlock(uint64_t offset, std::string_view sealed,
                                                       std::string& buffer) const {
  if (sealed.size() < GetTagBytes()) return std::nullopt;
  const std::string_view content = sealed.substr(0, sealed.size() - GetTagBytes());
  if (is_encrypted_) {
    buffer.resize(content.size());
    if (!cipher_.has_value() || !cipher_->Decrypt(offset, sealed, buffer.data())) return std::nullopt;
    return buffer;
  }
  if (Load<uint32_t>(&sealed[content.size()]) != ComputeBlockChecksum(offset, content)) return std::nullopt;
  return content;
}

}  // namespace tusker::storage
