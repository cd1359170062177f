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
constexpr int64_t kEntryBytes = 224;      // With that of an awaited session in sql::Database.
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

std::string GenerateToken() {
  return std::string(pgwire::kSessionTokenPrefix) + io::GetSystemRandom().GenerateBytes(kTokenRandomBytes);
}

bool IsTerminated(Connection* connection) {
  return connection != nullptr && connection->GetSession().GetTerminationError();
}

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
  std::string token = GenerateToken();
  const pgwire::SessionId id = connection.GetId();
  Insert({{id,
           {&connection, token, grant != nullptr ? grants_.ReserveIdBlock(id, grant->user_name) : nullptr,
            gateway, connection.GetSession().GetStartTimeUs()}}});
  return token;
}

std::string DetachedSessions::AddCopied(std::span<Connection* const> connections,
                                        pgwire::GatewayProcess gateway) {
  std::string token = GenerateToken();
  NewEntries entries;
  entries.reserve(connections.size());
  for (Connection* const connection : connections) {
    entries.emplace_back(connection->GetId(),
                         Entry{connection, token, nullptr, gateway, connection->GetSession().GetStartTimeUs(),
                               /*is_copied=*/true});
  }
  Insert(std::move(entries));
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

void DetachedSessions::Insert(NewEntries entries) {
  if (entries.empty()) return;
  const int64_t deadline_ns = io::GetMonotonicNs() + kTimeoutNs;
  const std::lock_guard lock(mutex_);
  const auto earlier_count = std::ssize(entries_);
  entries_.reserve(entries_.size() + entries.size());
  for (auto& [id, entry] : entries) {
    // The database has one session for each id. A new session may have that of an awaited one whose client
    // has left.
    Entry& stored = entries_[id];
    TUSKER_CHECK(stored.connection == nullptr);
    stored = std::move(entry);
    stored.deadline_ns = deadline_ns;
  }
  reservation_.ForceGrow(kEntryBytes * (std::ssize(entries_) - earlier_count));
  if (!std::exchange(is_sweeping_, true)) sweeper_.Spawn(loop_, [this] { EndExpiredSessionsPeriodically(); });
}

DetachedSessions::Entry* DetachedSessions::FindEntry(pgwire::SessionId id, std::string_view token) {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && AreSecretsEqual(entry->second.token, token) ? &entry->second : nullptr;
}

Connection* DetachedSessions::Take(pgwire::SessionId id, std::string_view token) {
  const std::lock_guard lock(mutex_);
  if (const Entry* entry = FindEntry(id, token); entry == nullptr || entry->connection == nullptr)
    return nullptr;
  reservation_.Shrink(kEntryBytes);
  return entries_.extract(id).mapped().connection;
}

bool DetachedSessions::IsAwaited(pgwire::SessionId id, std::string_view token) {
  const std::lock_guard lock(mutex_);
  const Entry* const entry = FindEntry(id, token);
  return entry != nullptr && entry->connection == nullptr;
}

void DetachedSessions::RemoveAwaited(pgwire::SessionId id, std::string_view token) {
  std::unique_lock lock(mutex_);
  if (const Entry* entry = FindEntry(id, token); entry == nullptr || entry->connection != nullptr) return;
  reservation_.Shrink(kEntryBytes);
  entries_.erase(id);
  lock.unlock();
  database_.RemoveAwaitedSession(id);
}

std::vector<int64_t> DetachedSessions::ListStartTimesUs(bool is_only_awaited) {
  std::vector<int64_t> times_us;
  const std::lock_guard lock(mutex_);
  times_us.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) {
    if (!is_only_awaited || entry.connection == nullptr) times_us.push_back(entry.start_time_us);
  }
  return times_us;
}

std::shared_ptr<const ReservedIdBlock> DetachedSessions::FindIdBlock(pgwire::SessionId id,
                                                                     std::string_view token) {
  const std::lock_guard lock(mutex_);
  const Entry* const entry = FindEntry(id, token);
  return entry != nullptr ? entry->id_block : nullptr;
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
    std::vector<std::pair<pgwire::SessionId, Connection*>> expired_connections;  // Null if awaited.
    {
      const std::lock_guard lock(mutex_);
      const int64_t now_ns = is_stopping_ ? io::kNoDeadline : io::GetMonotonicNs();
      absl::erase_if(entries_, [&](const auto& pair) {
        const Entry& entry = pair.second;
        if (entry.deadline_ns > now_ns && !IsTerminated(entry.connection)) return false;
        expired_connections.emplace_back(pair.first, entry.connection);
        return true;
      });
      reservation_.Shrink(kEntryBytes * std::ssize(expired_connections));
      is_sweeping = is_sweeping_ = !entries_.empty();
      if (!is_sweeping) entries_.rehash(0);
    }
    while (!expired_connections.empty() && !RemoveLoadedFile()) io::SleepFor(kSweepIntervalNs);
    for (const auto& [id, connection] : expired_connections)
      connection != nullptr ? connection->DeleteDetached() : database_.RemoveAwaitedSession(id);
  }
}

std::vector<CopiedSessions> DetachedSessions::ListCopiedSessions() {
  const std::lock_guard removal_lock(removal_mutex_);
  absl::flat_hash_map<std::string_view, std::vector<pgwire::SessionId>> ids_by_token;
  // Without links, only the sweeper changes the entries.
  for (const auto& [id, entry] : entries_) {
    if (entry.is_copied && !IsTerminated(entry.connection)) ids_by_token[entry.token].push_back(id);
  }
  std::vector<CopiedSessions> groups;
  for (const auto& [token, ids] : ids_by_token) {
    for (sql::AwaitedSessions& sessions : database_.GroupSessionsToAwait(ids))
      groups.push_back({std::string(token), entries_.at(ids.front()).gateway, std::move(sessions)});
  }
  return groups;
}

size_t DetachedSessions::Save(buffer::RecordFileWriter& file) {
  const std::lock_guard removal_lock(removal_mutex_);
  sql::SessionWriter writer(file);
  size_t max_record_bytes = 0;
  // Without links, only the sweeper changes the entries.
  for (const auto& [id, entry] : entries_) {
    if (entry.is_copied || IsTerminated(entry.connection)) continue;
    const sql::Session& session = entry.connection->GetSession();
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

void DetachedSessions::Load(buffer::RecordFileReader& file,
                            const std::vector<CopiedSessions>& awaited_sessions) {
  // The database does not serve yet, so only caches can give way, and each wait prolongs the outage.
  memory::Accountant& accountant = database_.GetAccountant();
  accountant.SetMaxStallNs(kFirstLoadStallNs);
  const absl::Cleanup restore_waits = [&] { accountant.SetMaxStallNs(memory::Accountant::kUnlimited); };
  // The timeout starts once all of them can be resumed.
  NewEntries entries;
  for (const CopiedSessions& group : awaited_sessions) {
    for (const auto& [id, start_time_us] : group.sessions.start_times_us)
      entries.emplace_back(
          id, Entry{nullptr, group.token, nullptr, group.gateway, start_time_us, /*is_copied=*/true});
  }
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
    entries.emplace_back(stored.id, Entry{connection, std::move(stored.token),
                                          stored.gateway_user_name.empty()
                                              ? nullptr
                                              : grants_.ReserveIdBlock(stored.id, stored.gateway_user_name),
                                          stored.gateway, connection->GetSession().GetStartTimeUs()});
    io::YieldIfNeeded();
  }
  has_loaded_file_ = !entries.empty() && !has_failed;
  if (!has_loaded_file_) buffer::RemoveRecordFile(pool_, buffer::kSavedSessionsRootPage);
  for (const CopiedSessions& group : awaited_sessions) database_.AddAwaitedSessions(group.sessions);
  Insert(std::move(entries));
}

}  // namespace tusker::compute
