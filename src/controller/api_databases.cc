// The API's routes that create, change and drop databases.
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "common/status.h"
#include "controller/api_call.h"
#include "service/database_url.h"

namespace tusker::controller {

using nlohmann::json;

namespace {

absl::StatusOr<json> MakeIdReply(const absl::StatusOr<control::DatabaseId>& id) {
  TUSKER_RETURN_IF_ERROR(id.status());
  return json{{"id", fmt::format("{:016x}", *id)}};
}

absl::StatusOr<json> MakeHandoverReply(const absl::Status& status) {
  if (absl::IsAborted(status)) return json{{"waiting_for", GetStatusMessage(status)}};
  return MakeEmptyReply(status);
}

// Whether each of `addresses` is that of a gateway, and all gateways offer channel binding. Any other may be
// that of a proxy which ends TLS.
bool OffersChannelBinding(const StateStore& store, const std::string& addresses) {
  std::set<std::string> gateway_addresses;
  for (const auto& [name, node] : store.GetNodes()) {
    if (node.role == control::NodeRole::kGateway) gateway_addresses.insert(node.channel_binding_address);
  }
  const std::set<std::string> url_addresses = absl::StrSplit(addresses, ',');
  return !gateway_addresses.contains("") && std::ranges::includes(gateway_addresses, url_addresses);
}

}  // namespace

Api::Result Api::MakeUrlReply(const std::string& name, const std::string& password) const {
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(name));
  return json{{"url", FormatUrl(record.assignment, password)}};
}

std::string Api::FormatUrl(const control::Assignment& assignment, const std::string& password) const {
  std::string url = fmt::format("postgresql://{}:{}@{}/{}", assignment.owner_name, password,
                                url_options_.address, assignment.database_name);
  url = url_options_.ssl_mode.empty() ? service::RequireTlsOffLoopback(url)
                                      : url + "?sslmode=" + url_options_.ssl_mode;
  // That mode alone accepts any server.
  if (url.ends_with("?sslmode=require") && OffersChannelBinding(store_, url_options_.address))
    url += "&channel_binding=require";
  return url;
}

Api::Result Api::CreateDatabase(const Call& call) {
  const std::string name = call.body.at("name");
  DatabaseSettings settings = ParseSettings(call.body);
  if (call.body.contains("isolation")) settings.isolation = call.body.at("isolation").get<std::string>();
  if (!call.is_applied)
    TUSKER_RETURN_IF_ERROR(fleet_.CreateDatabase(name, settings, call.password, call.receipt));
  return MakeUrlReply(name, call.password);
}

Api::Result Api::ResizeDatabase(const Call& call) {
  if (!call.is_applied)
    TUSKER_RETURN_IF_ERROR(fleet_.ChangeSettings(call.arguments[0], ParseSettings(call.body), call.receipt));
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(call.arguments[0]));
  return DescribeDatabase(record, false);
}

Api::Result Api::DropDatabase(const Call& call) {
  if (call.is_applied) return MakeIdReply(call.receipt.database_id);
  const DatabaseReference reference = DatabaseReference::Parse(call.arguments[0]);
  const bool purges = GetBooleanParameter(call.query, "purge");
  if (GetBooleanParameter(call.query, "accept_data_loss")) {
    if (!purges) return absl::InvalidArgumentError("accept_data_loss needs purge=true");
    return MakeIdReply(fleet_.ForcePurge(reference, call.receipt));
  }
  const auto id = fleet_.DropDatabase(reference, purges, call.receipt);
  TUSKER_ASSIGN_OR_RETURN(json reply, MakeIdReply(id));
  if (!fleet_.WaitUntilFenced(*id)) reply["waiting_for"] = kUnfencedWarning;
  return reply;
}

Api::Result Api::UndropDatabase(const Call& call) {
  if (call.is_applied) return MakeIdReply(call.receipt.database_id);
  return MakeIdReply(fleet_.UndropDatabase(DatabaseReference::Parse(call.arguments[0]), call.receipt));
}

Api::Result Api::MoveDatabase(const Call& call) {
  return ReplyWhenServing(call.arguments[0], mover_.MoveDatabase(call.arguments[0], call.body.at("host")));
}

Api::Result Api::UpgradeCompute(const Call& call) {
  return ReplyWhenServing(call.arguments[0], mover_.UpgradeCompute(call.arguments[0]));
}

Api::Result Api::ReplyWhenServing(const std::string& name, const absl::Status& handover_status) {
  if (!handover_status.ok()) return MakeHandoverReply(handover_status);
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(name));
  return MakeHandoverReply(mover_.WaitUntilServing(name, record.host));
}

Api::Result Api::RenameDatabase(const Call& call) {
  const absl::Status status = mover_.RenameDatabase(call.arguments[0], call.body.at("name"), call.receipt);
  // An earlier attempt may have been undecided until this one waited for the name's lock.
  if (absl::IsNotFound(status) && !call.receipt.key_hash.empty()) {
    TUSKER_ASSIGN_OR_RETURN(const std::optional<Receipt> receipt, store_.FindReceipt(call.receipt.key_hash));
    if (receipt) return json::object();
  }
  return MakeHandoverReply(status);
}

Api::Result Api::RecoverDatabase(const Call& call) {
  const archive::RecoveryMarker marker{random_.GenerateUint64()};
  const int64_t term = store_.GetTerm();
  control::DatabaseId announced_id = 0;
  const auto announce_recovery = [&](const DatabaseRecord& record) {
    const absl::Status status = archives_.AnnounceRecovery(record, marker);
    if (status.ok()) {
      announced_id = record.assignment.database_id;
      return absl::OkStatus();
    }
    return absl::FailedPreconditionError(fmt::format(
        "the recovery has not begun, because the archive cannot record it: {}. If the cluster were then "
        "lost, a restore to \"latest\" would have the commits that it abandons. Repair the archive or, if "
        "it is lost for good, restart the controllers with a new one",
        GetStatusMessage(status)));
  };
  const absl::Status status = fleet_.StartRecovery(
      call.arguments[0], GetOptionalInteger(call.body, "max_rollback_nodes").value_or(-1), call.receipt,
      announce_recovery);
  // In another term, a write that seemed to fail may have been stored.
  if (const DatabaseRecord* const record = store_.FindDatabase(announced_id);
      !status.ok() && term == store_.GetTerm() && record != nullptr && !record->IsRecoveryOutcomeUnknown())
    archives_.WithdrawRecovery(announced_id, marker);
  return MakeEmptyReply(status);
}

Api::Result Api::RebuildDatabase(const Call& call) {
  return MakeEmptyReply(membership_.StartRebuild(call.arguments[0], call.receipt));
}

Api::Result Api::RotatePassword(const Call& call) {
  if (!call.is_applied)
    TUSKER_RETURN_IF_ERROR(fleet_.SetPassword(call.arguments[0], call.password, call.receipt));
  TUSKER_ASSIGN_OR_RETURN(json reply, MakeUrlReply(call.arguments[0], call.password));
  TUSKER_ASSIGN_OR_RETURN(const DatabaseRecord record, fleet_.GetReadyDatabase(call.arguments[0]));
  if (!fleet_.IsPasswordDelivered(record))
    reply["waiting_for"] =
        fmt::format("no serving compute on host {} has stored the change, so the old password may still work",
                    record.host);
  return reply;
}

}  // namespace tusker::controller
