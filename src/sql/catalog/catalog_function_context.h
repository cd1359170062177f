#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog_transaction.h"
#include "sql/functions/function_context.h"

namespace tusker::sql {

// The part of a FunctionContext that the catalog answers. The session's context derives from it, and the
// functions of sql/system downcast to it.
class CatalogFunctionContext : public FunctionContext {
 public:
  virtual CatalogTransaction& GetCatalogTransaction() = 0;
  // The value of the search_path setting.
  virtual std::string_view GetSearchPathSetting() = 0;

  // Valid until ReleaseSnapshots.
  const CatalogSnapshot& GetCatalogSnapshot();
  // Call at the end of each statement if the context outlives it.
  void ReleaseSnapshots() { snapshots_.clear(); }
  std::vector<Oid> GetSearchPathOids();

  const std::vector<EnumLabel>* FindEnumLabels(Oid enum_type) override;
  std::optional<Oid> FindObjectOid(Oid alias_type, std::string_view name) override;
  std::optional<std::string> FindObjectName(Oid alias_type, Oid object) override;
  std::vector<std::string> GetSearchPath(bool include_implicit) override;

  // The session overrides these two to refuse read-only transactions and to remember currval(), and calls
  // them from its overrides.
  int64_t AdvanceSequence(Oid sequence) override;
  void SetSequenceValue(Oid sequence, int64_t value, bool is_called) override;

 private:
  const Table& GetSequence(Oid sequence);

  std::vector<std::shared_ptr<const CatalogSnapshot>> snapshots_;  // The last one is the newest.
};

}  // namespace tusker::sql
