#include "controller/etcd_members.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/log.h"
#include "common/status.h"
#include "common/units.h"
#include "io/fiber.h"

namespace tusker::controller {
namespace {

constexpr int64_t kComparisonIntervalNs = kSecond;
constexpr int64_t kFirstComparisonIntervalNs = 50 * kMillisecond;
constexpr int64_t kReadTimeoutNs = 2 * kSecond;
// For how long a comparison waits for the others once a majority has answered.
constexpr int64_t kMinorityTimeoutNs = 200 * kMillisecond;

// A reply can have megabytes, so it is not parsed for this. Its keys and values are in Base64.
std::string FindHeaderField(std::string_view body, const std::string& name) {
  const std::string prefix = fmt::format("\"{}\":\"", name);
  const size_t offset = body.find(prefix);
  if (offset == std::string_view::npos) return "";
  body.remove_prefix(offset + prefix.size());
  return std::string(body.substr(0, body.find('"')));
}

}  // namespace

EtcdMembers::EtcdMembers(const io::Environment& environment, const std::vector<std::string>& urls,
                         const io::TlsClient& tls) {
  for (const std::string& url : urls) members_.push_back({service::HttpClient(environment, url, tls)});
}

EtcdMembers::Version EtcdMembers::ParseVersion(std::string_view body) {
  Version version{FindHeaderField(body, "cluster_id")};
  if (!absl::SimpleAtoi(FindHeaderField(body, "revision"), &version.revision)) version.revision = 0;
  return version;
}

absl::StatusOr<service::HttpResponse> EtcdMembers::Send(size_t index, const service::HttpRequest& request,
                                                        int64_t timeout_ns) {
  Member& member = members_[index];
  if (members_.size() == 1) return member.client.Send(request, timeout_ns);
  const auto make_error = [&] {
    return absl::UnavailableError(
        fmt::format("member {} has other data than the other members", member.client.GetUrl()));
  };
  if (!accepted_ && !is_split_) compared_.WaitUntil(io::GetMonotonicNs() + timeout_ns);
  if (!accepted_)
    return is_split_ ? make_error() : absl::UnavailableError("no member of a cluster of several answers");
  if (member.is_excluded) return make_error();
  const Version expected = *accepted_;
  TUSKER_ASSIGN_OR_RETURN(service::HttpResponse response, member.client.Send(request, timeout_ns));
  const Version version = ParseVersion(response.body);
  if (response.status != 200 || version.revision == 0) return response;
  // Only these requests are linearizable.
  const bool is_ordered = request.target.starts_with("/v3/kv/");
  if (version.cluster_id != expected.cluster_id || (is_ordered && version.revision < expected.revision))
    return make_error();
  if (is_ordered && version.cluster_id == accepted_->cluster_id)
    accepted_->revision = std::max(accepted_->revision, version.revision);
  return response;
}

EtcdMembers::Versions EtcdMembers::ReadVersions() {
  struct Progress {
    Versions versions;
    size_t finished_count = 0;
    size_t answer_count = 0;
    io::ConditionVariable changed;
  };
  const auto progress = std::make_shared<Progress>();
  progress->versions.resize(members_.size());
  for (size_t index = 0; index < members_.size(); ++index) {
    io::EventLoop::GetCurrent()->SpawnFiber([this, progress, index] {
      const auto response =
          members_[index].client.Send({"POST", "/v3/kv/range", R"({"key":"Lw=="})"}, kReadTimeoutNs);
      members_[index].has_read_failed = !response.ok() || response->status != 200;
      if (!members_[index].has_read_failed) {
        progress->versions[index] = ParseVersion(response->body);
        ++progress->answer_count;
      }
      ++progress->finished_count;
      progress->changed.NotifyAll();
    });
  }
  int64_t deadline_ns = io::kNoDeadline;
  while (progress->finished_count < members_.size() && io::GetMonotonicNs() < deadline_ns) {
    if (2 * progress->answer_count > members_.size())
      deadline_ns = std::min(deadline_ns, io::GetMonotonicNs() + kMinorityTimeoutNs);
    progress->changed.WaitUntil(deadline_ns);
  }
  return progress->versions;
}

bool EtcdMembers::IsAlone(size_t index) {
  const auto response =
      members_[index].client.Send({"POST", "/v3/cluster/member/list", "{}"}, kReadTimeoutNs);
  if (!response.ok()) return true;  // The next comparison asks again.
  const nlohmann::json reply = nlohmann::json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  return reply.is_object() && reply.value("members", nlohmann::json::array()).size() == 1;
}

void EtcdMembers::CompareMembers() {
  const std::optional<Version> previous = accepted_;
  Versions first = ReadVersions();
  // Writes may separate the revisions of one round. But in one history, none exceeds any of the next round.
  const auto sample = std::ranges::find_if(first, &std::optional<Version>::has_value);
  const bool are_equal = std::ranges::all_of(
      first, [&](const auto& version) { return !version || version->revision == (*sample)->revision; });
  const Versions second = are_equal ? first : ReadVersions();
  const auto has_answered = [&](size_t index) { return first[index] && second[index]; };
  const auto do_agree = [&](size_t left, size_t right) {
    return has_answered(left) && has_answered(right) &&
           second[left]->cluster_id == second[right]->cluster_id &&
           first[left]->revision <= second[right]->revision &&
           first[right]->revision <= second[left]->revision;
  };
  std::vector<size_t> agreement_counts(members_.size());
  size_t answer_count = 0;
  for (size_t index = 0; index < members_.size(); ++index) {
    answer_count += has_answered(index);
    for (size_t other = 0; other < members_.size(); ++other)
      agreement_counts[index] += do_agree(index, other);
  }
  const auto best_index =
      static_cast<size_t>(std::ranges::max_element(agreement_counts) - agreement_counts.begin());
  const bool has_majority = 2 * agreement_counts[best_index] > members_.size();
  const bool is_unanimous = agreement_counts[best_index] == answer_count;
  const auto continues_history = [&](size_t index) {
    return previous && second[index]->cluster_id == previous->cluster_id &&
           second[index]->revision >= previous->revision;
  };
  // A majority decides even against the accepted history, as after a restore of every member. At the start, a
  // minority suffices if it answers for a quorum of several members.
  if (has_majority ? !continues_history(best_index)
                   : !previous && answer_count > 0 && is_unanimous && !is_split_ && !IsAlone(best_index))
    accepted_ = second[best_index];
  is_split_ = !accepted_ && (is_split_ || !is_unanimous);
  if (accepted_ || is_split_) compared_.Set();

  for (size_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    const State previous_state = member.state;
    if (!has_answered(index)) {
      // One that is only slower than the majority keeps its state.
      if (member.has_read_failed) member.state = State::kDown;
      continue;
    }
    if (has_majority) member.is_excluded = 2 * agreement_counts[index] <= members_.size();
    const bool has_diverged =
        member.is_excluded || is_split_ || (!has_majority && previous && !continues_history(index));
    member.state = has_diverged ? State::kDiverged : State::kUp;
    if (has_diverged && previous_state != State::kDiverged)
      LogError("etcd member {} has other data than the other members, and is not used",
               member.client.GetUrl());
  }
}

void EtcdMembers::ComparePeriodically() {
  while (true) {
    CompareMembers();
    io::SleepFor(accepted_ ? kComparisonIntervalNs : kFirstComparisonIntervalNs);
  }
}

}  // namespace tusker::controller
