// How a Link gives up its sessions once its gateway has stopped sending input (see pgwire/link.h).
#include <algorithm>
#include <mutex>

#include "compute/link.h"
#include "compute/link_server.h"
#include "sql/catalog/catalog.h"

namespace tusker::compute {
namespace {

// Saved sessions share their statements, whereas each resumption decodes all of its own.
constexpr uint32_t kMaxCopyBytes = 64 * kKiB;
// Of what the compute adds to one copy, and to those of a link, which get it in one message.
constexpr size_t kMaxMissingBytes = 4 * kKiB;
constexpr size_t kMaxLinkMissingBytes = 4 * kMiB;
// The changes, their encoding, the link's batch and the stream's buffer.
constexpr int64_t kBudgetPerMissingByte = 4;

}  // namespace

void Link::DetachSessions(std::string_view encoded_offers) {
  // A resumption on an application gateway needs a password that is still valid, and a move does not.
  std::vector<pgwire::CopyOffer> offers;
  if (grant_ == nullptr && stores_session_state_)
    offers = Decode<std::vector<pgwire::CopyOffer>>(encoded_offers).value_or(offers);
  const auto catalog = server_.GetDatabase().GetCatalog().GetDurableSnapshot();
  {
    // All links can do this part at the same time. A session on a paused link can only end afterwards.
    const std::lock_guard lock(lock_);
    size_t link_missing_bytes = 0;
    std::erase_if(offers, [&](const pgwire::CopyOffer& offer) {
      const auto entry = connections_.find(offer.session_id);
      if (offer.copy_bytes > kMaxCopyBytes || entry == connections_.end() ||
          !entry->second->IsDetachableWithoutTurnLocked())
        return true;
      const size_t missing_bytes =
          entry->second->GetSession().EstimateMissingCopyBytes(*catalog).value_or(SIZE_MAX);
      if (missing_bytes > std::min(kMaxMissingBytes, kMaxLinkMissingBytes - link_missing_bytes)) return true;
      link_missing_bytes += missing_bytes;
      return !server_.TryChargeCopy(offer.copy_bytes +
                                    kBudgetPerMissingByte * static_cast<int64_t>(missing_bytes));
    });
  }
  std::vector<Connection*> copied_connections;
  copied_connections.reserve(offers.size());
  {
    const std::scoped_lock lock(Connection::GetLinkChangeLock(), lock_);
    for (const pgwire::CopyOffer& offer : offers) {
      const auto entry = connections_.find(offer.session_id);
      if (entry == connections_.end() || !entry->second->IsDetachableWithoutTurnLocked()) continue;
      entry->second->DetachWithoutTurnLocked();
      copied_connections.push_back(entry->second);
      connections_.erase(entry);
      has_detached_sessions_ = true;
    }
    is_handing_over_ = true;
    for (const auto& [id, connection] : connections_) connection->ScheduleLocked();
  }
  if (copied_connections.empty()) return;
  pgwire::CopyHandover handover;
  handover.sessions.reserve(copied_connections.size());
  for (Connection* const connection : copied_connections)
    handover.sessions.emplace_back(connection->GetId(),
                                   connection->GetSession().CompleteCopy(GetStateHolder()));
  // The link cannot close meanwhile, because only this thread closes it.
  handover.token = server_.GetDetachedSessions().AddCopied(copied_connections, gateway_process_);
  const std::string payload = Encode(handover);
  const std::lock_guard lock(lock_);
  SendLocked({pgwire::RecordKind::kHandOver, 0, 0, payload});
}

}  // namespace tusker::compute
