// Tells invalid bytes on the disk from a read that failed or returned wrong bytes. Such a fault may pass, and
// may affect every node at once, so nothing is discarded for one read.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

namespace tusker::storage {

struct ReadAttempt {
  bool is_intact = false;
  uint64_t content_hash = 0;  // Zero if the read failed.
};

enum class RereadResult : uint8_t {
  kIntact,        // One read was valid.
  kInvalid,       // Many reads gave the same result, each while the device read known bytes correctly.
  kInconclusive,  // The device fails or misreads.
};

// `check_device` reads known bytes of the same device. Both functions run on several fibers at once. Parks.
RereadResult RereadUntilConfirmed(absl::FunctionRef<ReadAttempt()> read_target,
                                  absl::FunctionRef<bool()> check_device);

}  // namespace tusker::storage
