// Ends a run in which a node removes a file that its next start would need. It reads only what is durable on
// the disk, and nothing from the node's memory.
#pragma once

#include "storage/journal/records.h"
#include "tests/simulation/simulated_disk.h"

namespace tusker::simulation {

// For SimulatedDisk::SetRemovalCheck, during one boot.
class RemovalChecker {
 public:
  RemovalChecker(const SimulatedDisk& disk, std::string data_directory, DataKeys keys)
      : disk_(disk), data_directory_(std::move(data_directory)), keys_(std::move(keys)) {}

  void operator()(const std::string& path);

 private:
  void ReplayNewBatches();
  void CheckJournalSegment(const std::string& path) const;
  void CheckRunFile(const std::string& path) const;

  const SimulatedDisk& disk_;
  std::string data_directory_;
  DataKeys keys_;
  storage::BatchHeader last_header_;
  std::map<std::string, uint64_t, std::less<>> last_batch_numbers_;  // By the path of the segment.
  storage::ReplayedVolumes volumes_;
};

}  // namespace tusker::simulation
