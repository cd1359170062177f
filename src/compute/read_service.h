// Answers the reads that gateways route to a replica. A read that it refuses runs on the writer.
#pragma once

#include <array>
#include <deque>

#include "compute/replica_read.h"
#include "compute/scheduler.h"
#include "compute/standby.h"
#include "sql/session/database.h"
#include "transaction/engine.h"
#include "transaction/replica/snapshot_importer.h"

namespace tusker::compute {

// Belongs to the environment's loop, which is that of the volume, and lives as long.
class ReadService {
 public:
  struct Dependencies {
    const control::ComputeConfig& config;
    Standby& standby;
    volume::ReplicaVolume& volume;
    buffer::BufferPool& pool;
    memory::Accountant& accountant;
    Scheduler& scheduler;
    sql::SpillSpace& spill_space;
    io::EventLoop& background_loop;
  };

  ReadService(const io::Environment& environment, const Dependencies& dependencies);

  // Returns the address for control::RunRead calls. Only the first successful call uses `address`.
  absl::StatusOr<std::string> Listen(const std::string& address);
  // For the promotion. Parks until no read uses a page, and refuses all later ones.
  void Stop();
  int64_t GetAnsweredCount() const { return answered_count_; }
  int64_t GetRefusedCount() const { return refused_count_; }

 private:
  static constexpr size_t kMaxCallCount = 512;

  using SnapshotPointer = std::shared_ptr<const transaction::ImportedSnapshot>;
  struct Call {
    std::shared_ptr<rpc::Channel> channel;
    uint32_t id = 0;
    std::string state;
    std::string request;
    bool describes_statement = false;
  };
  // Its index plus one is the id of its session. Session 0 loads the catalog.
  struct Slot {
    std::unique_ptr<ReplicaRead> read;
    Call call;
    SnapshotPointer snapshot;  // Null while the slot is idle.
    int64_t start_ns = 0;
    int64_t stall_ns =
        0;  // For how long it has waited for a page or other reads, or the process did not run.
    int64_t sample_ns = 0;  // Of the last SampleStall.
  };

  void HandleMessage(rpc::Channel& channel, const rpc::Message& message);
  void StartRead(Call call, const SnapshotPointer& snapshot);
  Slot& AcquireSlot(std::string_view state);
  void SubmitReads();
  void SampleStall(Slot& slot) const;
  // Whether the writer may finish the read in time although this replica would not.
  static bool HasStalled(const Slot& slot);
  void FinishRead(Slot& slot);
  void Refuse(const Call& call, const absl::Status& reason);
  // Parks. Replaces the catalog, and everything that depends on it, by that of `snapshot`.
  void LoadCatalog(const SnapshotPointer& snapshot);
  // Parks until the reads have stopped for a while, and then closes their sessions.
  void ReleaseSlotsWhenIdle();
  void DestroyDatabase();
  void InterruptExpiredReads();
  bool HasRunningReads() const { return idle_slots_.size() < slots_.size(); }

  const io::Environment environment_;
  const Dependencies node_;
  transaction::SnapshotImporter importer_;
  std::unique_ptr<rpc::Server> server_;
  std::array<const transaction::ExportedSnapshot*, kMaxCallCount + 1> session_snapshots_{};
  std::optional<transaction::Engine> engine_;
  std::optional<sql::Catalog> catalog_;
  std::optional<sql::Database> database_;
  std::optional<std::pair<uint64_t, uint64_t>> catalog_key_;  // The stream's number and the version.
  bool is_loading_ = false;
  int64_t next_load_ns_ = 0;
  io::FiberMutex release_mutex_;  // Held while ReleaseSlotsWhenIdle uses the database.
  bool has_release_timer_ = false;
  std::deque<Slot> slots_;
  std::vector<Slot*> idle_slots_;  // The least recently used first.
  JobQueue unsubmitted_reads_;
  bool has_deadline_timer_ = false;
  size_t call_count_ = 0;  // Accepted and unanswered.
  int64_t answered_count_ = 0;
  int64_t refused_count_ = 0;
};

}  // namespace tusker::compute
