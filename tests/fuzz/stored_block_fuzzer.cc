// Links: storage
//
// The input is read as the content of a delta block, as a chunk of retained log, and as the payload of one.
#include "common/check.h"
#include "storage/log/log_chunk.h"
#include "storage/pages/delta_block.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tusker::storage;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  for (tusker::page::PageId page_id = 0; page_id < 4; ++page_id) {
    Block image{};
    if (const std::optional<PageDelta> delta = FindDelta(input, page_id))
      std::ignore = ApplyDelta(image.bytes, *delta);
  }

  static const tusker::DataKeys key_sets[] = {{}, tusker::DataKeys::Parse(std::string(64, '1')).value()};
  const tusker::DataKeys& keys = key_sets[size % 2];
  std::string buffer;
  ParseLogChunk(input, 1, 0, keys, buffer);
  TUSKER_CHECK(!key_sets[1].OpenEnvelope(key_sets[1].GetCurrentId(), 0, input, buffer).has_value());
  tusker::DataKeys::Parse(input).IgnoreError();
  const tusker::io::AlignedBuffer chunk =
      EncodeLogChunk(1, 0, std::vector{SharedBytes{nullptr, input}}, keys);
  TUSKER_CHECK(ParseLogChunk({chunk.data(), chunk.size()}, 1, 0, keys, buffer) == input);
  TUSKER_CHECK(!ParseLogChunk({chunk.data(), size}, 1, 0, keys, buffer).has_value());

  // The input as the compressed form of a frame, under valid checksums.
  const auto owner = std::make_shared<const std::string>(std::string(2 * size, 'x').append(input));
  const SharedBytes frame{owner, std::string_view(*owner).substr(0, 2 * size), size};
  const tusker::io::AlignedBuffer compressed = EncodeLogChunk(1, 0, std::vector{frame}, keys);
  const auto entries = ParseLogChunk({compressed.data(), compressed.size()}, 1, 0, keys, buffer);
  TUSKER_CHECK(!entries.has_value() || entries->size() == 2 * size);
  return 0;
}
