// How a Connection shows, cancels and takes over a read that its gateway has routed to a replica.
#include <algorithm>

#include "compute/connection.h"
#include "compute/link.h"
#include "compute/replica_read.h"
#include "compute/transaction_control.h"
#include "io/clock.h"

namespace tusker::compute {

bool Connection::ReceiveRoutedReadLocked(std::string_view payload) {
  if (payload.empty()) {
    link_->GetRoutedReadsLocked().Remove(GetId());
    return true;
  }
  const auto read = Decode<pgwire::RoutedRead>(payload);
  if (!read || link_->GetGrant() != nullptr) return false;
  const std::string_view request = read->request_prefix;
  // Only an idle session's prepared statements may be read.
  const bool has_text = request.starts_with('Q') || request.starts_with('P') ||
                        (request.starts_with('B') && !state_.IsRunning());
  const std::string_view text = has_text ? GetStatementText(GetSession(), request) : std::string_view();
  link_->GetRoutedReadsLocked().Add(
      GetId(), {.number = read->number,
                .start_ns = io::GetMonotonicNs() - read->elapsed_ns,
                .start_time_us = io::GetSystemClock().GetWallTimeUs() - read->elapsed_ns / kMicrosecond,
                .text = std::string(text.substr(0, pgwire::RoutedRead::kMaxRequestBytes))});
  return true;
}

void Connection::TakeOverRoutedReadLocked() {
  const RoutedReads::Read* read = link_->GetRoutedReadsLocked().Find(GetId());
  if (read == nullptr) return;
  // Charging more would fail a statement that the writer alone can finish in time.
  if (const int64_t timeout_ns = state_.IsRunning() ? 0 : GetSession().GetStatementTimeoutNs();
      timeout_ns > 0)
    StartDeadlineLocked(std::max(read->start_ns, io::GetMonotonicNs() - timeout_ns / kTimeoutPerReplicaTime));
  link_->GetRoutedReadsLocked().Remove(GetId());
}

void Connection::CancelRoutedReadLocked() {
  const RoutedReads::Read* read = link_ != nullptr ? link_->GetRoutedReadsLocked().Find(GetId()) : nullptr;
  if (read != nullptr) link_->SendLocked({pgwire::RecordKind::kCancel, GetId(), 0, Encode(read->number)});
}

}  // namespace tusker::compute
