// The sessions that are between two links during a handover. They keep their locks, channels and temporary
// tables, and their gateway holds only a token. A handover saves them in the volume, and whichever compute
// opens the volume next loads them before it serves. Of a copied session, whose gateway has all of its state,
// it saves only the id and identity. That is then an awaited session: an entry without a connection.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "buffer/record_file.h"
#include "common/units.h"
#include "compute/link_grants.h"
#include "io/sync.h"
#include "sql/session/database.h"

namespace tusker::compute {

class Connection;

// What a handover saves of the copied sessions that share a token and an identity.
struct CopiedSessions {
  std::string token;
  pgwire::GatewayProcess gateway;
  sql::AwaitedSessions sessions;
  TUSKER_FIELDS(token, gateway, sessions)
};

// Thread-safe. The arguments outlive it.
class DetachedSessions {
 public:
  // A gateway that has not returned after this long counts as crashed.
  static constexpr int64_t kTimeoutNs = 60 * kSecond;

  DetachedSessions(sql::Database& database, buffer::BufferPool& pool, LinkGrants& grants, io::EventLoop& loop)
      : database_(database), pool_(pool), grants_(grants), loop_(loop) {}
  // Ends the sessions, and parks until then.
  ~DetachedSessions();

  static Error MakeEndedSessionError();

  // Takes ownership, and returns the session's token. `grant` is that of its link, or null.
  std::string Add(Connection& connection, const LinkGrant* grant, pgwire::GatewayProcess gateway);
  // Likewise for copied sessions of a cluster's gateway, which get one token.
  std::string AddCopied(std::span<Connection* const> connections, pgwire::GatewayProcess gateway);
  // A gateway that has restarted has lost its clients, so their locks need not wait for the timeout.
  void ExpireSessionsOfEarlierProcesses(pgwire::GatewayProcess gateway);
  // Gives up ownership. Returns null if the session has ended or is awaited, or `token` is not its latest
  // one.
  Connection* Take(pgwire::SessionId id, std::string_view token);
  bool IsAwaited(pgwire::SessionId id, std::string_view token);
  void RemoveAwaited(pgwire::SessionId id, std::string_view token);
  std::vector<int64_t> ListStartTimesUs(bool is_only_awaited);
  // Null unless Take would succeed, and the session is of an application gateway.
  std::shared_ptr<const ReservedIdBlock> FindIdBlock(pgwire::SessionId id, std::string_view token);
  size_t GetCount();

  // These park and may throw. No link may exist meanwhile.
  // The sessions that Save leaves out.
  std::vector<CopiedSessions> ListCopiedSessions();
  // Save returns the size of the longest record that the load holds beside the state that it restores.
  size_t Save(buffer::RecordFileWriter& file);
  void Load(buffer::RecordFileReader& file, const std::vector<CopiedSessions>& awaited_sessions);

  // The loaded file stays valid until a link or a timeout can change a session, so that the sessions also
  // survive a failover from a compute that no gateway has found.
  bool HasLoadedFile() const { return has_loaded_file_; }
  // Parks, and precedes every later commit in the log. Returns false if it has failed.
  bool RemoveLoadedFile();

 private:
  struct Entry {
    Connection* connection = nullptr;  // Null for an awaited session.
    std::string token;
    std::shared_ptr<const ReservedIdBlock> id_block;  // For a session of an application gateway.
    pgwire::GatewayProcess gateway;
    int64_t start_time_us = 0;
    bool is_copied = false;
    int64_t deadline_ns = 0;
  };

  using NewEntries = std::vector<std::pair<pgwire::SessionId, Entry>>;

  void Insert(NewEntries entries);
  // Requires mutex_. Null unless `token` is the session's latest one.
  Entry* FindEntry(pgwire::SessionId id, std::string_view token);
  void EndExpiredSessionsPeriodically();

  sql::Database& database_;
  buffer::BufferPool& pool_;
  LinkGrants& grants_;
  io::EventLoop& loop_;
  io::FiberMutex removal_mutex_;  // Held while sessions are ended or saved.
  io::FiberMutex file_mutex_;
  std::atomic<bool> has_loaded_file_{false};

  std::mutex mutex_;  // Guards the members from here to is_stopping_.
  io::ConditionVariable stopping_;
  absl::flat_hash_map<pgwire::SessionId, Entry> entries_;
  memory::Reservation reservation_{database_.GetAccountant(), memory::Consumer::kSessions};
  bool is_sweeping_ = false;
  bool is_stopping_ = false;

  io::FiberGroup sweeper_;
};

}  // namespace tusker::compute
