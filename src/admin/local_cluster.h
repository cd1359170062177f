#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/api_client.h"
#include "admin/local_layout.h"

namespace tusker::admin {

// Starts and stops the processes of a cluster on this machine. Failures throw std::runtime_error.
class LocalCluster {
 public:
  // Nothing if the directory holds no cluster.
  static std::optional<LocalSettings> LoadSettings(const std::string& directory);
  // Creates the cluster's files, or updates them for more nodes or other CPUs.
  static LocalCluster Configure(const std::string& directory, LocalSettings settings);
  static LocalCluster Open(const std::string& directory);

  const LocalSettings& GetSettings() const { return settings_; }
  const std::vector<LocalNode>& GetNodes() const { return nodes_; }
  const LocalNode& GetNode(const std::string& name) const;
  ApiEndpoint GetApiEndpoint() const;
  // Zero if the node is not running.
  int GetPid(const LocalNode& node) const;
  std::vector<int> ListComputePids(const LocalNode& agent) const;

  // Starts whatever is not running, and returns when the cluster serves.
  void StartAll();
  void StopAll();
  void StartNode(const LocalNode& node);
  // Stopping an agent also stops its computes.
  void StopNode(const LocalNode& node);
  // Gives a storage node an empty disk once no database needs its copies, and returns when its copies are
  // rebuilt.
  void ReplaceStorageNode(const LocalNode& node);

 private:
  LocalCluster(std::string directory, LocalSettings settings);

  void WriteFiles() const;
  void SpawnNodeIfStopped(const LocalNode& node) const;
  // Returns what it has to wait for instead, or an empty text.
  std::string EraseNodeIfUnneeded(ApiClient& api, const LocalNode& node);
  void WaitUntilListening(const LocalNode& node) const;

  std::string directory_;
  LocalSettings settings_;
  std::vector<LocalNode> nodes_;
};

}  // namespace tusker::admin
