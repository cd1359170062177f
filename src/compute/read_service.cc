#include "compute/read_service.h"

#include "common/log.h"
#include "common/status.h"
#include "compute/catch_error.h"
#include "resizing/sql_objects.h"
#include "sql/system/system_catalog.h"

namespace tusker::compute {
namespace {

// Below the time for which the writer holds a snapshot.
constexpr int64_t kReadTimeoutNs = 5 * kSecond;
constexpr int64_t kSampleIntervalNs = 10 * kMillisecond;
// Frequent schema changes may take a fifth of the background thread's time.
constexpr int64_t kIdleTimePerLoadTime = 4;
// Sessions with other states are kept up to this number.
constexpr size_t kMaxKeptSlotCount = 16;
constexpr int64_t kSlotIdleTimeoutNs = 5 * kSecond;
constexpr size_t kMaxIdleSlotCount = 64;

// A read that could outlast kReadTimeoutNs goes to the writer while most of its statement_timeout is left.
int64_t GetReadTimeoutNs(int64_t statement_timeout_ns) {
  return statement_timeout_ns >= kReadTimeoutNs
             ? std::min(kReadTimeoutNs, statement_timeout_ns / kTimeoutPerReplicaTime)
             : kReadTimeoutNs;
}

}  // namespace

ReadService::ReadService(const io::Environment& environment, const Dependencies& dependencies)
    : environment_(environment),
      node_(dependencies),
      importer_(node_.volume, [this] { InterruptExpiredReads(); }) {}

absl::StatusOr<std::string> ReadService::Listen(const std::string& address) {
  if (server_ != nullptr) return server_->GetAddress();
  rpc::Channel::Handlers handlers;
  handlers.on_message = std::bind_front(&ReadService::HandleMessage, this);
  TUSKER_ASSIGN_OR_RETURN(
      server_, rpc::Server::Listen(environment_, address, node_.config.cluster_key, std::move(handlers)));
  return server_->GetAddress();
}

void ReadService::Stop() {
  importer_.RevokeSnapshots();
  server_.reset();
  if (!engine_) return;
  const std::lock_guard lock(release_mutex_);
  std::deque<Slot> old_slots = std::exchange(slots_, {});
  idle_slots_.clear();
  io::RunOnFiber(node_.background_loop, [this, &old_slots] {
    old_slots.clear();
    DestroyDatabase();
    engine_.reset();
  });
}

void ReadService::HandleMessage(rpc::Channel& channel, const rpc::Message& message) {
  if (message.type != control::RunRead::kType) return;
  ++call_count_;
  Call call{channel.shared_from_this(), message.call_id};
  const auto read = Decode<control::RunRead>(message.payload);
  const control::Assignment& assignment = node_.config.assignment;
  if (!read || read->database_id != assignment.database_id)
    return Refuse(call, absl::UnavailableError("the request is not for this database"));
  if (!node_.standby.CanServeReads())
    return Refuse(call, absl::UnavailableError("the replica is cold or lagging"));
  if (call_count_ > kMaxCallCount) return Refuse(call, absl::ResourceExhaustedError("the replica is full"));
  if (!read->prefers_replica && !node_.standby.IsSharingLoad())
    return Refuse(call, absl::UnavailableError("the writer can still grow"));
  // A replica has the writer's size, so it grows only if the writer sees the excess load.
  if (node_.standby.CanWriterGrow() && node_.scheduler.GetCpuLimiter().IsDraining())
    return Refuse(call, absl::UnavailableError("the replica is at its CPU limit"));
  call.state = read->state;
  call.request = read->request;
  call.describes_statement = read->describes_statement;
  importer_.Import([this, waiting_call = std::move(call)](const SnapshotPointer& snapshot) mutable {
    StartRead(std::move(waiting_call), snapshot);
  });
}

void ReadService::StartRead(Call call, const SnapshotPointer& snapshot) {
  if (snapshot == nullptr) return Refuse(call, absl::UnavailableError("the writer has sent no snapshot"));
  if (is_loading_ || catalog_key_ != std::pair(snapshot->stream_number, snapshot->catalog_version) ||
      database_->GetName() != node_.standby.GetDatabaseName()) {
    if (io::GetMonotonicNs() >= next_load_ns_ && !std::exchange(is_loading_, true))
      environment_.loop.SpawnFiber([this, snapshot] { LoadCatalog(snapshot); });
    return Refuse(call, absl::UnavailableError("the replica is loading the catalog"));
  }
  Slot& slot = AcquireSlot(call.state);
  slot.read->Prepare(std::exchange(call.state, {}), std::exchange(call.request, {}),
                     call.describes_statement);
  slot.call = std::move(call);
  slot.snapshot = snapshot;
  slot.start_ns = slot.sample_ns = io::GetMonotonicNs();
  slot.stall_ns = 0;
  session_snapshots_[slot.read->GetSessionId()] = snapshot.get();
  if (unsubmitted_reads_.IsEmpty()) environment_.loop.Defer([this] { SubmitReads(); });
  unsubmitted_reads_.Push(*slot.read);
  if (std::exchange(has_deadline_timer_, true)) return;
  environment_.loop.SpawnFiber([this] {
    for (; HasRunningReads(); io::SleepFor(kSampleIntervalNs)) {
      for (Slot& running : slots_) {
        if (running.snapshot != nullptr) SampleStall(running);
      }
      InterruptExpiredReads();
    }
    has_deadline_timer_ = false;
  });
}

ReadService::Slot& ReadService::AcquireSlot(std::string_view state) {
  const auto match = std::find_if(idle_slots_.rbegin(), idle_slots_.rend(),
                                  [&](const Slot* slot) { return slot->read->HasState(state); });
  if (match != idle_slots_.rend() || idle_slots_.size() >= kMaxIdleSlotCount ||
      slots_.size() == kMaxCallCount) {
    const auto position = match != idle_slots_.rend() ? std::prev(match.base()) : idle_slots_.begin();
    Slot& slot = **position;
    idle_slots_.erase(position);
    return slot;
  }
  if (slots_.size() >= kMaxKeptSlotCount && !std::exchange(has_release_timer_, true))
    environment_.loop.SpawnFiber([this] { ReleaseSlotsWhenIdle(); });
  Slot& slot = slots_.emplace_back();
  slot.read = std::make_unique<ReplicaRead>(*database_, slots_.size(), [this, &slot] {
    environment_.loop.Post([this, &slot] { FinishRead(slot); });
  });
  return slot;
}

void ReadService::SubmitReads() {
  node_.scheduler.GetFirstLoop().Post([reads = JobQueue(std::move(unsubmitted_reads_))]() mutable {
    while (!reads.IsEmpty()) Worker::GetCurrent()->Submit(reads.Pop(), /*is_lock_holder=*/false);
  });
}

void ReadService::SampleStall(Slot& slot) const {
  const int64_t now_ns = io::GetMonotonicNs();
  const int64_t interval_ns = now_ns - std::exchange(slot.sample_ns, now_ns);
  const io::WaitEvent event = slot.read->GetWaitEvent();
  // A read that is alone would not get more CPU on the writer, which has the same size.
  const bool has_competitor = slots_.size() - idle_slots_.size() > 1;
  const bool is_waiting =
      event == io::WaitEvent::kPageRead || (has_competitor && event != io::WaitEvent::kNone);
  slot.stall_ns += is_waiting ? interval_ns : std::max<int64_t>(0, interval_ns - 2 * kSampleIntervalNs);
}

bool ReadService::HasStalled(const Slot& slot) {
  const int64_t timeout_ns = slot.read->GetStatementTimeoutNs();
  return timeout_ns > 0 && slot.stall_ns > timeout_ns / kTimeoutPerReplicaTime;
}

void ReadService::FinishRead(Slot& slot) {
  session_snapshots_[slot.read->GetSessionId()] = nullptr;
  const bool was_interrupted = std::exchange(slot.snapshot, nullptr)->is_revoked || is_loading_;
  idle_slots_.push_back(&slot);
  const Call call = std::move(slot.call);
  const std::string output = slot.read->TakeOutput();
  if (slot.read->HasTimedOut()) SampleStall(slot);
  if ((output.empty() || slot.read->HasTimedOut()) && HasStalled(slot))
    return Refuse(call, absl::UnavailableError("the replica has stalled"));
  if (output.empty()) {
    return Refuse(call, was_interrupted ? absl::UnavailableError("the read was interrupted")
                                        : absl::FailedPreconditionError("the statement needs the writer"));
  }
  --call_count_;
  ++answered_count_;
  call.channel->Reply(call.id, output);
}

void ReadService::Refuse(const Call& call, const absl::Status& reason) {
  --call_count_;
  ++refused_count_;
  call.channel->ReplyError(call.id, reason);
}

void ReadService::LoadCatalog(const SnapshotPointer& snapshot) {
  for (; HasRunningReads(); io::SleepFor(kMillisecond)) InterruptExpiredReads();
  const int64_t start_ns = io::GetMonotonicNs();
  const std::string name = node_.standby.GetDatabaseName();
  catalog_key_.reset();
  session_snapshots_[0] = snapshot.get();
  std::deque<Slot> old_slots = std::exchange(slots_, {});
  idle_slots_.clear();
  std::optional<Error> error;
  io::RunOnFiber(node_.background_loop, [&] {
    old_slots.clear();
    DestroyDatabase();
    error = CatchError([&] {
      if (!engine_) {
        engine_.emplace(node_.pool, node_.volume, node_.accountant, node_.background_loop,
                        transaction::EngineOptions{.imported_snapshots = session_snapshots_});
      }
      sql::RegisterSystemCatalog(catalog_.emplace(*engine_, node_.accountant));
      resizing::RegisterResizingTables(/*controller=*/nullptr, catalog_->GetVirtualTables());
      database_.emplace(name, *catalog_, node_.spill_space, node_.background_loop);
    });
  });
  session_snapshots_[0] = nullptr;
  if (error) {
    LogWarning("cannot load the catalog for reads: {}", error->message);
  } else {
    catalog_key_.emplace(snapshot->stream_number, snapshot->catalog_version);
  }
  const int64_t now_ns = io::GetMonotonicNs();
  next_load_ns_ = now_ns + std::max(error ? kSecond : 0, (now_ns - start_ns) * kIdleTimePerLoadTime);
  is_loading_ = false;
}

void ReadService::ReleaseSlotsWhenIdle() {
  for (int64_t count = -1;
       std::exchange(count, answered_count_) != answered_count_ || HasRunningReads() || is_loading_;)
    io::SleepFor(kSlotIdleTimeoutNs);
  has_release_timer_ = false;
  const std::lock_guard lock(release_mutex_);
  if (slots_.empty()) return;
  is_loading_ = true;  // A new session could get the id of one that is still closing.
  std::deque<Slot> old_slots = std::exchange(slots_, {});
  idle_slots_.clear();
  io::RunOnFiber(node_.background_loop, [&] {
    old_slots.clear();
    database_->ReleaseIdleMemory();
  });
  is_loading_ = false;
}

void ReadService::DestroyDatabase() {
  database_.reset();
  catalog_.reset();
  // Each thread that has used the catalog holds its last version.
  node_.scheduler.ReleaseWorkerCaches(&sql::Catalog::ReleaseThreadCache);
  environment_.loop.Post(&sql::Catalog::ReleaseThreadCache);
  sql::Catalog::ReleaseThreadCache();
}

void ReadService::InterruptExpiredReads() {
  const int64_t now_ns = io::GetMonotonicNs();
  for (const Slot& slot : slots_) {
    if (slot.snapshot != nullptr &&
        (slot.snapshot->is_revoked || is_loading_ || HasStalled(slot) ||
         now_ns - slot.start_ns >= GetReadTimeoutNs(slot.read->GetStatementTimeoutNs()) ||
         slot.call.channel->IsClosed()))
      database_->TerminateSession(slot.read->GetSessionId());
  }
}

}  // namespace tusker::compute
