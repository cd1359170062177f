#pragma once

#include <optional>

#include "io/environment.h"
#include "tests/simulation/scheduler.h"

namespace tusker::simulation {

// Logs in through a gateway and keeps committing, and reconnects after any error. It is never destroyed.
class SimulatedClient final : private io::StreamHandler {
 public:
  // `url` is one that the API returned.
  SimulatedClient(const io::Environment& environment, Scheduler& scheduler, std::string gateway_address,
                  const std::string& url);

  // The simulator's time at which the last acknowledged commit was sent.
  int64_t GetLastCommitStartNs() const { return last_commit_start_ns_; }
  int GetSessionCount() const { return session_count_; }

 private:
  void RunSession();
  bool LogIn();
  void Send(std::string_view type, std::string_view body);
  // Returns the body of the next message of this type, or nothing if the connection fails first.
  std::optional<std::string> Receive(char type);

  size_t OnData(std::string_view input) override;
  void OnClose(const absl::Status& reason) override;

  const io::Environment environment_;
  Scheduler& scheduler_;
  const std::string gateway_address_;
  std::string database_name_;
  std::string password_;
  std::string client_key_;  // Derived once, because that takes a millisecond of real time.
  std::unique_ptr<io::Stream> stream_;
  std::string input_;
  io::ConditionVariable changed_;
  int64_t last_commit_start_ns_ = 0;
  int session_count_ = 0;
};

}  // namespace tusker::simulation
