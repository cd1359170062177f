// Links: archive
//
// The input is read as an object with a valid checksum, as the contents of one, as a list of names, and as
// S3's replies, credentials and URLs.
#include <absl/strings/str_split.h>

#include "archive/s3/credentials.h"
#include "archive/s3/s3_backend.h"
#include "archive/s3/xml_reply.h"
#include "archive/volume_index.h"
#include "common/check.h"
#include "common/checksum.h"

namespace tusker::archive {
namespace {

// Every object is an empty manifest. Never parks.
class EmptyImageBackend final : public Backend {
 public:
  absl::Status CreateCatalog() override { return absl::OkStatus(); }
  absl::Status WriteBytes(const std::string&, std::string_view) override { return absl::OkStatus(); }
  absl::StatusOr<std::optional<std::string>> FindBytes(const std::string& key) override {
    return EncodeObject(key, Encode(Manifest()));
  }
  absl::StatusOr<bool> HasKey(const std::string&) override { return true; }
  absl::StatusOr<ListingPage> ListPage(const ListingRequest&) override { return ListingPage(); }
  absl::Status RemoveKey(const std::string&) override { return absl::OkStatus(); }
  absl::Status RemovePrefix(const std::string&) override { return absl::OkStatus(); }
};

void CheckRanges(const VolumeIndex& index) {
  const auto ranges =
      index.ListRestorableRanges(OpenVolumeStore(std::make_shared<EmptyImageBackend>(), 1)).value();
  TUSKER_CHECK(ranges.size() <= index.GetImages().size());
  for (size_t range_index = 0; range_index < ranges.size(); ++range_index) {
    TUSKER_CHECK(ranges[range_index].start_time_us <= ranges[range_index].end_time_us);
    TUSKER_CHECK(range_index == 0 || ranges[range_index - 1].end_time_us < ranges[range_index].start_time_us);
  }
}

}  // namespace
}  // namespace tusker::archive

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tusker;
  const std::string input(reinterpret_cast<const char*>(data), size);
  std::string object;
  Append<uint32_t>(object, ComputeChecksum(input, HashBytes("key")));
  static const DataKeys kKeySets[] = {{}, DataKeys::Parse(std::string(64, '1')).value()};
  for (const DataKeys& keys : kKeySets) {
    archive::DecodeObject("key", object + input, keys).IgnoreError();
    TUSKER_CHECK(*archive::DecodeObject("key", archive::EncodeObject("key", input, keys), keys) == input);
  }
  Decode<archive::Manifest>(input);
  archive::ParseCommitTimeUs({.body = input});

  const std::vector<std::string> names = absl::StrSplit(input, '\n');
  const archive::VolumeIndex index(names);
  archive::CheckRanges(index);
  TUSKER_CHECK(index.IncludeSuspectObjects().GetEnd() >= index.GetEnd());
  TUSKER_CHECK(index.ListLogFrom({}).size() <= names.size());

  archive::XmlReply::Parse(input);
  archive::XmlReply::Parse("<Error>" + input + "</Error>");
  archive::ParseCredentialsFile("[default]\naws_access_key_id=a\naws_secret_access_key=" + input, "default")
      .IgnoreError();
  archive::ValidateS3Location({"s3://" + input}).IgnoreError();
  archive::ValidateS3Options({.endpoint = "https://" + input}).IgnoreError();
  return 0;
}
