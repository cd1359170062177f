#include "sql/table/domain_check.h"

#include "common/error.h"
#include "io/fiber.h"
#include "sql/catalog/type_lookup.h"
#include "sql/table/write_program.h"
#include "sql/types/array.h"

namespace tusker::sql {
namespace {

bool SatisfiesCheck(ExecutionContext& context, const WriteProgram::Check& check, Value value) {
  memory::Arena arena(context.accountant, memory::Consumer::kOperators);
  EvaluationState state{context.functions, &arena, &value};
  const Value result = check.expression->Evaluate(state);
  return result.IsNull() || result.GetBool();
}

// Errors name `named_domain`, which is `domain` or is based on it.
void CheckValue(ExecutionContext& context, const CatalogSnapshot& catalog, Oid domain, Value value,
                Oid named_domain) {
  io::CheckStackDepth();
  if (IsArrayType(domain)) {
    if (value.IsNull()) return;
    const ArrayView array(value);
    for (size_t index = 0; index < array.GetElementCount(); ++index) {
      context.functions.CheckInterrupts();
      CheckValue(context, catalog, GetElementType(domain), array.GetElement(index), GetElementType(domain));
    }
    return;
  }
  const Table* table = FindTypeRelation(catalog, domain);
  if (table == nullptr) ThrowError(sqlstate::kUndefinedObject, "type with OID {} does not exist", domain);
  const Column& column = table->columns[0];
  const auto make_error = [&](SqlState state, std::string_view constraint_name) {
    const std::string name = FormatTypeName(named_domain, &context.functions);
    Error error(state, constraint_name.empty()
                           ? fmt::format("domain {} does not allow null values", name)
                           : fmt::format("value for domain {} violates check constraint \"{}\"", name,
                                         constraint_name));
    error.schema_name = catalog.FindSchema(table->schema_oid)->name;
    error.constraint_name = constraint_name;
    return error;
  };
  if (column.is_not_null && value.IsNull()) throw make_error(sqlstate::kNotNullViolation, "");
  if (column.domain_oid != 0) CheckValue(context, catalog, column.domain_oid, value, named_domain);
  if (table->constraints.empty()) return;
  const WriteProgram& program = WriteProgram::Get(context, *table);
  program.check_calls.RequireExecution(context);
  for (const WriteProgram::Check& check : program.checks) {
    if (!check.TrustsStoredRows(context.functions) && !SatisfiesCheck(context, check, value))
      throw make_error(sqlstate::kCheckViolation, check.constraint->name);
  }
}

}  // namespace

void CheckDomainValue(ExecutionContext& context, Oid domain, Value value) {
  CheckValue(context, context.functions.GetLatestCatalogSnapshot(), domain, value, domain);
}

bool SatisfiesDomainCheck(ExecutionContext& context, const Table& domain, Oid constraint_oid, Value value) {
  return std::ranges::all_of(
      WriteProgram::Get(context, domain).checks, [&](const WriteProgram::Check& check) {
        return check.constraint->oid != constraint_oid || SatisfiesCheck(context, check, value);
      });
}

}  // namespace tusker::sql
