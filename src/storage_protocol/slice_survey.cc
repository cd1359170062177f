#include "storage_protocol/slice_survey.h"

#include "io/parallel.h"

namespace tusker::storage {

std::optional<SliceSurvey> SurveySlices(rpc::ChannelPool& channels, const std::vector<Member>& members,
                                        VolumeId volume_id, int64_t timeout_ns) {
  const auto get_rank = [](const SliceStatus& status) {
    return std::tuple(status.writer_epoch, status.slice_map_lsn, status.reports.size(), status.commit_point);
  };
  std::optional<SliceSurvey> best;
  io::ForEachConcurrently(members.size(), members.size(), [&](size_t index) {
    absl::StatusOr<SliceStatus> status =
        channels.Call(members[index].address, SliceStatusRequest{volume_id}, timeout_ns);
    if (!status.ok() || (status->map.has_value() && !ValidateSliceMap(*status->map).ok())) return;
    if (!best.has_value() || get_rank(*status) > get_rank(best->status))
      best = {members[index], *std::move(status)};
  });
  return best;
}

}  // namespace tusker::storage
