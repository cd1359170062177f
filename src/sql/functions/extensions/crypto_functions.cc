// The extension pgcrypto, without encryption.
#include <crypt.h>

#include <cstdlib>
#include <memory>
#include <mutex>

#include "common/error.h"
#include "common/units.h"
#include "io/blocking.h"
#include "io/fiber.h"
#include "io/random.h"
#include "io/sync.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/digest.h"
#include "sql/functions/extensions/extensions.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Text = std::string_view;

// libcrypt cannot be interrupted, so a canceled hash runs to its end. Each step of the cost doubles its time.
constexpr int kMaxBlowfishCost = 13;
// A higher cost would hold a worker for over 10 ms.
constexpr int kMaxInlineBlowfishCost = 7;
constexpr int64_t kInterruptionIntervalNs = 5 * kMillisecond;
constexpr int64_t kMaxQueuedIntervalNs = 100 * kMillisecond;

DigestAlgorithm ParseAlgorithm(Text name) {
  constexpr Text kNames[] = {"md5",    "sha1",   "sha224",
                             "sha256", "sha384", "sha512"};  // As in DigestAlgorithm.
  const Text* entry = std::ranges::find(kNames, ToLowerCase(name));
  if (entry == std::end(kNames)) ThrowNotSupported(fmt::format("the digest algorithm \"{}\"", name));
  return static_cast<DigestAlgorithm>(entry - kNames);
}

std::string ComputeNamedDigest(Text data, Text algorithm_name) {
  return ComputeDigest(ParseAlgorithm(algorithm_name), {data});
}

// RFC 2104.
std::string ComputeHmac(Text data, Text key, Text algorithm_name) {
  const DigestAlgorithm algorithm = ParseAlgorithm(algorithm_name);
  const size_t block_bytes = algorithm >= DigestAlgorithm::kSha384 ? 128 : 64;
  std::string block = key.size() > block_bytes ? ComputeDigest(algorithm, {key}) : std::string(key);
  block.resize(block_bytes);
  const auto make_pad = [&](char mask) {
    std::string pad = block;
    for (char& byte : pad) byte ^= mask;
    return pad;
  };
  return ComputeDigest(algorithm, {make_pad(0x5c), ComputeDigest(algorithm, {make_pad(0x36), data})});
}

std::string GenerateRandomBytes(int64_t count) {
  if (count < 1 || count > 1024) ThrowError(SqlState{"39000"}, "length must be from 1 to 1024");
  return io::GetSystemRandom().GenerateBytes(count);
}

std::string GenerateSalt(Text method, std::optional<int64_t> optional_cost) {
  const bool is_blowfish = EqualsIgnoringCase(method, "bf");
  if (!is_blowfish && !EqualsIgnoringCase(method, "md5"))
    ThrowNotSupported(fmt::format("gen_salt with method \"{}\"", method));
  const int64_t cost = optional_cost.value_or(0) == 0 ? 6 : *optional_cost;
  const std::string entropy = io::GetSystemRandom().GenerateBytes(16);
  char salt[CRYPT_GENSALT_OUTPUT_SIZE];
  if (crypt_gensalt_rn(is_blowfish ? "$2a$" : "$1$", is_blowfish ? cost : 0, entropy.data(),
                       static_cast<int>(entropy.size()), salt, sizeof salt) == nullptr)
    ThrowError(sqlstate::kInvalidParameterValue, "gen_salt: invalid number of rounds: {}", cost);
  return salt;
}

// Empty if libcrypt refuses the arguments.
std::string RunCrypt(const std::string& phrase, const std::string& setting) {
  const auto state = std::make_unique<crypt_data>();
  const char* hash = crypt_rn(phrase.c_str(), setting.c_str(), state.get(), sizeof *state);
  return hash != nullptr ? hash : "";
}

// Each worker has one hash running at a time, canceled ones included, as if it computed them itself.
struct HashSlot {
  std::mutex mutex;
  io::ConditionVariable freed;
  bool is_taken = false;  // Guarded by mutex.
};

TUSKER_THREAD_LOCAL_ACCESSOR std::shared_ptr<HashSlot> GetHashSlot() {
  thread_local const auto slot = std::make_shared<HashSlot>();
  return slot;
}

std::string RunCryptInterruptibly(FunctionContext& context, const std::string& phrase,
                                  const std::string& setting) {
  struct Job {
    std::string hash;
    io::Event done;
  };
  const std::shared_ptr<HashSlot> slot = GetHashSlot();
  std::unique_lock lock(slot->mutex);
  for (int64_t wait_ns = kInterruptionIntervalNs; slot->is_taken;
       wait_ns = std::min(2 * wait_ns, kMaxQueuedIntervalNs)) {
    slot->freed.WaitUntil(lock, io::GetMonotonicNs() + wait_ns);
    lock.unlock();
    context.CheckInterrupts();
    lock.lock();
  }
  slot->is_taken = true;
  lock.unlock();
  const auto job = std::make_shared<Job>();
  io::StartBlocking(
      [job, slot, phrase, setting] {
        job->hash = RunCrypt(phrase, setting);
        {
          const std::lock_guard slot_lock(slot->mutex);
          slot->is_taken = false;
        }
        slot->freed.NotifyOne();
        job->done.Set();
      },
      io::BlockingPoolKind::kRemote);
  while (!job->done.WaitUntil(io::GetMonotonicNs() + kInterruptionIntervalNs)) context.CheckInterrupts();
  return job->hash;
}

std::string HashPassword(const FunctionCall& call, Text password, Text salt) {
  const std::string setting(salt);
  const bool is_blowfish = salt.starts_with("$2a$");
  if (!is_blowfish && !salt.starts_with("$1$")) ThrowNotSupported("crypt with a method other than bf or md5");
  const int64_t cost = is_blowfish ? std::strtol(setting.c_str() + 4, nullptr, 10) : 0;
  if (cost > kMaxBlowfishCost)
    ThrowError(sqlstate::kProgramLimitExceeded, "the cost of a Blowfish hash is limited to {}",
               kMaxBlowfishCost);
  // Blowfish uses only 72 bytes, and libcrypt refuses very long passwords.
  const std::string phrase(password.substr(0, is_blowfish ? 72 : Text::npos));
  std::string hash = cost > kMaxInlineBlowfishCost ? RunCryptInterruptibly(call.context, phrase, setting)
                                                   : RunCrypt(phrase, setting);
  if (hash.empty())
    ThrowError(sqlstate::kInvalidParameterValue, "invalid salt, or a password of more than {} bytes",
               CRYPT_MAX_PASSPHRASE_SIZE - 1);
  io::Yield();
  call.context.CheckInterrupts();
  return hash;
}

constexpr Function kFunctions[] = {
    Define<ComputeNamedDigest>("digest", {kText, kText}, kBytea),
    Define<ComputeNamedDigest>("digest", {kBytea, kText}, kBytea),
    Define<ComputeHmac>("hmac", {kText, kText, kText}, kBytea),
    Define<ComputeHmac>("hmac", {kBytea, kBytea, kText}, kBytea),
    Define<HashPassword>("crypt", {kText, kText}, kText),
    Define<GenerateSalt>("gen_salt", {kText}, kText).Volatile(),
    Define<GenerateSalt>("gen_salt", {kText, kInt4}, kText).Volatile(),
    Define<GenerateRandomBytes>("gen_random_bytes", {kInt4}, kBytea).Volatile(),
    Define<GenerateRandomUuid>("gen_random_uuid", {}, kUuid).Volatile(),
};

}  // namespace

std::span<const Function> GetCryptoFunctions() { return kFunctions; }

}  // namespace tusker::sql
