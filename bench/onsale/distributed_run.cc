#include "bench/onsale/distributed_run.h"

#include <absl/time/clock.h>

#include "bench/load/machine_group.h"

namespace tusker::bench {

using nlohmann::json;

// NOLINTBEGIN(readability-identifier-naming): the JSON library finds these functions by their names.
void to_json(json& output, const Histogram& histogram) { output = histogram.ListBuckets(); }
void from_json(const json& input, Histogram& histogram) {
  for (const json& bucket : input) histogram.AddToBucket(bucket.at(0), bucket.at(1));
}
// An array instead of an object, because a run has a million of them.
void to_json(json& output, const OrderRecord& order) {
  output = {order.cart_id, order.id, order.ticket_count, order.outcome};
}
void from_json(const json& input, OrderRecord& order) {
  order = {input.at(0), input.at(1), input.at(2), input.at(3)};
}
// NOLINTEND(readability-identifier-naming)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Phase, name, duration_seconds, start_rate, end_rate, end_session_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoadPlan, phases, process_count, max_queue_delay_ns, machine_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DatasetShape, customer_count, past_section_count, on_sale_section_count,
                                   hot_customer_count, hot_order_count, reads_buyers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Dataset, shape, first_new_section_id, last_section_id, last_cart_id,
                                   last_order_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Second, session_count, completed_count, error_count, reads, writes,
                                   dispatch_delays, probes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoadResult::ErrorSummary, count, first_message)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoadResult, seconds, errors, disconnect_count, used_session_count,
                                   connect_latencies, idle_disconnect_count, tls_session_count,
                                   last_connect_delay_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OnSaleRecords, hold_count, successful_hold_count, checkout_count,
                                   own_order_lookup_count, orders, latencies)

namespace {

LoadResult RunShare(const Target& target, LoadPlan plan, const MachineGroup& group, OnSaleWorkload& workload,
                    const SecondObserver& observer) {
  plan.machine_index = group.GetMachineIndex();
  plan.choose_start_ns = [&group] { return group.AgreeOnStart(); };
  workload.SetMachine(plan.machine_index, plan.machine_count);
  return RunLoad(target, plan, workload, observer);
}

}  // namespace

void WaitUntilStartTime(const BenchOptions& options) {
  if (!options.start_time) return;
  const absl::Duration delay = *options.start_time - absl::Now();
  if (delay < absl::ZeroDuration())
    throw std::runtime_error("the data was ready only " + absl::FormatDuration(-delay) + " after --start-at");
  io::SleepFor(absl::ToInt64Nanoseconds(delay));
}

LoadResult RunSale(const Target& target, LoadPlan plan, SaleWorkload& sale_workload,
                   const SecondObserver& observer) {
  if (plan.machine_count == 1) return RunLoad(target, plan, sale_workload, observer);
  auto& workload = dynamic_cast<OnSaleWorkload&>(sale_workload);
  const json job = {{"plan", plan}, {"dataset", workload.GetDataset()}, {"style", workload.GetStyle()}};
  const MachineGroup group = MachineGroup::Lead(target.GetUrl(), plan.machine_count, job.dump());
  LoadResult result = RunShare(target, std::move(plan), group, workload, observer);
  for (const std::string& text : group.CollectResults()) {
    const json share = json::parse(text);
    result.AddMachine(share.at("load"));
    workload.AddMachine(share.at("records"));
  }
  return result;
}

Report JoinOnSale(const BenchOptions& options) {
  if (options.url.empty()) throw std::runtime_error("join needs --url, with the database of the on-sale");
  const MachineGroup group = MachineGroup::Join(options.url);
  const json job = json::parse(group.GetJob());
  const LoadPlan plan = job.at("plan");
  OnSaleWorkload workload(job.at("dataset"), plan.GetExpectedTransactionCount(), job.at("style"));
  const LoadResult result = RunShare(Target(options), plan, group, workload, {});
  const json share = {{"load", result}, {"records", workload.CollectRecords()}};
  group.SendResult(share.dump(-1, ' ', /*ensure_ascii=*/true, json::error_handler_t::replace));
  Report report("join");
  report.AddFigure("machine_index", group.GetMachineIndex());
  report.AddLoad(result);
  return report;
}

}  // namespace tusker::bench
