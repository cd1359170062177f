// The HTTP API. docs/openapi.yaml describes it.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "controller/failover.h"
#include "service/http.h"

namespace tusker::controller {

struct ApiOptions {
  std::string token;
  std::string client_address;  // host:port in the URLs of databases.
};

class Api {
 public:
  Api(StateStore& store, NodeRegistry& nodes, Fleet& fleet, Failover& failover, ApiOptions options)
      : store_(store), nodes_(nodes), fleet_(fleet), failover_(failover), options_(std::move(options)) {}

  service::HttpResponse HandleRequest(const service::HttpRequest& request);

 private:
  using Result = absl::StatusOr<nlohmann::json>;
  struct Call;

  Result Dispatch(const service::HttpRequest& request);

  Result ListNodes(const Call& call);
  Result AddStorageNode(const Call& call);
  Result DrainNode(const Call& call);
  Result RemoveNode(const Call& call);
  Result ListDatabases(const Call& call);
  Result CreateDatabase(const Call& call);
  Result GetDatabase(const Call& call);
  Result ResizeDatabase(const Call& call);
  Result DropDatabase(const Call& call);
  Result UndropDatabase(const Call& call);
  Result MoveDatabase(const Call& call);
  Result RecoverDatabase(const Call& call);
  Result RotatePassword(const Call& call);
  Result CompareCopies(const Call& call);
  Result GetHistory(const Call& call);
  Result ListSchedules(const Call& call);
  Result AddSchedule(const Call& call);
  Result RemoveSchedule(const Call& call);

  Result MakeUrlReply(const std::string& name, const absl::StatusOr<std::string>& password) const;
  nlohmann::json DescribeDatabase(const DatabaseRecord& record, bool includes_status);

  StateStore& store_;
  NodeRegistry& nodes_;
  Fleet& fleet_;
  Failover& failover_;
  const ApiOptions options_;
};

}  // namespace tusker::controller
