#include "compute/detached_sessions.h"

#include <absl/cleanup/cleanup.h>

#include "common/crypto.h"
#include "common/log.h"
#include "compute/connection.h"
#include "io/fiber.h"
#include "io/random.h"
#include "sql/session/session_file.h"
#include "volume/volume.h"

namespace tusker::compute {
namespace {

constexpr size_t kTokenRandomBytes = 11;  // The token then needs no allocation.
constexpr int64_t kEntryBytes = 160;
constexpr int64_t kRemovalTimeoutNs = kSecond;
constexpr int64_t kSweepIntervalNs = 100 * kMillisecond;
// How long the load waits for memory at the maximum size, before and after a session has failed to load.
constexpr int64_t kFirstLoadStallNs = 2 * kSecond;
constexpr int64_t kLaterLoadStallNs = kMillisecond;

// Followed by a record with the unprocessed input, and by the records of sql::SessionWriter.
struct StoredConnection {
  pgwire::SessionId id = 0;
  std::string token;
  std::string gateway_user_name;  // Empty unless the session is on an application gateway.
  uint64_t input_bytes = 0;
  bool is_request_canceled = false;
  pgwire::GatewayProcess gateway;
  TUSKER_FIELDS(id, token, gateway_user_name, input_bytes, is_request_canceled, gateway)
};

}  // namespace

DetachedSessions::~DetachedSessions() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    stopping_.NotifyAll();
  }
  sweeper_.Join();
}

Error DetachedSessions::MakeEndedSessionError() {
  return {sqlstate::kCrashShutdown, "terminating connection because the session ended during a move"};
}

std::string DetachedSessions::Add(Connection& connection, const LinkGrant* grant,
                                  pgwire::GatewayProcess gateway) {
  std::string token =
      std::string(pgwire::kSessionTokenPrefix) + io::GetSystemRandom().GenerateBytes(kTokenRandomBytes);
  Insert({&connection, token,
          grant != nullptr ? grants_.ReserveIdBlock(connection.GetId(), grant->user_name) : nullptr,
          gateway});
  return token;
}

void DetachedSessions::ExpireSessionsOfEarlierProcesses(pgwire::GatewayProcess gateway) {
  if (gateway.gateway_id == 0) return;
  const std::lock_guard lock(mutex_);
  for (auto& [id, entry] : entries_) {
    if (entry.gateway.gateway_id == gateway.gateway_id && entry.gateway.random_id != gateway.random_id)
      entry.deadline_ns = 0;
  }
}

void DetachedSessions::Insert(Entry entry) {
  entry.deadline_ns = io::GetMonotonicNs() + kTimeoutNs;
  const pgwire::SessionId id = entry.connection->GetId();
  const std::lock_guard lock(mutex_);
  // The database has one session for each id.
  TUSKER_CHECK(entries_.emplace(id, std::move(entry)).second);
  reservation_.ForceGrow(kEntryBytes);
  if (!std::exchange(is_sweeping_, true)) sweeper_.Spawn(loop_, [this] { EndExpiredSessionsPeriodically(); });
}

Connection* DetachedSessions::Take(pgwire::SessionId id, std::string_view token) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || !AreSecretsEqual(entry->second.token, token)) return nullptr;
  reservation_.Shrink(kEntryBytes);
  return entries_.extract(entry).mapped().connection;
}

std::shared_ptr<const ReservedIdBlock> DetachedSessions::FindIdBlock(pgwire::SessionId id,
                                                                     std::string_view token) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(id);
  return entry != entries_.end() && AreSecretsEqual(entry->second.token, token) ? entry->second.id_block
                                                                                : nullptr;
}

bool DetachedSessions::RemoveLoadedFile() {
  const std::lock_guard lock(file_mutex_);
  try {
    if (!has_loaded_file_) return true;
    buffer::RemoveRecordFile(pool_, buffer::kSavedSessionsRootPage);
    // Otherwise a successor could load the sessions again, with locks that they have since released. Reads
    // must not need a write quorum, so the wait is short.
    volume::Volume& volume = pool_.GetVolume();
    volume.WaitForCommitPoint(volume.GetAppendedLsn(), io::GetMonotonicNs() + kRemovalTimeoutNs);
  } catch (const Error& error) {
    LogError("cannot remove the saved sessions: {}", error.message);
    return false;
  }
  has_loaded_file_ = false;
  return true;
}

size_t DetachedSessions::GetCount() {
  const std::lock_guard lock(mutex_);
  return entries_.size();
}

void DetachedSessions::EndExpiredSessionsPeriodically() {
  for (bool is_sweeping = true; is_sweeping;) {
    {
      std::unique_lock lock(mutex_);
      if (!is_stopping_) stopping_.WaitUntil(lock, io::GetMonotonicNs() + kSweepIntervalNs);
    }
    const std::lock_guard removal_lock(removal_mutex_);
    std::vector<Connection*> expired_connections;
    {
      const std::lock_guard lock(mutex_);
      const int64_t now_ns = is_stopping_ ? io::kNoDeadline : io::GetMonotonicNs();
      absl::erase_if(entries_, [&](const auto& pair) {
        const Entry& entry = pair.second;
        if (entry.deadline_ns > now_ns && !entry.connection->GetSession().GetTerminationError()) return false;
        expired_connections.push_back(entry.connection);
        return true;
      });
      reservation_.Shrink(kEntryBytes * std::ssize(expired_connections));
      is_sweeping = is_sweeping_ = !entries_.empty();
      if (!is_sweeping) entries_.rehash(0);
    }
    while (!expired_connections.empty() && !RemoveLoadedFile()) io::SleepFor(kSweepIntervalNs);
    for (Connection* connection : expired_connections) connection->DeleteDetached();
  }
}

size_t DetachedSessions::Save(buffer::RecordFileWriter& file) {
  const std::lock_guard removal_lock(removal_mutex_);
  sql::SessionWriter writer(file);
  size_t max_record_bytes = 0;
  // Without links, only the sweeper changes the entries.
  for (const auto& [id, entry] : entries_) {
    const sql::Session& session = entry.connection->GetSession();
    if (session.GetTerminationError()) continue;
    const std::string_view input = entry.connection->GetDetachedInput();
    file.Append(
        Encode(StoredConnection{id, entry.token, entry.id_block != nullptr ? entry.id_block->user_name : "",
                                input.size(), entry.connection->IsDetachedRequestCanceled(), entry.gateway}));
    file.Append(input);
    file.TakeMaxRecordBytes();  // The input is read into its own buffer.
    session.Save(writer);
    max_record_bytes = std::max(max_record_bytes, file.TakeMaxRecordBytes());
    io::YieldIfNeeded();
  }
  return max_record_bytes;
}

void DetachedSessions::Load(buffer::RecordFileReader& file) {
  // The database does not serve yet, so only caches can give way, and each wait prolongs the outage.
  memory::Accountant& accountant = database_.GetAccountant();
  accountant.SetMaxStallNs(kFirstLoadStallNs);
  const absl::Cleanup restore_waits = [&] { accountant.SetMaxStallNs(memory::Accountant::kUnlimited); };
  // The timeout starts once all of them can be resumed.
  std::vector<Entry> entries;
  bool has_failed = false;
  sql::SessionReader reader(file, database_.GetNotificationHub());
  while (!file.IsAtEnd()) {
    auto stored = sql::ReadRecord<StoredConnection>(file);
    auto* const connection = new Connection(database_, stored.id);
    std::optional<Error> error = connection->LoadInput(file, stored.input_bytes);
    const sql::SessionImage& image = reader.BeginSession();
    if (!error) error = connection->Load(image, reader);
    reader.FinishSession();
    if (error) {
      LogError("cannot restore the session with pid {}: {}", stored.id, error->message);
      connection->DeleteDetached();
      accountant.SetMaxStallNs(kLaterLoadStallNs);
      has_failed = true;
      continue;
    }
    if (stored.is_request_canceled) connection->CancelDetachedRequest();
    entries.push_back({connection, std::move(stored.token),
                       stored.gateway_user_name.empty()
                           ? nullptr
                           : grants_.ReserveIdBlock(stored.id, stored.gateway_user_name),
                       stored.gateway});
    io::YieldIfNeeded();
  }
  has_loaded_file_ = !entries.empty() && !has_failed;
  if (!has_loaded_file_) buffer::RemoveRecordFile(pool_, buffer::kSavedSessionsRootPage);
  for (Entry& entry : entries) Insert(std::move(entry));
}

}  // namespace tusker::compute
