#pragma once

#include <absl/time/time.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "admin/api_client.h"
#include "admin/local_cluster.h"

namespace tusker::bench {

// The flags of `tusker bench`. Zero and empty mean the scenario's own value.
struct BenchOptions {
  bool is_full_scale = false;
  std::string url;
  std::string database_name;  // Kept after the run, and reused with its data by later runs.
  std::string report_path;
  bool prints_json = false;
  int fixed_units = 0;
  double rate = 0;
  int session_count = 0;
  int process_count = 0;
  double time_scale = 1;  // Multiplies the duration of each phase.
  int ramp_seconds = 0;
  int peak_seconds = 0;
  int64_t data_bytes = 0;             // Replaces the 4 GB of the full scale.
  int64_t hot_bytes = 0;              // Replaces the hot set by one of this size, which is mostly buyers.
  std::vector<int> pauses_seconds;    // Between the waves of a presale.
  std::string style = "interactive";  // See kApplicationStyles.
  bool declares_counter = false;
  bool is_scheduled = false;
  bool skips_schedule = false;
  bool skips_clone = false;
  double max_p99_ms = 0;
  int max_step_count = 12;
  int machine_count = 1;
  std::optional<absl::Time> start_time;
  std::string variant;  // Each scenario names its own.
  std::optional<int> hold_seconds;
  std::optional<int> cpu_percent;

  admin::ApiClient* api = nullptr;                   // Null with --url.
  std::optional<admin::LocalCluster> local_cluster;  // Set if the cluster is on this machine.

  // The length of a phase, for --scale and --time-scale.
  int ScaleSeconds(int full_seconds, int small_seconds) const {
    return std::max(1, static_cast<int>((is_full_scale ? full_seconds : small_seconds) * time_scale));
  }
};

// The database that a scenario runs on: the one at --url, or one that it creates and later purges.
class Target {
 public:
  explicit Target(const BenchOptions& options);
  Target(const Target&) = delete;
  Target& operator=(const Target&) = delete;
  ~Target();

  const std::string& GetUrl() const { return url_; }
  const std::string& GetName() const { return name_; }
  bool IsManaged() const { return options_.api != nullptr; }
  // These throw if the scenario was given only a URL, or the cluster is not local.
  admin::ApiClient& GetApi() const;
  admin::LocalCluster GetLocalCluster() const;

  // Prints a failure instead of throwing it.
  void PurgeDatabase(const std::string& name) const;
  void SetBounds(int min_units, int max_units, bool waits) const;
  // The most units that the database's host can grant, up to 64.
  int GetAvailableUnits() const { return std::min(64, GetHostUnits()); }
  int GetHostUnits() const;

  // Zero if the compute is not on this machine.
  int GetComputePid() const;
  // The pids of the local cluster's processes by role.
  std::multimap<std::string, int> ListNodePids() const;

 private:
  const BenchOptions& options_;
  std::string name_;
  std::string url_;
};

}  // namespace tusker::bench
