#include "storage/slices/slice_follower.h"

#include "common/log.h"
#include "common/status.h"
#include "storage/slices/slice_log_service.h"
#include "storage_protocol/slice_frame.h"

namespace tusker::storage {
namespace {

// Of retry_delay_ns: the pause after a reply that reached the commit point, in which more log accumulates.
constexpr int64_t kBatchIntervalDivisor = 4;

}  // namespace

SliceFollower::SliceFollower(SliceContext& context, SlicedVolume volume)
    : context_(context),
      node_(context.node),
      volume_(std::make_shared<SlicedVolume>(std::move(volume))),
      promise_(std::make_shared<RecoveryPromise>(node_, volume_->volume_id)) {}

void SliceFollower::Start(const std::vector<uint32_t>& stored_indexes, std::function<void()> on_end) {
  on_end_ = std::move(on_end);
  for (const uint32_t index : stored_indexes) StartCopy(index);
  StartAssignedCopies();
  has_ended_ = copies_.empty();
  if (has_ended_) return on_end_();
  for (const Subscription subscription : {Subscription::kCurrent, Subscription::kLagging})
    node_.fibers.StartDeferred([self = shared_from_this(), subscription] { self->FollowLog(subscription); });
}

void SliceFollower::StartAssignedCopies() {
  const std::vector<SlicePlacement>& slices = volume_->GetMap().slices;
  for (uint32_t index = 0; index < slices.size() && !volume_->is_purged && !node_.fibers.IsStopping();
       ++index) {
    if (!copies_.contains(index) && slices[index].HasHolder(node_.options.name)) StartCopy(index);
  }
}

void SliceFollower::StartCopy(uint32_t slice_index) {
  const auto copy = copies_[slice_index] =
      std::make_shared<SliceCopy>(context_, volume_, promise_, slice_index);
  node_.fibers.StartDeferred([this, self = shared_from_this(), copy, slice_index] {
    copy->Run();
    copies_.erase(slice_index);
    StartAssignedCopies();  // A later map may have it again.
    has_ended_ = copies_.empty();
    if (!has_ended_) return;
    request_made_.NotifyAll();
    if (!node_.fibers.IsStopping()) promise_->Remove();
    on_end_();
  });
}

void SliceFollower::AdoptLog(LogSummary committed) {
  LogSummary& known = volume_->known_log;
  if (has_ended_ || !committed.IsNewerThan(known)) return;
  const bool has_same_map =
      committed.GetLastEpoch() == known.GetLastEpoch() && committed.slice_map_lsn == known.slice_map_lsn;
  if (!has_same_map && !committed.HasValidSliceMap()) return;
  if (has_same_map) committed.slice_map = std::move(known.slice_map);
  known = std::move(committed);
  if (has_same_map) return;
  StartAssignedCopies();
  RequestReviews();
}

void SliceFollower::StartPurge() {
  volume_->is_purged = true;
  RequestReviews();
}

void SliceFollower::RequestReviews() {
  for (const auto& [index, copy] : copies_) copy->RequestReview();
}

SliceCheckpoints SliceFollower::PrepareRecovery(const History& history) {
  SliceCheckpoints checkpoints{.node_name = node_.options.name};
  if (history.empty()) return checkpoints;
  // Without a durable promise, the opening must not rely on this node's copies.
  if (const absl::Status status = promise_->Save(history); !status.ok()) {
    LogWarning("volume {}: this node's slices do not count for the recovery: {}", volume_->volume_id,
               GetStatusMessage(status));
    if (!IsRecoverableStoreError(status)) node_.fail(status);
    return checkpoints;
  }
  if (promise_->GetHistory().back().epoch > history.back().epoch) return checkpoints;
  for (const auto& [index, copy] : copies_) {
    if (const std::optional<Lsn> lsn = copy->FindCheckpointWithin(history))
      checkpoints.positions.push_back({index, *lsn});
  }
  return checkpoints;
}

SliceNodeReport SliceFollower::MakeReport() const {
  SliceNodeReport report{.node_name = node_.options.name,
                         .slice_map_lsn = volume_->known_log.slice_map_lsn,
                         .boot_id = node_.boot_id};
  for (const auto& [index, copy] : copies_) report.copies.push_back(copy->MakeReport());
  return report;
}

std::shared_ptr<SliceCopy> SliceFollower::FindCopy(uint32_t slice_index) const {
  const auto position = copies_.find(slice_index);
  return position == copies_.end() ? nullptr : position->second;
}

FetchSliceLogRequest SliceFollower::MakeRequest(Subscription subscription) {
  const LogSummary& known = volume_->known_log;
  FetchSliceLogRequest request{.volume_id = volume_->volume_id,
                               .slice_count = static_cast<uint32_t>(volume_->GetMap().slices.size()),
                               .known_epoch = known.GetLastEpoch(),
                               .known_end_lsn = known.end_lsn,
                               .known_slice_map_lsn = known.slice_map_lsn};
  uint64_t mask = 0;
  for (const auto& [index, copy] : copies_) {
    const SlicePosition position = copy->GetPosition();
    const bool is_included = subscription == Subscription::kCurrent
                                 ? position.lsn + GetSliceLogReplyBytes(node_.options) >= known.end_lsn
                                 : position.lsn < known.end_lsn && (current_mask_ >> index & 1) == 0;
    if (!is_included || index >= request.slice_count || !copy->CanTakeLog()) continue;
    request.positions.push_back(position);
    mask |= uint64_t{1} << index;
  }
  if (subscription == Subscription::kCurrent) {
    current_mask_ = mask;
    if (request.positions.size() < copies_.size()) request_made_.NotifyAll();
  }
  return request;
}

void SliceFollower::FollowLog(Subscription subscription) {
  const int64_t retry_delay_ns = node_.options.retry_delay_ns;
  for (uint64_t turn = node_.environment.random.GenerateUint64();
       !has_ended_ && !node_.fibers.IsStopping();) {
    const FetchSliceLogRequest request = MakeRequest(subscription);
    if (subscription == Subscription::kLagging && request.positions.empty()) {
      const auto is_current = [&](const auto& entry) { return (current_mask_ >> entry.first & 1) != 0; };
      if (std::ranges::all_of(copies_, is_current)) {
        request_made_.Wait();
      } else {
        node_.fibers.Sleep(retry_delay_ns);
      }
      continue;
    }
    const std::vector<Member> members = volume_->known_log.configuration.GetAllMembers();
    auto reply = node_.slice_log_peers.Call(members[turn % members.size()].address, request);
    if (!reply.ok() || !HandleReply(request, *reply)) {
      ++turn;
      node_.fibers.Sleep(retry_delay_ns / (reply.ok() ? kBatchIntervalDivisor : 1));
    } else if (reply->frames.empty() || reply->end_lsn >= reply->committed.end_lsn) {
      node_.fibers.Sleep(retry_delay_ns / kBatchIntervalDivisor);
    }
  }
}

bool SliceFollower::HandleReply(const FetchSliceLogRequest& request, FetchSliceLogReply& reply) {
  const bool has_frames = !reply.frames.empty() &&
                          node_.background_workers.Call([&] { return VerifySliceFrames(request, reply); });
  AdoptLog(reply.committed);
  // Each copy checks its own log against the known one, so the member's must be a prefix of that too.
  const LogSummary& known = volume_->known_log;
  if (reply.committed.IsNewerThan(known) ||
      HasDiverged(reply.committed.history, reply.committed.end_lsn, known.history) ||
      FindRedoVersion(reply.committed.history) > page::kRedoVersion)
    return false;
  for (size_t index = 0; index < request.positions.size(); ++index) {
    const SlicePosition& position = request.positions[index];
    const std::shared_ptr<SliceCopy> copy = FindCopy(position.slice_index);
    if (copy == nullptr || copy->GetPosition().lsn != position.lsn) continue;
    if (has_frames) copy->ApplyFrame(position.lsn, std::move(reply.frames[index]), reply);
    if (position.lsn < reply.first_lsn) copy->HandleReleasedLog();
  }
  // A member that is catching up would keep the copies behind.
  return reply.committed.end_lsn >= request.known_end_lsn &&
         (request.positions.empty() ? reply.committed.end_lsn > request.known_end_lsn : has_frames);
}

}  // namespace tusker::storage
