#include "storage_protocol/copy_comparison.h"

#include <absl/container/btree_map.h>
#include <fmt/core.h>

#include "common/status.h"
#include "common/units.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::storage {
namespace {

constexpr int64_t kCallTimeoutNs = 30 * kSecond;
constexpr int64_t kRepairDelayNs = 100 * kMillisecond;
constexpr int kMaxAttemptCount = 100;

absl::StatusOr<PageHashes> FetchPageHashes(rpc::ChannelPool& channels, const Member& member,
                                           const PageHashesRequest& request) {
  for (int attempt_count = 1;; ++attempt_count) {
    absl::StatusOr<PageHashes> reply = channels.Call(member.address, request, kCallTimeoutNs);
    if (reply.ok()) return reply;
    // The node is already fetching the damaged page, or its whole copy, from a peer.
    if (!absl::IsDataLoss(reply.status()) || attempt_count == kMaxAttemptCount) {
      return absl::FailedPreconditionError(
          fmt::format("{}: {}", member.name, GetStatusMessage(reply.status())));
    }
    io::SleepFor(kRepairDelayNs);
  }
}

// Adds to `comparison`. Ends early, with the slice map, if a member refers to the slices.
absl::StatusOr<std::optional<SliceMap>> CompareAllPages(rpc::ChannelPool& channels,
                                                        const std::vector<Member>& members,
                                                        PageHashesRequest request,
                                                        CopyComparison& comparison) {
  std::vector<PageHashes> replies(members.size());
  for (uint64_t page_id = 0; page_id < kPageIdLimit;) {
    request.first_page_id = page_id;
    absl::Status status;
    io::ForEachConcurrently(members.size(), members.size(), [&](size_t index) {
      auto reply = FetchPageHashes(channels, members[index], request);
      status.Update(reply.status());
      if (reply.ok()) replies[index] = *std::move(reply);
    });
    TUSKER_RETURN_IF_ERROR(status);
    for (const PageHashes& reply : replies) {
      if (reply.slice_map.has_value()) return reply.slice_map;
    }
    page_id = std::max(page_id + 1, ComparePageHashes(members, replies, comparison));
  }
  for (const PageHashes& reply : replies) comparison.repaired_page_count += reply.repaired_page_count;
  return std::nullopt;
}

}  // namespace

uint64_t ComparePageHashes(const std::vector<Member>& members, const std::vector<PageHashes>& replies,
                           CopyComparison& comparison) {
  uint64_t end_page_id = kPageIdLimit;
  for (const PageHashes& reply : replies) end_page_id = std::min(end_page_id, reply.next_page_id);
  // A copy that does not list a page has it at LSN 0.
  absl::btree_map<uint32_t, std::vector<PageHash>> pages;
  for (size_t index = 0; index < replies.size(); ++index) {
    for (const PageHash& page : replies[index].pages) {
      if (page.page_id < end_page_id)
        pages.try_emplace(page.page_id, replies.size()).first->second[index] = page;
    }
  }

  const auto find_difference = [&](uint32_t page_id, const std::vector<PageHash>& copies) -> std::string {
    for (size_t left = 0; left < copies.size(); ++left) {
      for (size_t right = 0; right < copies.size(); ++right) {
        const bool is_missing_change =
            copies[left].lsn < copies[right].lsn && copies[right].lsn <= replies[left].lsn;
        if (is_missing_change ||
            (copies[left].lsn == copies[right].lsn && copies[left].hash != copies[right].hash)) {
          return fmt::format("page {} has LSN {} and hash {:016x} on {}, but LSN {} and hash {:016x} on {}",
                             page_id, copies[left].lsn, copies[left].hash, members[left].name,
                             copies[right].lsn, copies[right].hash, members[right].name);
        }
      }
    }
    return {};
  };
  for (const auto& [page_id, copies] : pages) {
    ++comparison.page_count;
    std::string difference = find_difference(page_id, copies);
    if (!difference.empty() && comparison.differing_page_count++ == 0)
      comparison.first_difference = std::move(difference);
  }
  return end_page_id;
}

absl::StatusOr<CopyComparison> CompareCopies(rpc::ChannelPool& channels, const std::vector<Member>& members,
                                             VolumeId volume_id) {
  CopyComparison comparison;
  TUSKER_ASSIGN_OR_RETURN(const std::optional<SliceMap> map,
                          CompareAllPages(channels, members, {volume_id}, comparison));
  if (!map.has_value()) return comparison;
  TUSKER_RETURN_IF_ERROR(ValidateSliceMap(*map));
  comparison.page_count = 0;
  absl::Status status;
  io::ForEachConcurrently(map->slices.size(), map->nodes.size(), [&](uint32_t index) {
    std::vector<Member> slice_members = map->ListHolders(index);
    slice_members.resize(kMemberCount);
    if (status.ok())
      status.Update(CompareAllPages(channels, slice_members, {volume_id, 0, index}, comparison).status());
  });
  TUSKER_RETURN_IF_ERROR(status);
  return comparison;
}

}  // namespace tusker::storage
