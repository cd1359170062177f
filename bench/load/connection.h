// libpq connections: blocking for set-up and checks, and on a fiber for load.
#pragma once

#include <libpq-fe.h>

#include <functional>
#include <initializer_list>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "io/sync.h"
#include "io/system_loop.h"

namespace tusker::bench {

// A lost connection has the SQLSTATE 08006.
class SqlError : public std::runtime_error {
 public:
  SqlError(std::string code, const std::string& message)
      : std::runtime_error(message), sqlstate(std::move(code)) {}

  // Whether a commit that failed with this error may have taken effect.
  bool IsOutcomeUnknown() const { return sqlstate.starts_with("08") || sqlstate.starts_with("57P"); }

  std::string sqlstate;
};

class QueryResult {
 public:
  explicit QueryResult(PGresult* result = nullptr) : result_(result, PQclear) {}

  PGresult* Get() const { return result_.get(); }
  int GetRowCount() const { return PQntuples(Get()); }
  const char* GetText(int row = 0, int column = 0) const { return PQgetvalue(Get(), row, column); }
  int64_t GetInteger(int row = 0, int column = 0) const { return std::atoll(GetText(row, column)); }

 private:
  std::unique_ptr<PGresult, decltype(&PQclear)> result_;
};

// Failures throw SqlError.
class Connection final : private io::SystemLoop::Watcher {
 public:
  // Blocks. On loopback, it uses TLS only if the URL, PGSSLMODE or the server asks for it. If the URL lists
  // several hosts, connections start with each in turn.
  explicit Connection(const std::string& url);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  // From now on, waits park the calling fiber of `loop`, on which the connection must also be destroyed.
  // `on_idle_failure` runs if the server closes the connection between statements.
  void AttachToLoop(io::SystemLoop& loop, std::function<void()> on_idle_failure);

  PGconn* GetHandle() const { return connection_.get(); }
  bool IsOpen() const { return PQstatus(connection_.get()) == CONNECTION_OK; }
  bool IsInTransaction() const { return IsOpen() && PQtransactionStatus(connection_.get()) != PQTRANS_IDLE; }

  // Returns the result of the last statement.
  QueryResult Execute(const std::string& sql);
  // Parses, binds and executes the unnamed statement in one round trip.
  QueryResult ExecuteUnnamed(const std::string& sql, const std::vector<std::string>& parameters);
  void Prepare(const std::string& name, const std::string& sql);
  // Sends any queued statements first, and throws the first error among them.
  QueryResult ExecutePrepared(const char* name, std::initializer_list<std::string> parameters = {});
  // Sends the statement in one pipeline with the next ExecutePrepared, and discards its result.
  void QueuePrepared(const char* name, std::initializer_list<std::string> parameters = {});
  // Runs COPY ... FROM STDIN, calling `append_row` for each index from `first_index` to `last_index`.
  void CopyRows(const std::string& sql, int64_t first_index, int64_t last_index,
                const std::function<void(int64_t index, std::string& output)>& append_row);

 private:
  int SendPrepared(const char* name, std::initializer_list<std::string> parameters);
  QueryResult ReceiveResult(int send_status);
  void OnReady(uint32_t epoll_events) override;
  [[noreturn]] void ThrowConnectionError() const;

  const std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
  io::SystemLoop* loop_ = nullptr;
  int descriptor_ = -1;
  bool is_waiting_ = false;
  io::ConditionVariable input_received_;
  std::function<void()> on_idle_failure_;
};

}  // namespace tusker::bench
