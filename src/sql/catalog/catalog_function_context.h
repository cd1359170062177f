#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog_transaction.h"
#include "sql/functions/function.h"
#include "sql/functions/function_context.h"

namespace tusker::sql {

struct TriggerCall {
  const Table& table;
  const Trigger& trigger;
  uint8_t event;  // One bit of trigger_type.
  // NULL, or records of the columns that are not dropped.
  Value old_row;
  Value new_row;
};

// The part of a FunctionContext that the catalog answers. The session's context derives from it, and the
// functions of sql/system downcast to it.
class CatalogFunctionContext : public FunctionContext {
 public:
  virtual CatalogTransaction& GetCatalogTransaction() = 0;
  // The value of the search_path setting.
  virtual std::string_view GetSearchPathSetting() = 0;

  // Both run call.function->routine, as a ScalarFunction and as a SetFunction.
  virtual Value CallRoutine(const FunctionCall& call, const Value* arguments) = 0;
  virtual RowGenerator* OpenRoutine(const FunctionCall& call, const Value* arguments) = 0;
  // For a BEFORE ROW trigger, returns NULL or a record in `arena` with the types of the table's columns.
  virtual Value CallTrigger(const TriggerCall& call, memory::Arena& arena) = 0;
  // Makes the database's owner the current role during `action`.
  // With `runs_routines`, FORCE ROW LEVEL SECURITY does not apply meanwhile.
  virtual void RunAsOwner(bool runs_routines, absl::FunctionRef<void()> action) = 0;

  // Valid until ReleaseSnapshots.
  const CatalogSnapshot& GetCatalogSnapshot();
  // For privileges and memberships, whose loss applies at once, also where the catalogs show an older
  // version.
  const CatalogSnapshot& GetLatestCatalogSnapshot();
  // Call at the end of each statement if the context outlives it.
  void ReleaseSnapshots() { snapshots_.clear(); }
  std::vector<Oid> GetSearchPathOids();
  // Whether search_path names the temporary schema before any other that exists, which makes new objects
  // temporary.
  bool IsTemporarySchemaFirst();

  const std::vector<EnumLabel>* FindEnumLabels(Oid enum_type) override;
  std::span<const CompositeField> GetCompositeFields(Oid composite_type) override;
  std::optional<Oid> FindObjectOid(Oid alias_type, std::string_view name) override;
  std::optional<std::string> FindObjectName(Oid alias_type, Oid object) override;
  std::vector<std::string> GetSearchPath(bool include_implicit) override;

  // The session overrides these two to refuse read-only transactions, to remember currval() and for reruns.
  int64_t AdvanceSequence(Oid sequence) override;
  void SetSequenceValue(Oid sequence, int64_t value, bool is_called) override;
  // For queries. The session overrides it for reruns.
  virtual SequencePosition ReadSequencePosition(const Table& sequence) {
    return GetCatalogTransaction().GetSequencePosition(sequence);
  }

  // The referential actions that are running. PostgreSQL runs each in a trigger, so pg_trigger_depth counts
  // them.
  uint16_t referential_action_depth = 0;
  Oid referential_action_caller_oid = 0;  // While one runs: the role that was current before the outermost.

 protected:
  // Throws 42501 unless the current role has one of the privileges.
  const Table& GetSequence(Oid sequence, uint16_t sufficient_privileges);
  // The same, for nextval and setval.
  const Table& LockSequence(Oid sequence, uint16_t sufficient_privileges);

 private:
  std::optional<Oid> FindRoutineBySignature(std::string_view text);

  std::vector<std::shared_ptr<const CatalogSnapshot>> snapshots_;  // The last one is the newest.
};

}  // namespace tusker::sql
