// The second copy of a host's closed hours of usage.
#pragma once

#include <deque>
#include <memory>
#include <set>
#include <string>

#include "control/usage_backup_messages.h"
#include "io/environment.h"
#include "rpc/channel.h"

namespace tusker::agent {

// Keeps the totals in files that are named by a rising sequence. etcd stores the sequence up to which it has
// them, so the files after that one are what a restore of etcd has lost. Belongs to the environment's loop,
// and lives as long.
class UsageBackup {
 public:
  UsageBackup(const io::Environment& environment, std::string host, std::string directory)
      : environment_(environment), host_(std::move(host)), directory_(std::move(directory)) {}

  // Saves `closed_totals`, and sends the controller the files that etcd lacks. That runs on another fiber,
  // because a disk that hangs must not delay the reports. `controller` may be null.
  void StartSynchronization(std::vector<control::UsageReport> closed_totals,
                            std::shared_ptr<rpc::Channel> controller);

 private:
  absl::Status Synchronize(rpc::Channel& controller);
  absl::Status ListFiles();
  absl::Status SaveFile(rpc::Channel& controller, int64_t min_sequence);
  absl::Status SendFile(rpc::Channel& controller, int64_t previous_sequence, int64_t sequence);
  std::string GetPath(int64_t sequence) const { return directory_ + "/" + std::to_string(sequence); }

  const io::Environment environment_;
  const std::string host_;
  const std::string directory_;
  std::deque<std::vector<control::UsageReport>> unsaved_batches_;
  std::set<int64_t> sequences_;  // Of the files.
  bool is_listed_ = false;
  bool is_running_ = false;
  bool has_failed_ = false;
};

}  // namespace tusker::agent
