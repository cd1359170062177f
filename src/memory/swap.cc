#include "memory/swap.h"

#include <algorithm>

#include "io/fiber_local.h"
#include "memory/account.h"
#include "memory/mapped_region.h"

namespace tusker::memory {
namespace {

std::span<char> GetSwappedPages(const SwappableBuffer& buffer) {
  const std::span<char> bytes = buffer.GetBytes();
  return GetWholePages(bytes.subspan(std::min(kSystemPageBytes, bytes.size())));
}

}  // namespace

void SwappableBuffer::Mark(std::span<char> bytes) {
  bytes_ = bytes;
  text_ = nullptr;
  if (bytes.size() >= kMinBytes) AccountScope::AddSwappableBuffer(*this);
}

void SwappableBuffer::Mark(std::string& text) {
  text_ = &text;
  if (text.capacity() >= kMinBytes) AccountScope::AddSwappableBuffer(*this);
}

SwapImage::SwapImage(const SwappableBufferList& buffers) {
  for (const SwappableBuffer& buffer : buffers) ranges_.push_back(GetSwappedPages(buffer));
}

int64_t SwapImage::CountBytes(const SwappableBufferList& buffers) {
  int64_t total_bytes = 0;
  for (const SwappableBuffer& buffer : buffers) total_bytes += std::ssize(GetSwappedPages(buffer));
  return total_bytes;
}

void SwapImage::Write(std::unique_ptr<SwapFile> file) {
  for (const std::span<char> range : ranges_) {
    for (size_t offset = 0; offset < range.size(); offset += SwapFile::kMaxRecordBytes) {
      file->Append({range.data() + offset, std::min(SwapFile::kMaxRecordBytes, range.size() - offset)});
      io::YieldAfterLongStep();
    }
  }
  file->Flush();
  file_ = std::move(file);
  for (const std::span<char> range : ranges_) ReleasePages(range);
}

void SwapImage::Read() {
  const std::unique_ptr<SwapFile> file = std::move(file_);
  for (const std::span<char> range : ranges_) {
    for (size_t offset = 0; offset < range.size(); offset += SwapFile::kMaxRecordBytes) {
      std::ranges::copy(file->ReadNext(), range.data() + offset);
      io::YieldAfterLongStep();
    }
  }
}

}  // namespace tusker::memory
