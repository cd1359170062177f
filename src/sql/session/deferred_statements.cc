#include "sql/session/deferred_statements.h"

#include <algorithm>

#include "io/fiber.h"
#include "sql/session/database.h"
#include "sql/session/replica_eligibility.h"
#include "sql/session/statement_preparation.h"
#include "sql/types/format.h"
#include "sql/types/scratch_memory.h"
#include "transaction/engine.h"

namespace tusker::sql {
namespace {

// Most drivers never use such a name again, so the statements of a session and of the database have limits.
constexpr int kMaxDeferredCount = 32;
constexpr size_t kMaxDeferredBytes = 64 * kKiB;
constexpr int64_t kCapPerPlanBytes = 8;

bool HasRoom(const SessionData& session, size_t size_bytes) {
  int count = 1;
  for (const NamedStatement* named : session.statements.GetAll()) {
    if (!named->IsDeferred()) continue;
    ++count;
    size_bytes += named->statement->text.size();
  }
  const memory::Accountant& accountant = session.database.GetAccountant();
  return count <= kMaxDeferredCount && size_bytes <= kMaxDeferredBytes &&
         session.statements.GetAll().size() < StatementTable::kMaxStatementCount / 2 &&
         accountant.GetUsedBytes(memory::Consumer::kPlans) <
             accountant.GetReachableCapBytes() / kCapPerPlanBytes;
}

}  // namespace

void AddDeferredStatement(SessionData& session, std::string_view name, std::string_view text,
                          std::span<const Oid> declared_types) {
  const io::InterruptionScope no_interruption;
  if (session.statements.Find(name) != nullptr ||
      !HasRoom(session, text.size() + declared_types.size_bytes()))
    return;
  try {
    ValidateUtf8(name);
  } catch (const Error&) {
    return;  // No other compute would restore the session.
  }
  memory::Reservation reservation(session.database.GetAccountant(), memory::Consumer::kPlans);
  if (!reservation.TryGrowOrReclaim(
          PreparedStatement::EstimateBytes(text.size() + declared_types.size_bytes())))
    return;
  auto statement = std::make_shared<PreparedStatement>(
      session.database.GetAccountant(), std::move(reservation), text, /*search_path_setting=*/"");
  statement->kind = PreparedStatement::Kind::kDeferred;
  statement->parameter_types.assign(declared_types.begin(), declared_types.end());
  session.statements.Add(session.database.GetPlanCache(), name, std::move(statement), /*is_from_sql=*/false);
  session.is_copy_outdated = true;
}

void RemoveDeferredStatement(SessionData& session, std::string_view name) {
  const NamedStatement* named = session.statements.Find(name);
  if (named == nullptr || !named->IsDeferred()) return;
  session.statements.Remove(session.database.GetPlanCache(), name);
  session.is_copy_outdated = true;
}

void PrepareDeferredStatement(ActiveSession& session, std::string_view name) {
  const NamedStatement* named = session.data.statements.Find(name);
  if (named == nullptr || !named->IsDeferred()) return;
  // The writer has to keep the description that the client gets, so that a later change of it is an error.
  if (session.data.database.GetEngine().IsReplica()) ThrowNeedsWriter();
  const ScratchMemoryScope scratch_memory(session.data.database.GetAccountant());
  session.data.AddStatement(
      name, PrepareStatement(session, named->statement->text, named->statement->parameter_types),
      /*is_from_sql=*/false);
}

}  // namespace tusker::sql
