// The metrics of a host and of its computes.
#include "agent/agent.h"
#include "io/fiber.h"
#include "io/parallel.h"

namespace tusker::agent {
namespace {

constexpr size_t kMaxFiberCount = 32;
// A database has its 90 series of activity for this long after a session was active.
constexpr int64_t kActivityRetentionNs = 300 * kSecond;
constexpr int64_t kExitCountRetentionNs = 3600 * kSecond;

void AddActivitySamples(const std::string& database_name, const control::ComputeActivity& activity,
                        std::vector<service::Sample>& samples) {
  const std::pair<std::string, std::string> label = {"database", database_name};
  const auto add_sample = [&](const char* name, auto value) {
    samples.push_back({name, static_cast<double>(value), {label}});
  };
  add_sample("tusker_compute_transactions_total", activity.transaction_count);
  add_sample("tusker_compute_cpu_seconds_total", static_cast<double>(activity.cpu_ns) / kSecond);
  add_sample("tusker_compute_cpu_throttled_seconds_total",
             static_cast<double>(activity.throttled_ns) / kSecond);
  add_sample("tusker_compute_log_bytes_total", activity.log_bytes);
  std::map<std::string, uint64_t> error_counts(activity.error_counts.begin(), activity.error_counts.end());
  // An alert reads these, and would miss the errors with which a counter first appears.
  for (const char* error_class : {"08", "53", "58", "XX"}) error_counts.try_emplace(error_class);
  for (const auto& [error_class, count] : error_counts)
    samples.push_back(
        {"tusker_compute_errors_total", static_cast<double>(count), {label, {"class", error_class}}});
  for (const auto& [wait, seconds] : activity.wait_seconds)
    samples.push_back({"tusker_compute_wait_seconds_total", seconds, {label, {"wait", wait}}});
  samples.push_back({"tusker_compute_statement_seconds", 0, {label}, activity.statement_latency});
  samples.push_back({"tusker_compute_commit_seconds", 0, {label}, activity.commit_latency});
  samples.push_back({"tusker_compute_page_read_seconds", 0, {label}, activity.page_read_latency});
}

}  // namespace

void Agent::RecordActivity(Compute& compute, const control::ComputeDescription& description) {
  if (std::exchange(compute.activity_version, description.activity_version) != description.activity_version)
    compute.activity_time_ns = io::GetMonotonicNs();
}

bool Agent::WasActiveWithin(const Compute& compute, int64_t period_ns) {
  return compute.activity_time_ns && io::GetMonotonicNs() - *compute.activity_time_ns < period_ns;
}

void Agent::CountExit(Compute& compute) {
  const int64_t now_ns = io::GetMonotonicNs();
  const uint64_t count = compute.process->GetExitCount();
  const control::Assignment& assignment = compute.config.assignment;
  if (std::exchange(compute.counted_exit_count, count) == count || assignment.replica ||
      compute.config.handover.database_id != 0)
    return;
  std::erase_if(exit_counts_, [&](const auto& entry) {
    return !computes_.contains(entry.first) && now_ns - entry.second.time_ns > kExitCountRetentionNs;
  });
  ExitCount& entry = exit_counts_[assignment.database_id];
  entry = {assignment.database_name, entry.count + 1, now_ns};
}

void Agent::AddExitSamples(std::vector<service::Sample>& samples) {
  std::map<std::string, uint64_t> counts;  // A name can pass to another database.
  for (const auto& [id, compute] : computes_)
    counts[compute.config.assignment.database_name] += exit_counts_.contains(id) ? exit_counts_[id].count : 0;
  for (const auto& [id, entry] : exit_counts_) {
    if (!computes_.contains(id) && io::GetMonotonicNs() - entry.time_ns <= kExitCountRetentionNs)
      counts[entry.database_name] += entry.count;
  }
  for (const auto& [name, count] : counts)
    samples.push_back({"tusker_compute_exits_total", static_cast<double>(count), {{"database", name}}});
}

control::ComputeDescription Agent::DescribeForScrape(control::DatabaseId id) {
  if (const Compute* const compute = FindCompute(id);
      compute != nullptr && compute->idle_description != nullptr)
    return *compute->idle_description;
  return *DescribeCompute({.database_id = id, .includes_space_usage = true});
}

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

  AddExitSamples(samples);

  std::vector<control::DatabaseId> ids;
  for (const auto& [id, compute] : computes_) ids.push_back(id);
  io::ForEachConcurrently(ids.size(), kMaxFiberCount, [&](size_t index) {
    const control::DatabaseId id = ids[index];
    const control::ComputeDescription description = DescribeForScrape(id);
    Compute* const compute = FindCompute(id);
    if (compute == nullptr) return;
    const auto add_sample = [&](const char* name, auto value) {
      samples.push_back(
          {name, static_cast<double>(value), {{"database", compute->config.assignment.database_name}}});
    };
    if (compute->config.assignment.replica) {
      add_sample("tusker_replica_ready", description.replica && description.replica->is_ready);
      if (!description.replica) return;
      add_sample("tusker_replica_lag_bytes", description.replica->lag_bytes);
      add_sample("tusker_replica_statements_total", description.replica->statement_count);
      add_sample("tusker_replica_refusals_total", description.replica->refused_count);
      add_sample("tusker_replica_units", description.status.units);
      add_sample("tusker_replica_buffer_pool_bytes", description.status.buffer_pool_bytes);
      add_sample("tusker_replica_memory_used_bytes", description.status.memory_used_bytes);
      return;
    }
    add_sample("tusker_compute_up", description.waiting_for.empty());
    add_sample("tusker_compute_granted_memory_bytes", budget_.GetShare(id).GetBytes());
    if (!description.waiting_for.empty()) return;
    RecordActivity(*compute, description);
    if (description.activity && WasActiveWithin(*compute, kActivityRetentionNs)) {
      AddActivitySamples(compute->config.assignment.database_name, *description.activity, samples);
      add_sample("tusker_compute_max_units", description.status.max_units);
    }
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
