// Moves the buffers of a waiting statement to a temporary file, and back to the same addresses.
#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "memory/swappable_buffer.h"

namespace tusker::memory {

// A sequence of records that is written once and then read once. Every method may park, and throws Error.
class SwapFile {
 public:
  static constexpr size_t kMaxRecordBytes = size_t{28} << 10;

  virtual ~SwapFile() = default;

  virtual void Append(std::string_view record) = 0;
  // Ends the writing, and frees its memory.
  virtual void Flush() = 0;
  // Valid until the next call.
  virtual std::string_view ReadNext() = 0;
};

using SwappableBufferList =
    boost::intrusive::list<SwappableBuffer, boost::intrusive::constant_time_size<false>>;

// The whole system pages of some buffers. It leaves out the start of each, from which an error's context and
// the list of sessions quote.
class SwapImage {
 public:
  explicit SwapImage(const SwappableBufferList& buffers);

  static int64_t CountBytes(const SwappableBufferList& buffers);

  // Writes the pages to `file`, and returns them to the system. Throws like SwapFile, and then changes
  // nothing.
  void Write(std::unique_ptr<SwapFile> file);
  // Throws like SwapFile. The pages that it has not reached read as zeros.
  void Read();

 private:
  std::vector<std::span<char>> ranges_;
  std::unique_ptr<SwapFile> file_;
};

}  // namespace tusker::memory
