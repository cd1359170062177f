#include "bench/load/connection.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <atomic>
#include <span>

namespace tusker::bench {
namespace {

constexpr size_t kCopyBatchBytes = size_t{256} << 10;

using ParameterValues = absl::InlinedVector<const char*, 8>;

ParameterValues ListValues(std::span<const std::string> parameters) {
  ParameterValues values;
  for (const std::string& parameter : parameters) values.push_back(parameter.c_str());
  return values;
}

// libpq tries a URL's hosts in order, and only version 16 can balance sessions over them.
std::string RotateHosts(std::string url) {
  static std::atomic<size_t> connection_count{0};
  const size_t start_offset = url.find('@') + 1;
  if (start_offset == 0 || !url.starts_with("postgres")) return url;
  const size_t length = url.find_first_of("/?", start_offset) - start_offset;
  std::vector<std::string> hosts = absl::StrSplit(url.substr(start_offset, length), ',');
  std::rotate(hosts.begin(), hosts.begin() + static_cast<int>(connection_count++ % hosts.size()),
              hosts.end());
  return url.replace(start_offset, length, absl::StrJoin(hosts, ","));
}

// As between Tusker's nodes, TLS is for links that leave loopback, and for servers that insist on it.
const char* ChooseSslMode(const std::string& url, bool has_server_required_tls) {
  if (const char* ssl_mode = std::getenv("PGSSLMODE")) return ssl_mode;
  const bool is_loopback =
      url.find("@127.0.0.1") != std::string::npos || url.find("@localhost") != std::string::npos;
  return is_loopback && !has_server_required_tls ? "allow" : "prefer";
}

PGconn* ConnectToServer(const std::string& url) {
  // Saves later connections the refused attempt that "allow" starts with.
  static std::atomic<bool> has_used_tls{false};
  const std::string rotated_url = RotateHosts(url);
  // Settings in the URL override those before it.
  const char* const keywords[] = {"sslmode", "gssencmode", "connect_timeout", "dbname", nullptr};
  const char* const values[] = {ChooseSslMode(url, has_used_tls), "disable", "30", rotated_url.c_str(),
                                nullptr};
  PGconn* const connection = PQconnectdbParams(keywords, values, /*expand_dbname=*/1);
  if (PQstatus(connection) == CONNECTION_OK && PQsslInUse(connection) != 0) has_used_tls = true;
  return connection;
}

}  // namespace

Connection::Connection(const std::string& url) : connection_(ConnectToServer(url), PQfinish) {
  if (!IsOpen()) ThrowConnectionError();
  PQsetNoticeProcessor(
      connection_.get(), [](void*, const char*) {}, nullptr);
}

Connection::~Connection() {
  if (descriptor_ >= 0) loop_->Unwatch(descriptor_);
}

void Connection::ThrowConnectionError() const { throw SqlError("08006", PQerrorMessage(connection_.get())); }

void Connection::AttachToLoop(io::SystemLoop& loop, std::function<void()> on_idle_failure) {
  loop_ = &loop;
  on_idle_failure_ = std::move(on_idle_failure);
  descriptor_ = PQsocket(connection_.get());
  loop_->Watch(descriptor_, EPOLLIN, this);
}

void Connection::OnReady(uint32_t /*epoll_events*/) {
  PQconsumeInput(connection_.get());
  if (!IsOpen()) loop_->Unwatch(std::exchange(descriptor_, -1));
  if (is_waiting_) return input_received_.NotifyOne();
  if (!IsOpen()) on_idle_failure_();
}

QueryResult Connection::ReceiveResult(int send_status) {
  if (send_status != 1) ThrowConnectionError();
  QueryResult last_result;
  while (true) {
    is_waiting_ = true;
    while (loop_ != nullptr && IsOpen() && PQisBusy(connection_.get())) input_received_.Wait();
    is_waiting_ = false;
    QueryResult result(PQgetResult(connection_.get()));
    if (PQpipelineStatus(connection_.get()) != PQ_PIPELINE_OFF && IsOpen()) {
      // A null result ends each statement of a pipeline.
      if (result.Get() == nullptr) continue;
      if (PQresultStatus(result.Get()) == PGRES_PIPELINE_SYNC) {
        PQexitPipelineMode(connection_.get());
        break;
      }
    }
    if (result.Get() == nullptr) break;
    if (last_result.Get() == nullptr || PQresultStatus(last_result.Get()) != PGRES_FATAL_ERROR)
      last_result = std::move(result);
    if (PQresultStatus(last_result.Get()) == PGRES_COPY_IN || !IsOpen()) break;
  }
  if (last_result.Get() == nullptr) ThrowConnectionError();
  if (PQresultStatus(last_result.Get()) == PGRES_FATAL_ERROR) {
    const char* const sqlstate = PQresultErrorField(last_result.Get(), PG_DIAG_SQLSTATE);
    throw SqlError(sqlstate != nullptr ? sqlstate : "08006", PQresultErrorMessage(last_result.Get()));
  }
  // `last_result` may belong to an earlier statement of the pipeline that was interrupted.
  if (PQpipelineStatus(connection_.get()) != PQ_PIPELINE_OFF) ThrowConnectionError();
  return last_result;
}

QueryResult Connection::Execute(const std::string& sql) {
  return ReceiveResult(PQsendQuery(connection_.get(), sql.c_str()));
}

QueryResult Connection::ExecuteUnnamed(const std::string& sql, const std::vector<std::string>& parameters) {
  const ParameterValues values = ListValues(parameters);
  return ReceiveResult(PQsendQueryParams(connection_.get(), sql.c_str(), static_cast<int>(values.size()),
                                         nullptr, values.data(), nullptr, nullptr, 0));
}

void Connection::Prepare(const std::string& name, const std::string& sql) {
  ReceiveResult(PQsendPrepare(connection_.get(), name.c_str(), sql.c_str(), 0, nullptr));
}

int Connection::SendPrepared(const char* name, std::initializer_list<std::string> parameters) {
  const ParameterValues values = ListValues(parameters);
  return PQsendQueryPrepared(connection_.get(), name, static_cast<int>(values.size()), values.data(), nullptr,
                             nullptr, 0);
}

QueryResult Connection::ExecutePrepared(const char* name, std::initializer_list<std::string> parameters) {
  const int send_status = SendPrepared(name, parameters);
  const bool needs_sync = send_status == 1 && PQpipelineStatus(connection_.get()) != PQ_PIPELINE_OFF;
  return ReceiveResult(needs_sync ? PQpipelineSync(connection_.get()) : send_status);
}

void Connection::QueuePrepared(const char* name, std::initializer_list<std::string> parameters) {
  if (PQenterPipelineMode(connection_.get()) != 1 || SendPrepared(name, parameters) != 1)
    ThrowConnectionError();
}

void Connection::CopyRows(const std::string& sql, int64_t first_index, int64_t last_index,
                          const std::function<void(int64_t, std::string&)>& append_row) {
  Execute(sql);
  std::string batch;
  for (int64_t index = first_index; index <= last_index; ++index) {
    append_row(index, batch);
    if (batch.size() < kCopyBatchBytes && index < last_index) continue;
    if (PQputCopyData(connection_.get(), batch.data(), static_cast<int>(batch.size())) != 1)
      ThrowConnectionError();
    batch.clear();
  }
  ReceiveResult(PQputCopyEnd(connection_.get(), nullptr));
}

}  // namespace tusker::bench
