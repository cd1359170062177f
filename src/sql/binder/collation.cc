#include "sql/binder/collation.h"

#include <algorithm>

#include "common/error.h"
#include "io/fiber.h"
#include "sql/functions/collated_functions.h"
#include "sql/functions/routine_signature.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

bool HasCollatableOperand(std::span<BoundExpression* const> operands) {
  return std::ranges::any_of(operands,
                             [](const BoundExpression* each) { return IsCollatable(each->type.oid); });
}

// Whether `operand` has "C" from its column, its subquery or its type, and not from its arguments.
bool HasOwnAsciiCollation(const BoundStatement& statement, const BoundExpression& operand) {
  if (statement.has_ascii_names && operand.type.oid == oid::kName) return true;
  if (operand.collate_clause == CollationKind::kImplicitDefault) return false;
  if (operand.kind == ExpressionKind::kColumn) {
    const BoundColumn& column = statement.columns[operand.index];
    return column.has_ascii_collation && !(statement.has_ascii_names && column.has_type_collation);
  }
  if (operand.subquery != nullptr)
    return HasAsciiCollation(statement, {&operand.subquery->outputs[0].expression, 1});
  if (statement.has_ascii_names) return false;
  const RoutineSignature* routine = operand.function != nullptr ? operand.function->routine : nullptr;
  if (routine != nullptr) return IsNameType(operand.type.oid) && !routine->has_default_collation;
  return IsNameType(operand.type.oid) && !HasCollatableOperand(operand.arguments);
}

CollationKind DeriveCollation(const BoundStatement& statement, std::span<BoundExpression* const> operands) {
  io::CheckStackDepth();
  CollationKind result = CollationKind::kDefault;
  for (const BoundExpression* operand : operands) {
    if (!IsCollatable(operand->type.oid) && operand->type.oid != oid::kUnknown) continue;
    if (HasOwnAsciiCollation(statement, *operand)) result = std::max(result, CollationKind::kImplicitAscii);
    result = std::max(result, operand->collate_clause != CollationKind::kDefault
                                  ? operand->collate_clause
                                  : DeriveCollation(statement, operand->arguments));
  }
  return result;
}

}  // namespace

bool IsNameType(Oid type) { return type == oid::kName || GetElementType(type) == oid::kName; }

CollationKind ResolveCollateClause(std::string_view name, Oid type) {
  if (type != oid::kUnknown && !IsCollatable(type))
    ThrowError(sqlstate::kDatatypeMismatch, "collations are not supported by type {}", FormatTypeName(type));
  if (name == "default" || name == "C.utf8") return CollationKind::kExplicitDefault;
  if (name == "C" || name == "POSIX" || name == "ucs_basic") return CollationKind::kExplicitAscii;
  ThrowError(sqlstate::kUndefinedObject, "collation \"{}\" for encoding \"UTF8\" does not exist", name);
}

bool HasAsciiCollation(const BoundStatement& statement, std::span<BoundExpression* const> operands) {
  const CollationKind kind = DeriveCollation(statement, operands);
  return kind == CollationKind::kImplicitAscii || kind == CollationKind::kExplicitAscii;
}

bool HasDefaultCollation(const BoundStatement& statement, std::span<BoundExpression* const> operands) {
  return HasCollatableOperand(operands) && !HasAsciiCollation(statement, operands);
}

bool HasAsciiResult(const BoundStatement& statement, const Function& function, Oid result_type,
                    std::span<BoundExpression* const> arguments) {
  if (statement.has_ascii_names) return HasAsciiCollation(statement, arguments);
  if (function.routine != nullptr && IsNameType(result_type)) return !function.routine->has_default_collation;
  return HasCollatableOperand(arguments) ? HasAsciiCollation(statement, arguments) : IsNameType(result_type);
}

const Function* ApplyCollation(const BoundStatement& statement, const Function* function,
                               std::span<BoundExpression* const> operands) {
  // In an ASCII database both are the same, and must keep matching the same indexes.
  if (GetCharacterLocale() == CharacterLocale::kAscii) return function;
  const Function* variant = FindAsciiVariant(*function);
  return variant != nullptr && HasAsciiCollation(statement, operands) ? variant : function;
}

}  // namespace tusker::sql
