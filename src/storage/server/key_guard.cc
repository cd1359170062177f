#include "storage/server/key_guard.h"

#include "common/fault_injection.h"
#include "common/log.h"

namespace tusker::storage {
namespace {

// Of the five other members.
constexpr int kMajorityCount = 3;

struct KeySurvey {
  int pending_count = 0;
  int readable_count = 0;  // Of the peers whose new data this node could read.
  std::vector<uint32_t> missing_key_ids;
  io::ConditionVariable changed;
};

uint32_t GetKeyId(const NodeStatus& status) {
  for (const auto& [name, value] : status.counters) {
    if (name == kDataKeyCounterName) return static_cast<uint32_t>(value);
  }
  return 0;
}

}  // namespace

absl::Status KeyGuard::CheckKey(const std::vector<Member>& members) {
  if (has_passed_) return absl::OkStatus();
  const std::lock_guard lock(mutex_);
  has_passed_ = has_passed_ || std::ranges::any_of(volumes_.GetVolumeCopies(), [](const auto& entry) {
                  return entry.second->GetStored().GetLog().GetEndLsn() > 0;
                });
  if (has_passed_) return absl::OkStatus();
  if (context_.fibers.GetNowNs() < refusal_deadline_ns_) return refusal_;
  absl::Status status = CompareWithPeers(members);
  if (status.ok()) return status;
  CountRarePath("data_refused_without_key");
  if (std::exchange(refusal_, status) != status) LogError("{}", std::string(status.message()));
  refusal_deadline_ns_ =
      std::max(refusal_deadline_ns_, context_.fibers.GetNowNs() + context_.options.retry_delay_ns);
  return status;
}

absl::Status KeyGuard::CompareWithPeers(const std::vector<Member>& members) {
  const auto survey = std::make_shared<KeySurvey>();
  const auto count_reply = [survey, keys = context_.options.data_keys](std::optional<NodeStatus> reply) {
    if (reply.has_value() && keys.CheckKeyId("", GetKeyId(*reply)).ok()) {
      ++survey->readable_count;
    } else if (reply.has_value()) {
      survey->missing_key_ids.push_back(GetKeyId(*reply));
    }
    --survey->pending_count;
    survey->changed.NotifyAll();
  };
  for (const Member& member : members) {
    if (member.name == context_.options.name) continue;
    ++survey->pending_count;
    // No volume has this id, so the reply lists none.
    context_.peers.StartCall(member.address, NodeStatusRequest{.volume_ids = {0}}, count_reply);
  }
  while (survey->pending_count > 0 && survey->readable_count < kMajorityCount &&
         std::ssize(survey->missing_key_ids) < kMajorityCount)
    survey->changed.Wait();
  const int64_t reply_count = survey->readable_count + std::ssize(survey->missing_key_ids);
  if (reply_count < kMajorityCount) {
    return absl::UnavailableError(
        fmt::format("node {} takes no data until {} peers have named their data keys", context_.options.name,
                    kMajorityCount));
  }
  has_passed_ = std::ssize(survey->missing_key_ids) <= survey->readable_count;
  if (has_passed_) return absl::OkStatus();
  // Only a restart with another key file ends this refusal, so the peers are rarely asked again.
  refusal_deadline_ns_ = context_.fibers.GetNowNs() + context_.options.peer_timeout_ns;
  return absl::UnavailableError(fmt::format(
      "node {} takes no data: its peers encrypt with key {}, but its --data-key-file lacks that key",
      context_.options.name, survey->missing_key_ids.front()));
}

}  // namespace tusker::storage
