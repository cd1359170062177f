// The steps of a compute's handover, with their order, their timeouts and the way back (see pgwire/link.h).
// They need neither SQL nor threads, so the fleet simulator runs them too.
#pragma once

#include <absl/status/status.h>

#include <cstddef>

#include "volume/volume.h"

namespace tusker::compute {

// The links and sessions of a compute. Every method may park.
class HandoverParticipant {
 public:
  struct Progress {
    size_t link_count = 0;
    size_t detached_count = 0;
    bool has_attached_sessions = false;  // A gateway would lose a session if this compute ended.
  };

  // Pings the gateways that have sessions.
  virtual void StartProbes() = 0;
  virtual bool IsProbePending() = 0;
  // Replaces the saved sessions with an unfinished file, which appends to the log.
  virtual absl::Status BeginFile() = 0;
  // Holds new transactions, and waits for the open ones to end.
  virtual absl::Status PauseSessions() = 0;
  // Refuses new links, and sends kPause on the others. A gateway closes its link once it has all tokens.
  virtual void StartDetaching() = 0;
  virtual Progress GetProgress() = 0;
  virtual void CloseLinks() = 0;
  // Writes the detached sessions, and makes the file readable.
  virtual absl::Status FinishFile() = 0;
  virtual void InvalidateFile() = 0;
  // Ends the pause and accepts links, on which the gateways resume the detached sessions.
  virtual void ResumeSessions() = 0;

 protected:
  ~HandoverParticipant() = default;
};

// Parks. After it succeeds, the saved sessions are durable, and the process may end. Otherwise the compute
// serves on with every session.
absl::Status RunHandoverSteps(HandoverParticipant& participant, volume::Volume& volume);

}  // namespace tusker::compute
