// Links: control
// Decodes arbitrary bytes as each message of the control plane and the gateway link.
#include "common/check.h"
#include "control/controller_messages.h"
#include "control/state_file.h"
#include "pgwire/link.h"

namespace tusker {
namespace {

template <typename Message>
void CheckRoundTrip(std::string_view input) {
  const std::optional<Message> message = Decode<Message>(input);
  if (!message) return;
  const std::string encoded = Encode(*message);
  const std::optional<Message> decoded = Decode<Message>(encoded);
  TUSKER_CHECK(decoded && Encode(*decoded) == encoded);
}

template <typename... Messages>
void CheckRoundTrips(std::string_view input) {
  (CheckRoundTrip<Messages>(input), ...);
}

}  // namespace
}  // namespace tusker

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tusker;
  using namespace tusker::control;
  const std::string_view body(reinterpret_cast<const char*>(data), size);
  std::string input;
  Append<uint32_t>(input, size);
  CheckRoundTrips<ComputeReport, UnitGrant, AssignmentUpdate, ComputeDescription, RegisterNode, Heartbeat,
                  HostUpdate, RouteUpdate, ProbeVolumes, StorageSpace, pgwire::OpenSession>(
      input.append(body));
  DecodeState<ComputeConfig>(body).IgnoreError();
  ByteReader batch(body);
  while (const auto record = pgwire::ReadRecord(batch)) TUSKER_CHECK(record->payload.size() < size);
  return 0;
}
