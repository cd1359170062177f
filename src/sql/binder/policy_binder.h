#pragma once

#include "sql/binder/binder_part.h"

namespace tusker::sql {

// Adds the policies of row-level security to the tables of a statement.
class PolicyBinder : BinderPart {
 public:
  using BinderPart::BinderPart;

  // Restricts `item`, a kTable, to the rows that `command` may use.
  void RestrictRows(BoundFrom& item, PolicyCommand command);
  // `reads_rows` says whether the statement needs the SELECT privilege on its target.
  void RestrictModification(BoundModification& modification, bool reads_rows);

 private:
  enum class Usage : uint8_t { kFilter, kCheckExistingRow, kCheckNewRow };

  Oid GetRoleOid() const;
  bool AppliesPolicies(const Table& table) const;
  // The result of a check is true, or it throws 42501.
  BoundExpression* BindPolicies(BoundFrom& item, PolicyCommand command, Usage usage);
  BoundExpression* BindCondition(BoundFrom& item, std::string_view query_text);

  std::vector<const Table*> expanded_tables_;  // Those whose policies are being bound.
};

}  // namespace tusker::sql
