// Writes one run file sequentially.
#pragma once

#include "storage/runs/run_file.h"

namespace tusker::storage {

// An entry before it has a position in a file.
struct EncodedPage {
  page::PageId page_id = 0;
  RunEntryKind kind = RunEntryKind::kUnknown;
  Lsn lsn = 0;
  std::string pieces;
};

EncodedPage EncodeImage(page::PageId page_id, const Block& image, Compression compression);

// Every call parks, as does the destructor, which removes a file that was not finished.
class RunWriter {
 public:
  // Follows each write. May park, to pace the writer.
  using PaceFunction = std::function<void(int64_t byte_count, int64_t duration_ns)>;

  RunWriter(const RunVolume& volume, PaceFunction pace);
  RunWriter(const RunWriter&) = delete;
  RunWriter& operator=(const RunWriter&) = delete;
  ~RunWriter();

  // Page ids must ascend.
  absl::Status AddPage(const EncodedPage& page);
  // Syncs the file, but not its name. Returns null if no page was added.
  absl::StatusOr<RunFilePointer> FinishFile(uint64_t sequence, Compression compression);

  // The partitions that got an image or a blank page, ascending.
  const std::vector<uint32_t>& GetImagePartitions() const { return image_partitions_; }

 private:
  uint64_t GetOffset() const { return written_bytes_ + buffered_bytes_; }
  absl::Status AppendBytes(std::string_view bytes);
  absl::Status AppendBlock(std::string_view content);
  absl::Status AppendHeader();
  absl::Status AppendIndexBlock();
  absl::Status WriteBuffer();
  void RecordUsage(const RunEntry& entry);

  const RunVolume volume_;
  StoreResources& resources_;
  const PaceFunction pace_;
  RunFileRecord record_;
  const BlockSealer sealer_;
  std::string sealed_block_;
  const uint64_t cache_namespace_id_;
  std::unique_ptr<io::File> file_;  // Set from the first write until the file is finished.
  const io::AlignedBuffer buffer_;
  MemoryCharge buffer_charge_{resources_.cache.GetReservedBytes()};
  size_t buffered_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  IndexBlockBuilder index_;
  IndexBlockRecord index_record_;
  RunDirectory directory_;
  std::vector<uint32_t> image_partitions_;
};

}  // namespace tusker::storage
