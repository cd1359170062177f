// Sizes one compute: runs the autoscaler, asks for grants, and applies each size to memory and CPU.
#pragma once

#include <cstdint>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "autoscaler/policy.h"
#include "buffer/buffer_pool.h"
#include "control/assignment.h"
#include "io/event_loop.h"
#include "memory/accountant.h"

namespace tusker::control {
struct ShrinkRequest;
struct UnitDemand;
}  // namespace tusker::control
namespace tusker::sql {
class VirtualTableRegistry;
}

namespace tusker::resizing {

// All cumulative, and summed over the threads.
struct CpuCounters {
  int64_t cpu_time_ns = 0;
  int64_t backlog_ns = 0;    // Time during which runnable work waited for a worker.
  int64_t throttled_ns = 0;  // Time during which the limit paused the process.
  bool is_burst_draining = false;
  int64_t spent_burst_ns =
      0;  // Not cumulative: what has been used beyond the limit, and not yet made up for.
};

// What the Resizer needs from the rest of the compute. Thread-safe. Only RunPrewarmSql may park.
class ResizeHost {
 public:
  virtual CpuCounters GetCpuCounters() = 0;
  virtual void SetCpuCores(double cpu_cores) = 0;
  virtual int64_t GetSessionCount() = 0;
  // Of the sessions that have run a statement within `period_ns`. It visits every session.
  virtual autoscaler::SessionLoad MeasureSessionLoad(int64_t period_ns) = 0;
  // Asks the workers to give back cached stacks and buffers. It may finish later.
  virtual void ReleaseIdleMemory() = 0;
  // Lets a statement whose client does not read move its result to a file. It may finish later.
  virtual void SpillPausedStatement() {}
  // As control::AgentClient::SetUnits. The answer comes through Resizer::SetGrant.
  virtual void RequestUnits(int held_units, int requested_units, int required_units) = 0;
  // See control::ComputeReport::state_units.
  virtual void ReportStateUnits(int /*units*/) {}
  virtual void ReportUnitDemand(const control::UnitDemand& /*demand*/) {}
  // As control::AgentClient::ReturnMemory.
  virtual void ReturnMemory(int units, int64_t held_bytes) = 0;
  // Runs read-only statements in a session of their own and discards the rows. Throws Error, also when
  // `stop_token` ends them.
  virtual void RunPrewarmSql(const control::Schedule& schedule, std::stop_token stop_token) = 0;

 protected:
  ~ResizeHost() = default;
};

// The pool of a compute that starts at `config.initial_units`.
buffer::BufferPoolOptions MakePoolOptions(const control::ComputeConfig& config,
                                          io::EventLoop& background_loop);

class SizeController;

// Thread-safe. Everything passed to the constructor must outlive it.
class Resizer {
 public:
  // Applies the initial size, and installs its handlers in the pool and the accountant: construct it before
  // other threads use either. Its work runs on fibers of `background_loop`.
  Resizer(io::EventLoop& background_loop, buffer::BufferPool& pool, memory::Accountant& accountant,
          ResizeHost& host, const control::ComputeConfig& config);
  // Waits for its fibers.
  ~Resizer();

  // Call it once the engine has recovered. Starts autoscaling, and prewarms from the hot page list.
  void Start();

  // The handlers of control::AgentClient.
  void SetAssignment(const control::Assignment& assignment);
  void SetGrant(int units, const std::string& shortage);
  // Why work waits for the host below the limits of the current size. Also call it when the grant has risen.
  void SetHostShortage(const std::string& shortage);
  void RequestShrink(const control::ShrinkRequest& request);
  // While the sessions are loaded that a compute of `units` has saved, that size stays available, even above
  // max_units, because their state may have delayed a shrink. Zero ends it.
  void SetLoadingUnits(int units);
  // Meanwhile the size may grow as far as the catalog needs, even above max_units, and no prewarm file runs.
  void SetLoadingCatalog(bool is_loading);
  // Counts toward the working set for a short time. See control::CacheDemand.
  void AddReplicaDemand(int64_t working_set_bytes, int max_growth_units);
  // Before a move. Parks until the current hot page list is in the log, or until the deadline.
  void SaveHotPages(int64_t deadline_ns);
  control::ComputeStatus GetStatus();
  std::vector<control::ResizeEvent> GetHistory();

  // An idle Resizer has no timer, so call this for each batch of input from a link. It costs two loads.
  void NotifyActivity();
  // Call it when the CPU limit is about to pause the process.
  void NotifyCpuPressure();

  // Adds tusker_status, tusker_resize_history, tusker_memory and tusker_miss_ratio_curve, and the function
  // tusker_prewarm. Call it once per process, before the first session.
  void RegisterSqlObjects(sql::VirtualTableRegistry& registry);

 private:
  std::unique_ptr<SizeController> controller_;
};

}  // namespace tusker::resizing
