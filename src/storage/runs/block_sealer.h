// Protects the blocks of one run file: its entries, index blocks and directories. Every byte of the file but
// its header and padding passes through here.
//
//   sealed block: content, tag
//
// The tag is a uint32 checksum that also covers the file's number and the block's offset. In an encrypted
// file it is that of a Cipher with the file's own subkey. The offset is the nonce, since no offset of a file
// is written twice. Thread-safe.
#pragma once

#include "storage/runs/run_resources.h"
#include "storage/runs/run_root.h"

namespace tusker::storage {

class BlockSealer {
 public:
  // The record of a new file, with the fields that the constructor and the file's header need.
  static RunFileRecord MakeFileRecord(RunResources& resources, VolumeId owner_id);

  BlockSealer(RunResources& resources, const RunFileRecord& record);

  size_t GetTagBytes() const { return is_encrypted_ ? Cipher::kTagBytes : sizeof(uint32_t); }
  // Replaces `sealed` by the block that is to be stored at `offset`.
  void SealBlock(uint64_t offset, std::string_view content, std::string& sealed) const;
  // Returns the content, which points into `sealed` or `buffer`, or nothing if the tag is wrong.
  std::optional<std::string_view> OpenBlock(uint64_t offset, std::string_view sealed,
                                            std::string& buffer) const;

 private:
  uint32_t ComputeBlockChecksum(uint64_t offset, std::string_view content) const;

  const uint64_t file_number_;
  const bool is_encrypted_;
  const std::optional<Cipher> cipher_;  // Nothing if the file is not encrypted, or its key is missing.
};

}  // namespace tusker::storage
