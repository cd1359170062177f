// A volume on six storage nodes, of which any four commit.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <vector>

#include "io/environment.h"
#include "io/sync.h"
#include "memory/accountant.h"
#include "volume/options.h"
#include "volume/replica/log_publisher.h"
#include "volume/volume.h"

namespace tusker::volume {

class QuorumVolume : public Volume {
 public:
  // Fences earlier writers and recovers the end of the log. Call it on a fiber of `environment.loop`, which
  // then does all of the volume's I/O. Retries until the deadline (kDeadlineExceeded, with what it waited
  // for), and fails with kAborted if a higher generation exists. The loop and the accountant must outlive the
  // result.
  static absl::StatusOr<std::unique_ptr<QuorumVolume>> Open(const io::Environment& environment,
                                                            memory::Accountant& accountant,
                                                            QuorumVolumeOptions options,
                                                            int64_t deadline_ns = io::kNoDeadline);

  // Fails the reads in flight and ends the volume's fibers. Call it on a fiber of the loop before
  // destruction, unless the loop has stopped for good.
  virtual void Close() = 0;

  // Thread-safe. Starts moving the volume to `members`; see storage::ChangeMembersRequest.
  virtual void ChangeMembers(std::vector<storage::Member> members) = 0;
  // Thread-safe. The storage nodes give it to a controller that looks for this writer while its agent is
  // down.
  virtual void PublishAddress(std::string address) = 0;

  // These two are for the loop. The first starts to stream the committed log to each ReplicaVolume that
  // connects to the returned address, and passes their other messages to `on_message`. A later call only
  // returns that address.
  virtual absl::StatusOr<std::string> ListenForReplicas(const std::string& address,
                                                        LogPublisher::MessageHandler on_message) = 0;
  virtual LogPosition GetLogPosition() const = 0;
};

// For a volume of which fewer than four members survive. Fences the survivors, which must be sufficient,
// adopts their highest log with its tail, and makes `options.members` the membership without a quorum of the
// old one. Returns once four of the new members hold the log; the next writer rebuilds the rest.
// `options.generation` must be new. The old writer and the lost members must be known to be dead: if they are
// only cut off, that writer can go on answering reads. Call it on a fiber of `environment.loop`.
absl::Status RebuildVolume(const io::Environment& environment, QuorumVolumeOptions options,
                           int64_t deadline_ns);

}  // namespace tusker::volume
