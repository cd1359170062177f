#include "storage/runs/block_sealer.h"

#include "common/checksum.h"

namespace tusker::storage {

RunFileRecord BlockSealer::MakeFileRecord(RunResources& resources, VolumeId owner_id) {
  return {.owner_id = owner_id, .number = resources.random.GenerateUint64()};
}

BlockSealer::BlockSealer(RunResources&, const RunFileRecord& record) : file_number_(record.number) {}

uint32_t BlockSealer::ComputeBlockChecksum(uint64_t offset, std::string_view content) const {
  return ComputeChecksum(content) ^ static_cast<uint32_t>(HashInteger(file_number_ + offset));
}

void BlockSealer::SealBlock(uint64_t offset, std::string_view content, std::string& sealed) const {
  sealed = content;
  Append<uint32_t>(sealed, ComputeBlockChecksum(offset, content));
}

std::optional<std::string_view> BlockSealer::OpenBlock(uint64_t offset, std::string_view sealed,
                                                       std::string&) const {
  if (sealed.size() < tag_bytes_) return std::nullopt;
  const std::string_view content = sealed.substr(0, sealed.size() - tag_bytes_);
  if (Load<uint32_t>(&sealed[content.size()]) != ComputeBlockChecksum(offset, content)) return std::nullopt;
  return content;
}

}  // namespace tusker::storage
