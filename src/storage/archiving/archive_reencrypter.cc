#include "storage/archiving/archive_reencrypter.h"

#include "common/checksum.h"

namespace tusker::storage {
namespace {

constexpr int64_t kRetryDelayNs = 5 * kSecond;

}  // namespace

void ArchiveReencrypter::Advance() {
  // A node with another key may have had the volume meanwhile. If so, it has removed this node's marker.
  if (!IsAssigned()) is_complete_ = false;
  task_time_ns_ = resources_.context.fibers.GetNowNs();
  if (is_complete_ || task_time_ns_ < next_attempt_ns_) return;
  next_attempt_ns_ = INT64_MAX;
  resources_.check_tasks.Start([this, self = shared_from_this()] {
    status_ = RewriteObjects();
    is_complete_ = status_.ok();
    next_attempt_ns_ = is_complete_ ? 0 : resources_.context.fibers.GetNowNs() + kRetryDelayNs;
  });
}

absl::Status ArchiveReencrypter::RewriteObjects() {
  NodeContext& context = resources_.context;
  archive::KeyMarker marker{context.options.data_keys.GetCurrentId()};
  std::vector<std::string> data_names;
  std::vector<std::string> marker_names;
  TUSKER_RETURN_IF_ERROR(context.background_workers.Call([&]() -> absl::Status {
    TUSKER_ASSIGN_OR_RETURN(const archive::VolumeIndex index, archive::VolumeIndex::Load(store_));
    for (const std::string& name : index.GetNames()) {
      if (archive::KeyMarker::ParseName(name)) marker_names.push_back(name);
      if (!archive::LogObject::ParseName(name) && !archive::PagesObject::ParseName(name)) continue;
      data_names.push_back(name);
      marker.names_hash = HashInteger(marker.names_hash + HashBytes(name));
    }
    return absl::OkStatus();
  }));
  if (data_names.empty() || marker_names == std::vector{marker.FormatName()}) return absl::OkStatus();
  for (const std::string& name : marker_names)
    TUSKER_RETURN_IF_ERROR(context.background_workers.Call([&] { return store_.RemoveObject(name); }));
  for (const std::string& name : data_names) {
    if (!IsAssigned() || !context.fibers.Sleep(0))
      return absl::CancelledError("the replacement of its key was interrupted");
    TUSKER_RETURN_IF_ERROR(context.background_workers.Call([&]() -> absl::Status {
      TUSKER_ASSIGN_OR_RETURN(const size_t byte_count, store_.ReencryptObject(name));
      context.scrub_rate.Pace(static_cast<int64_t>(byte_count));
      return absl::OkStatus();
    }));
  }
  return context.background_workers.Call([&] { return store_.WriteObject(marker.FormatName(), ""); });
}

}  // namespace tusker::storage
