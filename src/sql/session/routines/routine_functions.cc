// The methods of SessionContext through which expressions and table writers call routines.
#include "io/fiber.h"
#include "sql/catalog/row_security.h"
#include "sql/plpgsql/compiler.h"
#include "sql/session/routines/routine_call.h"
#include "sql/session/session_roles.h"
#include "sql/types/array.h"

namespace tusker::sql {
namespace {

// A function in FROM that does not return a set.
class SingleRowGenerator final : public RowGenerator {
 public:
  explicit SingleRowGenerator(std::span<const Value> row) : row_(row) {}

  bool GenerateRow(memory::Arena& /*row_arena*/, Value* columns) override {
    std::copy(row_.begin(), row_.end(), columns);
    return !std::exchange(row_, {}).empty();
  }

 private:
  std::span<const Value> row_;
};

std::string_view GetEventName(uint8_t event) {
  if (event == trigger_type::kInsert) return "INSERT";
  if (event == trigger_type::kUpdate) return "UPDATE";
  return event == trigger_type::kDelete ? "DELETE" : "TRUNCATE";
}

// TG_ARGV, whose subscripts start at 0.
Value MakeTriggerArguments(const Trigger& trigger, memory::Arena& arena) {
  if (trigger.arguments.empty()) return Value::Null();
  const std::span<Value> elements = arena.NewArray<Value>(trigger.arguments.size());
  std::transform(trigger.arguments.begin(), trigger.arguments.end(), elements.begin(), Value::FromBytes);
  return MakeVector(oid::kText, elements, arena);
}

}  // namespace

Value SessionContext::CallRoutine(const FunctionCall& call, const Value* arguments) {
  const RoutineSignature& signature = *call.function->routine;
  RoutineCall routine(session_);
  return routine
      .Run(routine.LoadProgram(signature, call.argument_types), {arguments, signature.result_fields})
      .CopyTo(call.arena);
}

RowGenerator* SessionContext::OpenRoutine(const FunctionCall& call, const Value* arguments) {
  const RowShape fields = call.function->routine->result_fields;
  RoutineCall routine(session_);
  const plpgsql::Program& program = routine.LoadProgram(*call.function->routine, call.argument_types);
  if (program.returns_set) {
    auto* rows = call.arena.New<plpgsql::ResultSet>(
        routine.GetContext(), fields,
        program.result_type.domain != oid::kInvalid ? program.result_type : call.result_type);
    routine.Run(program, {arguments, fields, rows});
    return rows;
  }
  const Value result = routine.Run(program, {arguments, fields}).CopyTo(call.arena);
  return call.arena.New<SingleRowGenerator>(fields.empty() ? std::span(call.arena.New<Value>(result), 1)
                                            : result.IsNull()
                                                ? call.arena.NewArray<Value>(fields.size())
                                                : plpgsql::UnpackRecord(result, call.arena).values);
}

void SessionContext::RunAsOwner(bool runs_routines, absl::FunctionRef<void()> action) {
  const SettingsPointer initial = session_.data.settings;
  const bool switches_role = !IsOwnerCurrent();
  const auto apply = [&](bool has_owner_rights, std::string_view ignores_force) {
    if (switches_role) SetOwnerRights(session_, has_owner_rights);
    if (!runs_routines) return;
    session_.block.ChangeSettings(
        [&](const Settings& settings) {
          return settings.WithResetValue(kIgnoresForceSettingName, ignores_force);
        },
        /*is_local=*/true);
  };
  const auto restore_role = [&] {
    const io::InterruptionScope no_interruption;
    apply(/*has_owner_rights=*/false, initial->Find(kIgnoresForceSettingName).value_or(""));
  };
  apply(/*has_owner_rights=*/true, "on");
  try {
    action();
  } catch (...) {
    restore_role();
    throw;
  }
  restore_role();
}

Value SessionContext::CallTrigger(const TriggerCall& call, memory::Arena& arena) {
  const Trigger& trigger = call.trigger;
  const bool is_before = (trigger.type & trigger_type::kBefore) != 0;
  const bool is_row = (trigger.type & trigger_type::kRow) != 0;
  RoutineCall routine(session_, /*allows_transaction_control=*/false, &call.table);
  const plpgsql::Program& program = routine.LoadProgram({.oid = trigger.routine_oid}, {});
  const Value inputs[] = {call.new_row,
                          call.old_row,
                          Value::FromBytes(trigger.name),
                          Value::FromBytes(is_before ? "BEFORE" : "AFTER"),
                          Value::FromBytes(is_row ? "ROW" : "STATEMENT"),
                          Value::FromBytes(GetEventName(call.event)),
                          Value::FromInteger(call.table.oid),
                          Value::FromBytes(call.table.name),
                          Value::FromBytes(call.table.name),
                          Value::FromBytes(GetCatalogSnapshot().FindSchema(call.table.schema_oid)->name),
                          Value::FromInteger(std::ssize(trigger.arguments)),
                          MakeTriggerArguments(trigger, routine.GetVariableArena())};
  static_assert(std::size(inputs) == std::size(plpgsql::kTriggerInputs));
  RowShape fields = is_before && is_row ? program.variables[program.input_slots[0]].fields : RowShape();
  // The caller checks the domains, and only of the values that have changed.
  if (std::ranges::any_of(fields, [](const RowField& field) { return field.type.domain != oid::kInvalid; })) {
    const std::span<RowField> base_fields = routine.GetVariableArena().NewArray<RowField>(fields.size());
    std::ranges::copy(fields, base_fields.begin());
    for (RowField& field : base_fields) field.type = field.type.GetBase();
    fields = base_fields;
  }
  const Value result = routine.Run(program, {inputs, fields});
  return is_before && is_row ? result.CopyTo(arena) : Value::Null();
}

}  // namespace tusker::sql
