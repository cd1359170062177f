// Links: storage_protocol
//
// The first byte selects a message of the storage protocol, and the rest is its payload.
#include "common/check.h"
#include "storage_protocol/archiving.h"
#include "storage_protocol/frame_codec.h"
#include "storage_protocol/messages.h"
#include "storage_protocol/quorum.h"
#include "storage_protocol/seeding.h"

namespace tusker::storage {
namespace {

template <typename Message>
void Use(const Message& /*message*/) {}

void Use(const CopyState& state) {
  TUSKER_CHECK(FindCommonPrefix(state.log.history, state.log.end_lsn, state.log.history) <=
               state.log.end_lsn);
  state.log.GetLastEpoch();
  ValidateMembers(state.log.configuration.GetAllMembers()).IgnoreError();
}

template <typename Message>
void CheckRoundTrip(std::string_view payload) {
  const std::optional<Message> message = Decode<Message>(payload);
  if (!message.has_value()) return;
  Use(*message);
  const std::string encoded = Encode(*message);
  TUSKER_CHECK(Encode(Decode<Message>(encoded).value()) == encoded);
}

void CheckAppend(std::string_view payload) {
  ByteReader reader(payload);
  AppendMessage message;
  ReadEncoded(reader, message);
  IsWellFormedFrame(message.start_lsn, reader.GetRemaining());
  std::string frame;
  if (DecompressFrame(payload, frame)) TUSKER_CHECK(frame.size() <= kMaxDecodedFrameBytes);
  frame.clear();
  if (const std::string compressed = CompressFrame(payload); !compressed.empty())
    TUSKER_CHECK(DecompressFrame(compressed, frame) && frame == payload);
}

template <typename... Messages>
void CheckMessage(uint8_t selector, std::string_view payload) {
  constexpr void (*kChecks[])(std::string_view) = {CheckAppend, CheckRoundTrip<Messages>...};
  kChecks[selector % std::size(kChecks)](payload);
}

}  // namespace
}  // namespace tusker::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tusker::storage;
  if (size == 0) return 0;
  CheckMessage<CreateVolumeRequest, DeleteVolumeRequest, NodeStatusRequest, NodeStatus, ChangeMembersRequest,
               ScrubRequest, PageHashesRequest, PageHashes, InspectRequest, FenceRequest, AttachRequest,
               CopyState, AcknowledgementMessage, FencedMessage, AdmitMessage, GetPageRequest, RetireMessage,
               NodeRestartedMessage, FetchLogRequest, FetchLogReply, FetchPagesRequest, SeedVolumeRequest,
               SeedProgress, AssignArchiveTasksRequest, ArchiveReport, FetchPagesReply>(
      data[0], {reinterpret_cast<const char*>(data) + 1, size - 1});
  return 0;
}
