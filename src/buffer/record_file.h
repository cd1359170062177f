// A sequence of byte strings in the volume, outside any transaction. It is written once, from start to end,
// and can be read only if it was finished. Reading and writing hold one chunk in memory.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "buffer/overflow.h"

namespace tusker::buffer {

// One fiber at a time uses the file of a root page. Every function here may park and throw. Hold no latch.

// Makes the file unreadable. Waits for no log space, and frees no page.
void InvalidateRecordFile(BufferPool& pool, page::PageId root_page);
// Also frees its pages. Changes nothing if there is no file.
void RemoveRecordFile(BufferPool& pool, page::PageId root_page);

class RecordFileWriter {
 public:
  // Replaces the file. That always appends to the log.
  RecordFileWriter(BufferPool& pool, page::PageId root_page);

  void Append(std::string_view record);
  // Only a reader with the same `owner_id`, which is not zero, sees the records.
  void Finish(uint64_t owner_id);
  // The size of the longest record since the previous call.
  size_t TakeMaxRecordBytes() { return std::exchange(max_record_bytes_, 0); }

 private:
  void AppendBytes(std::string_view bytes);
  void WriteChunk();

  BufferPool& pool_;
  const page::PageId root_page_;
  std::string chunk_;
  size_t max_record_bytes_ = 0;
};

class RecordFileReader {
 public:
  RecordFileReader(BufferPool& pool, page::PageId root_page, uint64_t owner_id);

  bool IsAtEnd() const { return offset_ == chunk_.size() && unread_chunks_.empty(); }
  std::string Read();
  void Skip();

 private:
  uint32_t ReadLength();
  // Drops the bytes if `output` is null.
  void ReadBytes(size_t byte_count, std::string* output);

  BufferPool& pool_;
  std::vector<OverflowReference> unread_chunks_;  // The next one is last.
  std::string chunk_;
  size_t offset_ = 0;
};

}  // namespace tusker::buffer
