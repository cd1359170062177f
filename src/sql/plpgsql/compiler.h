// Compiles the body of a routine. It checks the syntax and resolves the types of variables. Statements are
// bound and planned when they first run. Results live in `arena`, and do not point into the catalog.
#pragma once

#include "sql/binder/binder.h"
#include "sql/catalog/routine.h"
#include "sql/plpgsql/program.h"

namespace tusker::sql::plpgsql {

// The inputs of a trigger function, in this order.
inline constexpr RowField kTriggerInputs[] = {
    {"new", oid::kRecord},           {"old", oid::kRecord},      {"tg_name", oid::kName},
    {"tg_when", oid::kText},         {"tg_level", oid::kText},   {"tg_op", oid::kText},
    {"tg_relid", oid::kOid},         {"tg_relname", oid::kName}, {"tg_table_name", oid::kName},
    {"tg_table_schema", oid::kName}, {"tg_nargs", oid::kInt4},   {"tg_argv", oid::kTextArray}};

// What a program depends on besides the routine itself.
struct CallProperties {
  std::span<const Type> argument_types;  // One for each input parameter. They decide the polymorphic types.
  bool has_ascii_collation = false;
  bool has_default_collation = false;
  const Table* trigger_table = nullptr;  // That of NEW and OLD.
  bool is_validation = false;            // There is no call: the routine is being created.
  BindingRules rules = BindingRules::kCurrent;
};

// From the setting plpgsql.variable_conflict.
VariableConflict GetDefaultVariableConflict(FunctionContext& functions);

// Without `includes_body`, Program::block is null.
const Program& CompileRoutine(const Routine& routine, const CallProperties& call, const BindContext& context,
                              memory::Arena& arena, bool includes_body = true);

// For DO.
const Program& CompileAnonymousBlock(std::string_view body, const BindContext& context, memory::Arena& arena);

// Throws what a call would throw about the body's syntax and declarations. For an SQL routine, also binds its
// queries and checks their result type.
void ValidateRoutine(const Routine& routine, const BindContext& context);

}  // namespace tusker::sql::plpgsql
