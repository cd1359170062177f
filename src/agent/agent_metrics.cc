// The metrics of a host and of its computes.
#include "agent/agent.h"
#include "io/parallel.h"

namespace tusker::agent {
namespace {

constexpr size_t kMaxFiberCount = 32;

}  // namespace

std::vector<service::Sample> Agent::CollectMetrics() {
  std::vector<service::Sample> samples;
  const auto add_host_sample = [&](const char* name, auto value) {
    samples.push_back({name, static_cast<double>(value)});
  };
  const Resources budget = budget_.GetBudget();
  const Resources granted = budget_.GetGranted();
  const Resources uncommitted = budget_.GetUncommitted();
  const Resources shortage = budget_.GetShortage();
  add_host_sample("tusker_host_budget_units", budget.units);
  add_host_sample("tusker_host_granted_units", granted.units);
  add_host_sample("tusker_host_committed_units", budget.units - uncommitted.units);
  add_host_sample("tusker_host_short_units", shortage.units);
  add_host_sample("tusker_host_budget_memory_bytes", budget.bytes);
  add_host_sample("tusker_host_granted_memory_bytes", granted.bytes);
  add_host_sample("tusker_host_committed_memory_bytes", budget.bytes - uncommitted.bytes);
  add_host_sample("tusker_host_short_memory_bytes", shortage.bytes);
  add_host_sample("tusker_host_delayed_requests_total", delayed_request_count_);
  add_host_sample("tusker_host_computes", computes_.size());
  add_host_sample("tusker_host_faulty_computes", ListFaults().size());
  add_host_sample("tusker_host_hung_computes_total", hung_compute_count_);
  add_host_sample("tusker_host_queued_starts", start_limiter_.GetWaitingCount());
  add_host_sample("tusker_host_queued_cpu_requests", cpu_limiter_.GetWaitingCount());
  add_host_sample("tusker_host_unreported_usage_seconds", usage_->GetUnreportedNs() / kSecond);

  std::vector<control::DatabaseId> ids;
  for (const auto& [id, compute] : computes_) ids.push_back(id);
  io::ForEachConcurrently(ids.size(), kMaxFiberCount, [&](size_t index) {
    const control::DatabaseId id = ids[index];
    const control::ComputeDescription description =
        *DescribeCompute({.database_id = id, .includes_space_usage = true});
    const Compute* const compute = FindCompute(id);
    if (compute == nullptr) return;
    const auto add_sample = [&](const char* name, auto value) {
      samples.push_back(
          {name, static_cast<double>(value), {{"database", compute->config.assignment.database_name}}});
    };
    if (compute->config.assignment.replica) {
      add_sample("tusker_replica_ready", description.replica && description.replica->is_ready);
      if (!description.replica) return;
      add_sample("tusker_replica_lag_bytes", description.replica->lag_bytes);
      add_sample("tusker_replica_units", description.status.units);
      add_sample("tusker_replica_buffer_pool_bytes", description.status.buffer_pool_bytes);
      add_sample("tusker_replica_memory_used_bytes", description.status.memory_used_bytes);
      return;
    }
    add_sample("tusker_compute_up", description.waiting_for.empty());
    add_sample("tusker_compute_exits_total", compute->process->GetExitCount());
    add_sample("tusker_compute_granted_memory_bytes", budget_.GetShare(id).GetBytes());
    if (!description.waiting_for.empty()) return;
    const control::ComputeStatus& status = description.status;
    add_sample("tusker_compute_units", status.units);
    add_sample("tusker_compute_target_units", status.target_units);
    add_sample("tusker_compute_resize_delayed", status.resize_state == "delayed");
    add_sample("tusker_compute_memory_used_bytes", status.memory_used_bytes);
    add_sample("tusker_compute_memory_cap_bytes", status.memory_cap_bytes);
    add_sample("tusker_compute_buffer_pool_bytes", status.buffer_pool_bytes);
    add_sample("tusker_compute_working_set_bytes", status.working_set_bytes);
    add_sample("tusker_compute_sessions", status.session_count);
    add_sample("tusker_compute_page_hits_total", status.page_hits);
    add_sample("tusker_compute_page_misses_total", status.page_misses);
    add_sample("tusker_compute_unit_seconds_total", status.unit_seconds);
    if (const int64_t quota_bytes = compute->config.assignment.storage_quota_bytes; quota_bytes != 0)
      add_sample("tusker_compute_storage_quota_bytes", quota_bytes);
    if (const std::optional<control::SpaceUsage>& usage = description.space_usage) {
      if (usage->used_bytes) add_sample("tusker_compute_storage_used_bytes", *usage->used_bytes);
      add_sample("tusker_compute_undo_bytes", usage->undo_bytes);
      add_sample("tusker_compute_oldest_snapshot_lag_bytes", usage->oldest_snapshot_lag_bytes);
      add_sample("tusker_compute_oldest_transaction_seconds", usage->oldest_transaction_seconds);
    }
  });
  return samples;
}

}  // namespace tusker::agent
