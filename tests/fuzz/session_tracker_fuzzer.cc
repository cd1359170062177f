// Links: gateway
// Feeds arbitrary bytes to a gateway's view of a session. How the bytes are split must not change that view.
#include "common/check.h"
#include "gateway/read_request.h"
#include "gateway/session_copy.h"
#include "gateway/session_tracker.h"

using tusker::gateway::SessionTracker;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace std::string_view_literals;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  SessionTracker whole;
  whole.TrackOutput("Z\0\0\0\5I"sv);
  SessionTracker split = whole;
  const std::string reply = whole.PredictBeginReply(bytes);
  const std::string_view output = reply.empty() ? bytes : reply;
  whole.TrackInput(bytes);
  whole.TrackOutput(output);
  for (const char& byte : bytes) split.TrackInput({&byte, 1});
  for (const char& byte : output) split.TrackOutput({&byte, 1});
  TUSKER_CHECK(whole.IsIdle() == split.IsIdle());
  TUSKER_CHECK(whole.GetUnansweredInput() == split.GetUnansweredInput());
  TUSKER_CHECK(whole.GetSkippedInput() == split.GetSkippedInput());
  tusker::gateway::StatePool pool(/*max_bytes=*/0);
  tusker::gateway::SessionCopy(pool).ApplyChanges(bytes);
  // No request is routed without the session's settings.
  TUSKER_CHECK(!tusker::gateway::ParseReadRequest(bytes, tusker::gateway::SessionCopy(pool)));
  TUSKER_CHECK(pool.GetUsedBytes() == 0);
  // A predicted reply answers the whole request, and leaves the session in a transaction.
  TUSKER_CHECK(reply.empty() || (whole.IsIdle() && whole.PredictBeginReply(bytes).empty()));
  return 0;
}
