// The record of the changes that were requested through the API. See journal/scoped-tokens.md.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/codec.h"
#include "controller/election.h"
#include "io/sync.h"

namespace tusker::controller {

struct AuditEntry {
  int64_t time_us = 0;
  std::string token_name;
  std::string method;
  std::string path;
  std::string database_name;
  std::string new_database_name;  // Of a clone, restore or rename.
  std::string parameters;         // A JSON object without secrets.
  int http_status = 0;            // Zero while the outcome is unknown.
  TUSKER_FIELDS(time_us, token_name, method, path, database_name, new_database_name, parameters, http_status)
};

// Keeps about `max_entry_count` entries in etcd. A new one displaces the oldest entry of the token that has
// the most, so that no token can remove the entries of one that has fewer. Every method parks.
class AuditLog {
 public:
  AuditLog(const EtcdClient& etcd, const Election& election, uint64_t max_entry_count);

  // Call it before the change, so that a crash leaves none unrecorded. Returns the key for FinishEntry.
  absl::StatusOr<std::string> BeginEntry(const AuditEntry& entry);
  absl::Status FinishEntry(const std::string& key, const AuditEntry& entry);
  // Oldest first.
  absl::StatusOr<std::vector<AuditEntry>> ReadEntries();

 private:
  absl::StatusOr<uint64_t> AllocateSequence(int64_t term);
  absl::Status RemoveExcessEntries(int64_t term);

  EtcdClient etcd_;
  const Election& election_;
  const uint64_t max_entry_count_;
  int64_t loaded_term_ = 0;
  uint64_t last_sequence_ = 0;
  io::FiberMutex removal_mutex_;
  int64_t listed_term_ = 0;  // In which the keys of earlier terms were added to `keys_by_token_`.
  std::map<std::string, std::set<std::string>> keys_by_token_;  // No set is empty.
};

}  // namespace tusker::controller
