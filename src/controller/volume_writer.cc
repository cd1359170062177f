#include "controller/volume_writer.h"

#include "storage_protocol/messages.h"

namespace tusker::controller {
namespace {

constexpr int64_t kFenceTimeoutNs = 2 * kSecond;

}  // namespace

VolumeWriter FindVolumeWriter(NodeRegistry& nodes, const control::Assignment& assignment, int64_t timeout_ns,
                              int64_t ping_timeout_ns) {
  struct Progress {
    VolumeWriter writer;
    size_t pending_count = 0;
    size_t copy_count = 0;
    io::Event finished;
  };
  const auto progress = std::make_shared<Progress>();
  progress->pending_count = assignment.members.size();
  const auto record_reply = [progress](absl::StatusOr<std::string_view> reply) {
    VolumeWriter& writer = progress->writer;
    if (const auto state = reply.ok() ? Decode<storage::CopyState>(*reply) : std::nullopt;
        state && state->trust != storage::Trust::kEmpty) {
      if (std::tie(state->promised_epoch, state->writer_address) > std::tie(writer.epoch, writer.address)) {
        writer.epoch = state->promised_epoch;
        writer.address = state->writer_address;
      }
      writer.is_known = ++progress->copy_count >= storage::kReadQuorum;
    }
    if (--progress->pending_count == 0 || writer.is_known) progress->finished.Set();
  };
  const storage::InspectRequest request{assignment.database_id, ping_timeout_ns};
  for (const storage::Member& member : assignment.members)
    nodes.GetChannels()
        .GetChannel(member.address)
        ->StartCall(request.kType, Encode(request), timeout_ns + ping_timeout_ns, record_reply);
  if (progress->pending_count > 0) progress->finished.Wait();
  return progress->writer;
}

void StartFencing(NodeRegistry& nodes, const control::Assignment& assignment) {
  for (const storage::Member& member : assignment.members) {
    const storage::NodeStatus* const status = nodes.FindStorageStatus(member.name);
    if (status == nullptr) continue;
    const storage::FenceRequest request{assignment.database_id, {assignment.generation}, status->boot_id};
    nodes.GetChannels()
        .GetChannel(member.address)
        ->StartCall(request.kType, Encode(request), kFenceTimeoutNs, [](absl::StatusOr<std::string_view>) {});
  }
}

}  // namespace tusker::controller
