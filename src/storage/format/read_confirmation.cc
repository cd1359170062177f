#include "storage/format/read_confirmation.h"

#include <optional>
#include <utility>

#include "common/fault_injection.h"
#include "io/parallel.h"

namespace tusker::storage {
namespace {

// If reads go wrong at random, a confirmation is at most as likely as a valid read.
constexpr int kConfirmationCount = 23;
constexpr size_t kMaxRoundCount = 256;
// Less than kConfirmationCount, so that the end of a fault cannot supply every confirmation.
constexpr size_t kConcurrentRoundCount = 12;

}  // namespace

RereadResult RereadUntilConfirmed(absl::FunctionRef<ReadAttempt()> read_target,
                                  absl::FunctionRef<bool()> check_device) {
  bool is_intact = false;
  int confirmation_count = 0;
  std::optional<uint64_t> previous_hash;
  for (size_t round_count = 0; round_count < kMaxRoundCount; round_count += kConcurrentRoundCount) {
    io::ForEachConcurrently(kConcurrentRoundCount, kConcurrentRoundCount, [&](size_t) {
      const ReadAttempt attempt = read_target();
      is_intact = is_intact || attempt.is_intact;
      const bool is_repeated = std::exchange(previous_hash, attempt.content_hash) == attempt.content_hash;
      if (!is_intact && is_repeated && check_device()) ++confirmation_count;
    });
    if (is_intact) {
      CountRarePath("reread_was_intact");
      return RereadResult::kIntact;
    }
    if (confirmation_count >= kConfirmationCount) return RereadResult::kInvalid;
  }
  return RereadResult::kInconclusive;
}

}  // namespace tusker::storage
