#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <cstddef>
#include <span>
#include <string>

namespace tusker::memory {

// Marks a buffer that the running statement may move to a temporary file while it waits for memory or for a
// lock (README.md, "Swapping"). The buffer is reserved as Consumer::kOperators. No other fiber uses it, and
// no destructor reads it beyond its first 4 KiB. The mark ends with the statement, and does not survive a
// move of this object.
class SwappableBuffer
    : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // A smaller buffer is not worth a write.
  static constexpr size_t kMinBytes = size_t{16} << 10;

  SwappableBuffer() = default;
  SwappableBuffer(SwappableBuffer&& other) noexcept { other.unlink(); }
  SwappableBuffer& operator=(SwappableBuffer&& other) noexcept {
    unlink();
    other.unlink();
    return *this;
  }

  // Both do nothing outside a large statement. The second follows the reallocations of `text`.
  void Mark(std::span<char> bytes);
  void Mark(std::string& text);
  // Leaves out the bytes from `end` on. Not for a string.
  void Truncate(const char* end) { bytes_ = bytes_.first(end - bytes_.data()); }

  std::span<char> GetBytes() const {
    return text_ != nullptr ? std::span(text_->data(), text_->capacity()) : bytes_;
  }

 private:
  std::span<char> bytes_;
  std::string* text_ = nullptr;
};

}  // namespace tusker::memory
