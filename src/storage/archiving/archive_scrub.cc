#include "storage/archiving/archive_scrub.h"

namespace tusker::storage {
namespace {

constexpr int kMaxAttemptCount = 3;
constexpr int64_t kMinIntervalNs = 15 * kSecond;
constexpr uint64_t kMaxIntervalSeconds = uint64_t{7} * 24 * 3600;
// This many bytes add a second to the interval, as each object does.
constexpr uint64_t kBytesPerIntervalSecond = 64 * kKiB;

struct ScrubbedObject {
  archive::Position start;
  std::string name;
};

std::vector<ScrubbedObject> ListScrubbedObjects(const archive::VolumeIndex& index) {
  std::vector<ScrubbedObject> objects;
  for (const std::string& name : index.GetNames()) {
    if (const auto log = archive::LogObject::ParseName(name)) {
      objects.push_back({log->start, name});
    } else if (const auto pages = archive::PagesObject::ParseName(name)) {
      objects.push_back({pages->start, name});
    } else if (const auto image = archive::ImageObject::ParseName(name)) {
      objects.push_back({image->start, name});
    }
  }
  std::ranges::stable_sort(objects, std::greater(), &ScrubbedObject::start);
  return objects;
}

// A store with checksums of its own answers with an error instead of wrong bytes. Repeated errors count as
// damage if the store answers the read of another key after each.
absl::StatusOr<archive::ObjectStore::Verification> VerifyObject(const archive::ObjectStore& store,
                                                                const std::string& name) {
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    if (auto verification = store.VerifyObject(name); verification.ok()) return verification;
    TUSKER_RETURN_IF_ERROR(store.VerifyObject(archive::DamageMarker{name}.FormatName()).status());
  }
  return archive::ObjectStore::Verification{.is_damaged = true};
}

// Returns true if the object is newly found to be damaged.
absl::StatusOr<bool> ScrubObject(NodeContext& context, const archive::ObjectStore& store,
                                 const std::string& name, bool is_marked) {
  TUSKER_ASSIGN_OR_RETURN(const archive::ObjectStore::Verification verification, VerifyObject(store, name));
  context.scrub_rate.Pace(static_cast<int64_t>(verification.byte_count));
  // An object that has expired since the listing is not damaged, and the next listing shows a lost one.
  if (verification.is_damaged == is_marked) return false;
  const std::string marker_name = archive::DamageMarker{name}.FormatName();
  TUSKER_RETURN_IF_ERROR(is_marked ? store.RemoveObject(marker_name) : store.WriteObject(marker_name, ""));
  return verification.is_damaged;
}

}  // namespace

int64_t GetScrubIntervalNs(const archive::VolumeIndex& index) {
  const uint64_t second_count = index.GetObjectCount() + index.EstimateBytes() / kBytesPerIntervalSecond;
  return kMinIntervalNs + static_cast<int64_t>(std::min(second_count, kMaxIntervalSeconds)) * kSecond;
}

absl::Status ScrubArchive(NodeContext& context, const archive::ObjectStore& store,
                          const archive::VolumeIndex& index, const bool& is_cancelled,
                          absl::FunctionRef<void(const std::string&)> on_damage) {
  for (const ScrubbedObject& object :
       context.background_workers.Call([&] { return ListScrubbedObjects(index); })) {
    if (is_cancelled || !context.fibers.Sleep(0)) break;
    TUSKER_ASSIGN_OR_RETURN(const bool is_damaged, context.background_workers.Call([&] {
      return ScrubObject(context, store, object.name, index.IsMarkedAsDamaged(object.name));
    }));
    if (is_damaged) on_damage(object.name);
  }
  return absl::OkStatus();
}

}  // namespace tusker::storage
