// Samples the sessions' wait events. See journal/wait-events.md.
#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "compute/monitoring/wait_history.h"
#include "control/agent_messages.h"
#include "sql/session/database.h"

namespace tusker::compute {

// TYPE:EVENT.
std::string FormatWaitEvent(io::WaitEvent event);

// Thread-safe. It has no timer while no session is active. Lives as long as `loop`.
class WaitSampler {
 public:
  // Registers tusker_wait_history.
  WaitSampler(sql::Database& database, io::EventLoop& loop);

  // Call it when requests arrive. Usually one load.
  void NotifyActivity();
  // Constant while the database is idle.
  uint64_t GetSampleCount() const { return sample_count_.load(std::memory_order_relaxed); }
  // Since the process started, by FormatWaitEvent.
  std::vector<std::pair<std::string, double>> ListWaitSeconds();

 private:
  enum class State : uint8_t { kStopped, kSampling, kNotified };

  void ScheduleSample();
  void TakeSample(int64_t elapsed_ns);
  // Returns false if the session is not active.
  bool SampleSession(uint32_t process_id, int64_t time_us, double seconds);
  std::string_view FindStatementText(uint32_t statement_id);
  void ProduceHistoryRows(sql::ExecutionContext& context, sql::VirtualRowSink& sink);

  sql::Database& database_;
  io::EventLoop& loop_;
  std::atomic<State> state_{State::kStopped};
  std::atomic<uint64_t> sample_count_{0};

  // These belong to `loop_`.
  size_t idle_sample_count_ = 0;
  absl::flat_hash_map<uint32_t, std::string> statement_texts_;

  std::mutex mutex_;  // Guards the rest.
  WaitHistory history_;
  memory::Reservation reservation_;
  std::array<double, io::kWaitEventCount> wait_seconds_{};
};

}  // namespace tusker::compute
