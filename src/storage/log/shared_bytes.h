#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "storage_protocol/frame_codec.h"

namespace tusker::storage {

// Immutable bytes that several owners share.
struct SharedBytes {
  std::shared_ptr<const std::string> owner;
  std::string_view view;
  size_t compressed_bytes = 0;  // The end of `owner` is the compressed form of all that precedes it.

  static SharedBytes Take(std::string bytes) {
    auto owner = std::make_shared<const std::string>(std::move(bytes));
    return {owner, *owner};
  }

  // Keeps a copy of `compressed`, which may be any bytes, for the retained log.
  static std::optional<SharedBytes> TakeCompressedFrame(std::string_view compressed) {
    std::string bytes;
    if (!DecompressFrame(compressed, bytes, compressed.size())) return std::nullopt;
    SharedBytes frame = Take(std::move(bytes.append(compressed)));
    frame.view.remove_suffix(frame.compressed_bytes = compressed.size());
    return frame;
  }

  // The compressed form of `view`. Empty if there is none, as after `view` has been shortened.
  std::string_view GetCompressedFrame() const {
    if (compressed_bytes == 0 || view.size() + compressed_bytes != owner->size()) return {};
    return std::string_view(*owner).substr(view.size());
  }
  // What the journal stores of a frame.
  std::string_view GetStoredFrame() const {
    const std::string_view compressed = GetCompressedFrame();
    return compressed.empty() ? view : compressed;
  }
};

}  // namespace tusker::storage
