#include "compute/link_server.h"

#include <deque>

#include "common/log.h"
#include "common/status.h"
#include "compute/link.h"
#include "transaction/engine.h"
#include "transaction/outcome/session_marks.h"

namespace tusker::compute {
namespace {

constexpr int64_t kExtraWindowBudgetBytes = 4 * kMiB;

}  // namespace

LinkServer::LinkServer(Scheduler& scheduler, sql::Database& database, buffer::BufferPool& pool,
                       volume::Volume& volume, LinkServerOptions options)
    : scheduler_(scheduler), database_(database), pool_(pool), volume_(volume), options_(std::move(options)) {
  detached_sessions_.emplace(database_, pool_, grants_, scheduler_.GetFirstLoop());
  volume_.AddListener(this);
  scheduler_.SetAwaitedSessionFinder([this] { return RecallAwaitedSessions(); });
}

LinkServer::~LinkServer() {
  io::RunOnFiber(scheduler_.GetFirstLoop(), [this] { listener_.reset(); });
  delayed_links_.Join();
  {
    std::unique_lock lock(mutex_);
    for (const auto& link : links_) link->RequestClose();
    link_removed_.Wait(lock, [this] { return links_.empty(); });
  }
  scheduler_.SetAwaitedSessionFinder(nullptr);
  detached_sessions_.reset();
  volume_.RemoveListener(this);
  io::RunOnFiber(scheduler_.GetFirstLoop(), [this] { *is_serving_ = false; });
  scheduler_.WaitUntilIdle();
}

void LinkServer::StoreLoginVersion(rpc::Channel& channel, const rpc::Message& message) const {
  rpc::AnswerCall<control::StoreLoginVersion>(
      channel, message,
      [store =
           options_.store_login_version](const auto& request) -> absl::StatusOr<control::Acknowledgement> {
        TUSKER_RETURN_IF_ERROR(store ? store(request)
                                     : absl::UnimplementedError("the compute has no directory"));
        return control::Acknowledgement();
      });
}

absl::StatusOr<std::string> LinkServer::Listen(const std::string& address) {
  absl::StatusOr<std::string> result;
  io::RunOnFiber(scheduler_.GetFirstLoop(), [&] {
    const auto reader = std::make_shared<PreambleReader>(scheduler_.GetFirstLoop(), grants_,
                                                         std::bind_front(&LinkServer::AddLink, this));
    auto listener =
        io::GetSystemNetwork().Listen(scheduler_.GetFirstLoop(), address, {.adds_local_socket = true},
                                      std::bind_front(&PreambleReader::AddStream, reader));
    if (!listener.ok()) {
      result = listener.status();
      return;
    }
    listener_ = *std::move(listener);
    result = listener_->GetAddress();
    grants_.SetComputeAddress(*result);
  });
  return result;
}

void LinkServer::AddLink(std::unique_ptr<io::Stream> stream, std::shared_ptr<LinkGrant> grant) {
  if (detached_sessions_->HasLoadedFile()) {
    stream->SetHandler(nullptr);
    const auto delayed_stream = std::make_shared<std::unique_ptr<io::Stream>>(std::move(stream));
    return delayed_links_.Spawn(scheduler_.GetFirstLoop(), [this, delayed_stream, grant] {
      if (detached_sessions_->RemoveLoadedFile()) AddLink(std::move(*delayed_stream), grant);
    });
  }
  const auto link = std::make_shared<Link>(*this, std::move(grant));
  {
    const std::lock_guard lock(mutex_);
    if (refuses_links_) return;
    link->SetPaused(is_paused_);
    links_.push_back(link);
  }
  link->Start(std::move(stream));
}

std::shared_ptr<LinkGrant> LinkServer::CloseLinkOfUser(const std::string& user_name) {
  const std::lock_guard lock(mutex_);
  for (const bool may_have_sessions : {false, true}) {
    for (auto link = links_.rbegin(); link != links_.rend(); ++link) {
      std::shared_ptr<LinkGrant> grant = (*link)->ShareGrant();
      if (grant != nullptr && grant->user_name == user_name &&
          (may_have_sessions || !(*link)->HasSessions()) && (*link)->RequestClose()) {
        LogWarning("closing a link of user {}, who has most of the database's application gateways",
                   user_name);
        return grant;
      }
    }
  }
  return nullptr;
}

void LinkServer::ReleaseIdleMemory() {
  const std::lock_guard lock(mutex_);
  for (const auto& link : links_) link->ReleaseIdleMemory();
}

void LinkServer::SpillPausedStatement() {
  const std::lock_guard lock(mutex_);
  for (const auto& link : links_) {
    const std::lock_guard link_lock(link->GetLock());
    link->SpillPausedStatementLocked();
  }
}

absl::flat_hash_set<pgwire::SessionId> LinkServer::RecallAwaitedSessions() {
  const std::vector<pgwire::SessionId> holder_ids =
      database_.GetEngine().ListAwaitedLockHolders(/*includes_transaction_locks=*/true);
  absl::flat_hash_set<pgwire::SessionId> ids(holder_ids.begin(), holder_ids.end());
  const std::lock_guard lock(mutex_);
  for (const auto& link : links_) link->RecallAwaitedSessions(ids);
  return ids;
}

size_t LinkServer::ExchangeExtraWindow(size_t held_bytes, size_t requested_bytes) {
  const int64_t change_bytes = static_cast<int64_t>(requested_bytes) - static_cast<int64_t>(held_bytes);
  if (extra_window_bytes_.fetch_add(change_bytes) + change_bytes <= kExtraWindowBudgetBytes ||
      change_bytes <= 0) {
    return requested_bytes;
  }
  extra_window_bytes_ -= change_bytes;
  return held_bytes;
}

absl::Status LinkServer::SignalSession(pgwire::SessionId id, bool terminates) {
  if (const std::lock_guard lock(mutex_); refuses_links_) return absl::AbortedError("the database is moving");
  if (!(terminates ? database_.TerminateAndMarkSession(id) : database_.CancelStatement(id)))
    return absl::NotFoundError(fmt::format("no session has pid {}", id));
  if (terminates) database_.GetEngine().GetSessionMarks().WaitForTerminations();
  return absl::OkStatus();
}

void LinkServer::TerminateSessionsAfter(int64_t delay_ns, std::vector<uint32_t> session_ids) {
  io::EventLoop& loop = scheduler_.GetFirstLoop();
  io::Task terminate = [this, is_serving = is_serving_, session_ids = std::move(session_ids)] {
    if (!*is_serving) return;
    for (const uint32_t id : session_ids) database_.TerminateSession(id);
  };
  loop.Post([&loop, delay_ns, terminate = std::move(terminate)]() mutable {
    loop.RunAfter(delay_ns, std::move(terminate));
  });
}

void LinkServer::RemoveLink(Link& link) {
  const std::lock_guard lock(mutex_);
  std::erase_if(links_, [&](const auto& candidate) { return candidate.get() == &link; });
  link_removed_.NotifyAll();
}

void LinkServer::OnQuorumState(volume::QuorumState state) {
  scheduler_.SetQuorumLost(state == volume::QuorumState::kLost);
  OnCommitPoint(kEveryLsn);
}

void LinkServer::OnCommitPoint(page::Lsn commit_point) {
  const std::lock_guard lock(mutex_);
  for (const auto& link : links_) link->NotifyCommitPoint(commit_point);
}

}  // namespace tusker::compute
