#include "sql/session/lost_begin_names.h"

#include <algorithm>

#include "io/fiber.h"
#include "sql/session/session_data.h"

namespace tusker::sql {
namespace {

// A driver has one statement for each set of transaction modes.
constexpr size_t kMaxNameCount = 16;
constexpr int64_t kEntryBytes = 64 + kMaxNameCount * sizeof(uint64_t);

}  // namespace

LostBeginNames::Hashes LostBeginNames::FindHashes(const SessionData& session) {
  if (!session.lost_statements.HasNamedBegin()) return std::nullopt;
  const io::InterruptionScope no_interruption;
  const std::lock_guard lock(mutex_);
  const auto entry = hashes_.find(&session);
  return entry != hashes_.end() ? Hashes(entry->second) : std::nullopt;
}

void LostBeginNames::StoreHashes(const SessionData& session, Hashes hashes) {
  if (!session.lost_statements.HasNamedBegin()) return;
  const io::InterruptionScope no_interruption;
  const std::lock_guard lock(mutex_);
  if (hashes_.erase(&session) > 0) reservation_.Shrink(kEntryBytes);
  if (!hashes || hashes->size() > kMaxNameCount) return;
  hashes_.emplace(&session, *std::move(hashes));
  reservation_.ForceGrow(kEntryBytes);
}

void LostBeginNames::Add(SessionData& session, std::string_view name) {
  const io::InterruptionScope no_interruption;
  Hashes hashes = session.lost_statements.HasNamedBegin() ? FindHashes(session) : Hashes(std::in_place);
  if (hashes && std::ranges::count(*hashes, HashBytes(name)) == 0) hashes->push_back(HashBytes(name));
  session.lost_statements.Add(name, /*is_begin=*/true);
  StoreHashes(session, std::move(hashes));
}

void LostBeginNames::Remove(SessionData& session, std::string_view name) {
  Hashes hashes = FindHashes(session);
  if (!hashes || std::erase(*hashes, HashBytes(name)) == 0) return;
  hashes->empty() ? RemoveAll(session) : StoreHashes(session, std::move(hashes));
}

void LostBeginNames::RemoveAll(SessionData& session) {
  StoreHashes(session, std::nullopt);
  session.lost_statements.RemoveAllNamed();
}

bool LostBeginNames::MayContain(const SessionData& session, std::string_view name) {
  if (!session.lost_statements.MayBeBegin(name)) return false;
  const Hashes hashes = FindHashes(session);
  return !hashes || std::ranges::count(*hashes, HashBytes(name)) > 0;
}

}  // namespace tusker::sql
