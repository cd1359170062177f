// The HTTP API. docs/openapi.yaml describes it.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "controller/archive_manager.h"
#include "controller/audit_log.h"
#include "controller/auditor.h"
#include "controller/membership.h"
#include "controller/mover.h"
#include "controller/rollback_detector.h"
#include "controller/seeder.h"
#include "controller/slice_manager.h"
#include "controller/token_store.h"
#include "service/http.h"

namespace tusker::controller {

class Api {
 public:
  struct Components {
    StateStore& store;
    NodeRegistry& nodes;
    Fleet& fleet;
    Mover& mover;
    Auditor& auditor;
    Membership& membership;
    SliceManager& slices;
    UsageLedger& usage;
    Seeder& seeder;
    ArchiveManager& archives;
    EtcdMembers& etcd_members;
    TokenStore& tokens;
    AuditLog& audit_log;
    RollbackDetector& rollbacks;
  };

  // The parts of the databases' URLs that they all share.
  struct UrlOptions {
    std::string address;
    std::string ssl_mode;  // If empty: "require", unless `address` is on loopback.
  };

  Api(const Components& components, std::string token, UrlOptions url_options, std::string cluster_key,
      io::Random& random)
      : store_(components.store),
        nodes_(components.nodes),
        fleet_(components.fleet),
        mover_(components.mover),
        auditor_(components.auditor),
        membership_(components.membership),
        slices_(components.slices),
        usage_(components.usage),
        seeder_(components.seeder),
        archives_(components.archives),
        etcd_members_(components.etcd_members),
        tokens_(components.tokens),
        audit_log_(components.audit_log),
        rollbacks_(components.rollbacks),
        token_(std::move(token)),
        url_options_(std::move(url_options)),
        cluster_key_(std::move(cluster_key)),
        random_(random) {}

  void SetToken(std::string token) { token_ = std::move(token); }
  service::HttpResponse HandleRequest(const service::HttpRequest& request);

 private:
  using Result = absl::StatusOr<nlohmann::json>;
  struct Call;

  Result Dispatch(const service::HttpRequest& request, Call& call);
  static absl::Status AuthorizeCall(const Call& call);
  absl::Status BeginAudit(const service::HttpRequest& request, Call& call);
  void FinishAudit(Call& call, int http_status);
  absl::Status LoadReceipt(const service::HttpRequest& request, Call& call);

  Result ConfirmLeader(const Call& call);
  Result CheckReceipt(const Call& call);
  Result ListNodes(const Call& call);
  Result AddStorageNode(const Call& call);
  Result DrainNode(const Call& call);
  Result RemoveNode(const Call& call);
  Result CheckErasure(const Call& call);
  Result ListDatabases(const Call& call);
  Result CreateDatabase(const Call& call);
  Result GetDatabase(const Call& call);
  Result ResizeDatabase(const Call& call);
  Result DropDatabase(const Call& call);
  Result UndropDatabase(const Call& call);
  Result MoveDatabase(const Call& call);
  Result RenameDatabase(const Call& call);
  Result CloneDatabase(const Call& call);
  Result RestoreDatabase(const Call& call);
  Result GetArchive(const Call& call);
  Result GetCreation(const Call& call);
  Result UpgradeCompute(const Call& call);
  Result ReplyWhenServing(const std::string& name, const absl::Status& handover_status);
  Result GetLog(const Call& call);
  Result RecoverDatabase(const Call& call);
  Result RebuildDatabase(const Call& call);
  Result RotatePassword(const Call& call);
  Result CompareCopies(const Call& call);
  Result GetHistory(const Call& call);
  Result GetHourlyUsage(const Call& call);
  Result GetTotalUsage(const Call& call);
  Result ListSchedules(const Call& call);
  Result AddSchedule(const Call& call);
  Result RemoveSchedule(const Call& call);
  Result ListSessions(const Call& call);
  Result SignalSession(const Call& call);
  Result RestartDatabase(const Call& call);
  Result CreateToken(const Call& call);
  Result ListTokens(const Call& call);
  Result RevokeToken(const Call& call);
  Result ListAuditEntries(const Call& call);

  Result StartSeeding(const Call& call, absl::FunctionRef<absl::StatusOr<SeedPlan>()> make_plan);
  std::string FormatUrl(const control::Assignment& assignment, const std::string& password) const;
  Result MakeUrlReply(const std::string& name, const std::string& password) const;
  nlohmann::json DescribeDatabase(const DatabaseRecord& record, bool includes_status);

  StateStore& store_;
  NodeRegistry& nodes_;
  Fleet& fleet_;
  Mover& mover_;
  Auditor& auditor_;
  Membership& membership_;
  SliceManager& slices_;
  UsageLedger& usage_;
  Seeder& seeder_;
  ArchiveManager& archives_;
  EtcdMembers& etcd_members_;
  TokenStore& tokens_;
  AuditLog& audit_log_;
  RollbackDetector& rollbacks_;
  std::string token_;
  const UrlOptions url_options_;
  const std::string cluster_key_;
  io::Random& random_;
  KeyedMutex request_mutex_;  // By idempotency key.
};

}  // namespace tusker::controller
