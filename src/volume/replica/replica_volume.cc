#include "volume/replica/replica_volume.h"

#include "common/check.h"
#include "common/fault_injection.h"
#include "common/log.h"
#include "io/fiber.h"
#include "storage_protocol/messages.h"

namespace tusker::volume {
namespace {

constexpr int kMaxMissedHeartbeatCount = 5;
// Replaying more would take longer than reading a cache's pages again.
constexpr int64_t kMaxCatchUpBytes = kGiB;
constexpr int64_t kFetchBytes = 512 * kKiB;

}  // namespace

ReplicaVolume::ReplicaVolume(const io::Environment& environment, QuorumVolumeOptions options)
    : environment_(environment),
      options_(std::move(options)),
      storage_nodes_(environment, options_.cluster_key),
      bulk_reader_(
          environment, options_, [this] { return reader_ ? reader_->GetPageTargets() : ReadTargets(); },
          [](PageRead read) { read.callback(absl::UnavailableError("no batch has delivered the page")); }) {
  options_.commit_timeout_ns = options_.node_timeout_ns / 4;
}

void ReplicaVolume::StartFollowing(ReplicaCache& cache, WriterLocator locate_writer) {
  cache_ = &cache;
  is_following_ = true;
  environment_.loop.SpawnFiber([this, locator = std::move(locate_writer)] { MaintainConnection(locator); });
  environment_.loop.SpawnFiber([this] { CountSilence(); });
}

void ReplicaVolume::StopFollowing() {
  is_following_ = false;
  Disconnect();
  reader_.reset();
  bulk_reader_.StartClose();
}

void ReplicaVolume::CatchUpForPromotion(const LogPosition& successor) {
  TUSKER_CHECK(!is_following_);
  AdoptPosition(successor);
  if (!IsMutationEnabled("promote_without_tail"))
    CatchUp(io::GetMonotonicNs() + options_.node_timeout_ns / 2);
  storage_nodes_.CloseChannels();
}

void ReplicaVolume::MaintainConnection(const WriterLocator& locate_writer) {
  for (std::string address; is_following_; io::SleepFor(options_.replica_heartbeat_interval_ns)) {
    const bool is_connected = writer_ != nullptr && !writer_->IsClosed() &&
                              io::GetMonotonicNs() - message_time_ns_ < options_.node_timeout_ns;
    if (is_connected || is_catching_up_) continue;
    Disconnect();
    if (on_disconnection_) {
      reader_.reset();  // A page that is ahead would wait for log that cannot arrive.
      on_disconnection_();
    }
    // A writer outlives its agent, without which it cannot be located.
    address = locate_writer().value_or(address);
    if (address.empty() || !is_following_) continue;
    message_time_ns_ = io::GetMonotonicNs();
    writer_ = rpc::Channel::Connect(
        environment_, address, options_.cluster_key,
        {.on_message = [this](rpc::Channel&, const rpc::Message& message) { HandleMessage(message); }});
    writer_->Send(SubscribeMessage{options_.volume_id, page::kRedoVersion});
  }
}

// Counting intervals leaves out the time for which this process was paused.
void ReplicaVolume::CountSilence() {
  for (; is_following_; io::SleepFor(options_.replica_heartbeat_interval_ns)) {
    if (!is_catching_up_ && missed_heartbeat_count_ <= kMaxMissedHeartbeatCount) ++missed_heartbeat_count_;
  }
}

bool ReplicaVolume::IsWriterSilent() const {
  return !position_.history.empty() && missed_heartbeat_count_ > kMaxMissedHeartbeatCount;
}

std::shared_ptr<rpc::Channel> ReplicaVolume::GetWriterChannel() const {
  return has_writer_answered_ && writer_->IsReady() ? writer_ : nullptr;
}

void ReplicaVolume::Disconnect() {
  ++connection_number_;
  has_writer_answered_ = false;
  if (writer_ != nullptr) std::exchange(writer_, nullptr)->Close();
}

void ReplicaVolume::HandleMessage(const rpc::Message& message) {
  if (message.type == LogPosition::kType) {
    const auto position = Decode<LogPosition>(message.payload);
    // A writer that has been fenced may not know it yet.
    if (!position || position->history.empty() ||
        (!position_.history.empty() && position->history.back().epoch < position_.history.back().epoch))
      return Disconnect();
    has_writer_answered_ = true;
    AdoptPosition(*position);
    if (!reader_) reader_.emplace(environment_, options_, bulk_reader_, position_, GetCommitPoint());
    reader_->SetNodes(position_);
  } else if (message.type == CommittedFrame::kType) {
    const auto log = Decode<CommittedFrame>(message.payload);
    if (!log || !has_writer_answered_) return Disconnect();
    position_.commit_point = std::max(position_.commit_point, log->start_lsn + log->frame.size());
    if (log->start_lsn == GetCommitPoint()) ApplyFrame(log->frame);
  }
  message_time_ns_ = io::GetMonotonicNs();
  missed_heartbeat_count_ = 0;
  if (GetLagBytes() == 0 || std::exchange(is_catching_up_, true)) return;
  // The next frames wait in the socket and in the writer's backlog.
  writer_->SetReading(false);
  environment_.loop.StartFiber([this, writer = writer_] {
    CatchUp(io::kNoDeadline);
    is_catching_up_ = false;
    message_time_ns_ = io::GetMonotonicNs();
    if (!writer->IsClosed()) writer->SetReading(true);
  });
}

void ReplicaVolume::AdoptPosition(const LogPosition& position) {
  const storage::History old_history = std::exchange(position_, position).history;
  if (!old_history.empty() && old_history.back().epoch == position.history.back().epoch) return;
  reader_.reset();
  // An operator's recovery can abandon committed log, and a pruned history proves nothing.
  const page::Lsn applied_lsn = GetCommitPoint();
  if (old_history.empty() ||
      (storage::FindCommonPrefix(old_history, applied_lsn, position.history) < applied_lsn &&
       !IsMutationEnabled("keep_diverged_cache")))
    ResetToCommitPoint();
}

void ReplicaVolume::ResetToCommitPoint() {
  if (GetCommitPoint() != 0) {
    CountRarePath("replica_cache_cleared");
    LogWarning("clearing the cache: the log from LSN {} to {} is unavailable", GetCommitPoint(),
               position_.commit_point);
  }
  reader_.reset();
  cache_->Clear();
  SetAppliedLsn(position_.commit_point);
}

void ReplicaVolume::SetAppliedLsn(page::Lsn lsn) {
  appended_lsn_ = lsn;
  commit_point_ = lsn;
  if (reader_) reader_->SetAppliedLsn(lsn);
  const std::lock_guard lock(mutex_);
  applied_lsn_changed_.NotifyAll();
  for (VolumeListener* listener : listeners_) listener->OnCommitPoint(lsn);
}

void ReplicaVolume::ApplyFrame(std::string_view frame) {
  storage::FrameReader reader(GetCommitPoint(), frame);
  for (storage::LogEntry entry; reader.ReadEntry(entry);) {
    if (entry.kind != storage::EntryKind::kRedo) continue;
    cache_->ApplyRedo(entry.body, entry.end_lsn);
    if (reader_) reader_->RecordRedo(entry.body, entry.end_lsn);
  }
  TUSKER_CHECK(reader.IsValid());
  SetAppliedLsn(GetCommitPoint() + frame.size());
}

void ReplicaVolume::CatchUp(int64_t deadline_ns) {
  const uint64_t connection_number = connection_number_;
  for (const storage::Member& node : std::vector(position_.nodes)) {
    while (GetLagBytes() > 0 && GetLagBytes() <= kMaxCatchUpBytes && io::GetMonotonicNs() < deadline_ns) {
      const std::string frame = FetchFrame(node);
      if (connection_number != connection_number_) return;
      if (frame.empty()) break;
      CountRarePath("replica_log_fetched");
      ApplyFrame(frame);
    }
  }
  if (GetLagBytes() != 0) ResetToCommitPoint();
}

std::string ReplicaVolume::FetchFrame(const storage::Member& node) {
  const int64_t lag_bytes = GetLagBytes();
  const storage::FetchLogRequest request{
      storage::MakeReaderCredentials(options_.volume_id, position_.history), GetCommitPoint(), kFetchBytes};
  auto reply = storage_nodes_.Call(node.address, request, options_.node_timeout_ns / 4);
  if (!reply.ok() || ComputeChecksum(reply->frame, request.start_lsn) != reply->checksum) return "";
  // The node also returns log that has not committed.
  if (!IsMutationEnabled("apply_uncommitted_log"))
    reply->frame.resize(std::min<size_t>(reply->frame.size(), lag_bytes));
  return storage::IsWellFormedFrame(request.start_lsn, reply->frame) ? std::move(reply->frame) : "";
}

void ReplicaVolume::ReadPage(page::PageId page_id, page::Lsn /*min_lsn*/, ReadCallback callback) {
  auto start_read = [this, page_id, on_page = std::move(callback)]() mutable {
    if (!reader_) return on_page(absl::UnavailableError("the replica follows no writer"));
    reader_->ReadPage(page_id, std::move(on_page));
  };
  if (io::EventLoop::GetCurrent() == &environment_.loop) return start_read();
  environment_.loop.Post(std::move(start_read));
}

void ReplicaVolume::ReadPagesInBulk(std::vector<PageRead> reads) {
  auto start_reads = [this, page_reads = std::move(reads)]() mutable {
    reader_ ? reader_->ReadPagesInBulk(std::move(page_reads))
            : Volume::ReadPagesInBulk(std::move(page_reads));
  };
  if (io::EventLoop::GetCurrent() == &environment_.loop) return start_reads();
  environment_.loop.Post(std::move(start_reads));
}

bool ReplicaVolume::WaitForCommitPoint(page::Lsn lsn, int64_t deadline_ns) {
  std::unique_lock lock(mutex_);
  while (GetCommitPoint() < lsn && applied_lsn_changed_.WaitUntil(lock, deadline_ns)) {
  }
  return GetCommitPoint() >= lsn;
}

void ReplicaVolume::WaitForLogSpace() {
  ThrowError(sqlstate::kReadOnlySqlTransaction, "a replica cannot write");
}

page::Lsn ReplicaVolume::Append(std::string_view /*redo*/) {
  TUSKER_CHECK(HasLogSpace());  // WaitForLogSpace admits no mini-transaction.
  return 0;
}

void ReplicaVolume::AddListener(VolumeListener* listener) {
  const std::lock_guard lock(mutex_);
  listeners_.push_back(listener);
}

void ReplicaVolume::RemoveListener(VolumeListener* listener) {
  const std::lock_guard lock(mutex_);
  std::erase(listeners_, listener);
}

}  // namespace tusker::volume
