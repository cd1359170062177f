#pragma once

#include "controller/mover.h"

namespace tusker::controller {

// Acts on the faults that live agents report. A database that does not serve on its host fails over, but only
// to a host that has shown that it can run it: a failover closes sessions, and so must not happen when it
// cannot help. Failover handles the hosts that report nothing.
class Reconciler {
 public:
  Reconciler(StateStore& store, NodeRegistry& nodes, HostChooser& hosts, Fleet& fleet, Mover& mover)
      : store_(store), nodes_(nodes), hosts_(hosts), fleet_(fleet), mover_(mover) {}

  // Called periodically. Each host is repaired on a fiber of its own.
  void StartRepairs();

  uint64_t GetFailoverCount() const { return failover_count_; }

 private:
  using DatabaseIds = std::set<control::DatabaseId>;
  struct Backoff {
    int64_t delay_ns = 0;
    int64_t end_ns = 0;
  };

  // Null unless the fault is of the current assignment, and the database may fail over now.
  const DatabaseRecord* FindAffectedRecord(const std::string& host, const control::ComputeFault& fault) const;
  void RepairHost(const std::string& host, std::vector<control::ComputeFault> faults);
  // The volumes that each of some other hosts can open.
  std::map<std::string, DatabaseIds> ProbeOtherHosts(const std::string& host,
                                                     const std::vector<control::VolumeProbe>& volumes);
  std::optional<DatabaseIds> ProbeHost(const std::string& host, const control::ProbeVolumes& request);
  // The databases whose computes on `host` reach the storage nodes that they need.
  std::optional<DatabaseIds> ProbeSource(const std::string& host,
                                         const std::vector<control::VolumeProbe>& volumes,
                                         int64_t timeout_ns);
  absl::Status FailOver(const std::string& host, const control::ComputeFault& fault,
                        const std::map<std::string, DatabaseIds>& destinations);

  StateStore& store_;
  NodeRegistry& nodes_;
  HostChooser& hosts_;
  Fleet& fleet_;
  Mover& mover_;
  std::map<std::string, int64_t> next_repair_times_ns_;
  // A compute that fails on every host must not go round them without a pause.
  std::map<control::DatabaseId, Backoff> backoffs_;
  size_t probe_offset_ = 0;
  uint64_t failover_count_ = 0;
};

}  // namespace tusker::controller
