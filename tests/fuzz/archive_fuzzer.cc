// Links: archive
//
// The input is read as an object with a valid checksum, as the contents of one, and as a list of names.
#include <absl/strings/str_split.h>

#include "archive/volume_index.h"
#include "common/check.h"
#include "common/checksum.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tusker;
  const std::string input(reinterpret_cast<const char*>(data), size);
  std::string object;
  Append<uint32_t>(object, ComputeChecksum(input, HashBytes("key")));
  archive::DecodeObject("key", object + input).IgnoreError();
  TUSKER_CHECK(*archive::DecodeObject("key", archive::EncodeObject("key", input)) == input);
  Decode<archive::Manifest>(input);
  archive::ParseCommitTimeUs({.body = input});

  const std::vector<std::string> names = absl::StrSplit(input, '\n');
  const archive::VolumeIndex index(names);
  TUSKER_CHECK(index.ListTimeRanges().size() <= index.GetImages().size());
  TUSKER_CHECK(index.ListLogFrom({}).size() <= names.size());
  return 0;
}
