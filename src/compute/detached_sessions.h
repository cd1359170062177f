// The sessions that are between two links during a handover. They keep their locks, channels and temporary
// tables, and their gateway holds only a token. A handover saves them in the volume, and whichever compute
// opens the volume next loads them before it serves.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include "buffer/record_file.h"
#include "common/units.h"
#include "compute/link_grants.h"
#include "io/sync.h"
#include "sql/session/database.h"

namespace tusker::compute {

class Connection;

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
  // A gateway that has restarted has lost its clients, so their locks need not wait for the timeout.
  void ExpireSessionsOfEarlierProcesses(pgwire::GatewayProcess gateway);
  // Gives up ownership. Returns null if the session has ended, or `token` is not its latest one.
  Connection* Take(pgwire::SessionId id, std::string_view token);
  // Null unless Take would succeed, and the session is of an application gateway.
  std::shared_ptr<const ReservedIdBlock> FindIdBlock(pgwire::SessionId id, std::string_view token);
  size_t GetCount();

  // Both park and may throw. No link may exist meanwhile.
  // Save returns the size of the longest record that the load holds beside the state that it restores.
  size_t Save(buffer::RecordFileWriter& file);
  void Load(buffer::RecordFileReader& file);

  // The loaded file stays valid until a link or a timeout can change a session, so that the sessions also
  // survive a failover from a compute that no gateway has found.
  bool HasLoadedFile() const { return has_loaded_file_; }
  // Parks, and precedes every later commit in the log. Returns false if it has failed.
  bool RemoveLoadedFile();

 private:
  struct Entry {
    Connection* connection;
    std::string token;
    std::shared_ptr<const ReservedIdBlock> id_block;  // For a session of an application gateway.
    pgwire::GatewayProcess gateway;
    int64_t deadline_ns;
  };

  void Insert(Entry entry);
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
