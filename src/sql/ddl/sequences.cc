#include "sql/ddl/sequences.h"

#include <limits>

#include "sql/ddl/statements.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

const ast::Option* FindOption(std::span<const ast::Option> options, std::string_view name) {
  const ast::Option* found = nullptr;
  for (const ast::Option& option : options) {
    if (option.name != name) continue;
    if (found != nullptr) ThrowError(sqlstate::kSyntaxError, "conflicting or redundant options");
    found = &option;
  }
  return found;
}

int64_t ParseInteger(const ast::Option& option) {
  TypeContext context;
  memory::Arena arena;
  return ParseText(oid::kInt8, option.value, context, arena).GetInteger();
}

int64_t GetTypeMaximum(Oid type) {
  if (type == oid::kInt2) return std::numeric_limits<int16_t>::max();
  return type == oid::kInt4 ? std::numeric_limits<int32_t>::max() : std::numeric_limits<int64_t>::max();
}

int64_t GetTypeMinimum(Oid type) { return -GetTypeMaximum(type) - 1; }

void CheckWithinBounds(const SequenceOptions& sequence, std::string_view label, int64_t value) {
  if (value < sequence.min_value) {
    ThrowError(sqlstate::kInvalidParameterValue, "{} value ({}) cannot be less than MINVALUE ({})", label,
               value, sequence.min_value);
  }
  if (value > sequence.max_value) {
    ThrowError(sqlstate::kInvalidParameterValue, "{} value ({}) cannot be greater than MAXVALUE ({})", label,
               value, sequence.max_value);
  }
}

void ApplyBounds(std::span<const ast::Option> options, Oid old_type, SequenceOptions& sequence) {
  const bool is_new = old_type == 0;
  const bool is_ascending = sequence.increment > 0;
  const int64_t type_maximum = GetTypeMaximum(sequence.type_oid);
  const int64_t type_minimum = GetTypeMinimum(sequence.type_oid);
  if (!is_new && sequence.max_value == GetTypeMaximum(old_type)) sequence.max_value = type_maximum;
  if (!is_new && sequence.min_value == GetTypeMinimum(old_type)) sequence.min_value = type_minimum;

  const auto apply_bound = [&](std::string_view name, std::string_view label, int64_t default_value,
                               int64_t& bound) {
    const ast::Option* option = FindOption(options, name);
    if (option != nullptr || is_new) {
      bound = option != nullptr && option->has_value ? ParseInteger(*option) : default_value;
    }
    if (bound < type_minimum || bound > type_maximum) {
      ThrowError(sqlstate::kInvalidParameterValue, "{} ({}) is out of range for sequence data type {}", label,
                 bound, FormatTypeName(sequence.type_oid));
    }
  };
  apply_bound("maxvalue", "MAXVALUE", is_ascending ? type_maximum : -1, sequence.max_value);
  apply_bound("minvalue", "MINVALUE", is_ascending ? 1 : type_minimum, sequence.min_value);
  if (sequence.min_value >= sequence.max_value) {
    ThrowError(sqlstate::kInvalidParameterValue, "MINVALUE ({}) must be less than MAXVALUE ({})",
               sequence.min_value, sequence.max_value);
  }
}

// Applies all but OWNED BY. A new sequence has no type yet. Returns the value to restart at, if any.
std::optional<int64_t> ApplyOptions(const SchemaChange& change, std::span<const ast::Option> options,
                                    Oid type, SequenceOptions& sequence) {
  const Oid old_type = sequence.type_oid;
  if (const ast::Option* option = FindOption(options, "as")) type = change.OpenType(*option->type).oid;
  if (type != 0) sequence.type_oid = type;
  if (!IsIntegerType(sequence.type_oid)) {
    ThrowError(sqlstate::kInvalidParameterValue, "sequence type must be smallint, integer, or bigint");
  }
  if (const ast::Option* option = FindOption(options, "increment"))
    sequence.increment = ParseInteger(*option);
  if (sequence.increment == 0) ThrowError(sqlstate::kInvalidParameterValue, "INCREMENT must not be zero");
  if (const ast::Option* option = FindOption(options, "cycle"))
    sequence.is_cyclic = GetBooleanOption(*option);
  if (const ast::Option* option = FindOption(options, "cache")) sequence.cache_size = ParseInteger(*option);
  if (sequence.cache_size <= 0) {
    ThrowError(sqlstate::kInvalidParameterValue, "CACHE ({}) must be greater than zero", sequence.cache_size);
  }
  ApplyBounds(options, old_type, sequence);
  if (old_type == 0) sequence.start_value = sequence.increment > 0 ? sequence.min_value : sequence.max_value;
  if (const ast::Option* option = FindOption(options, "start")) sequence.start_value = ParseInteger(*option);
  CheckWithinBounds(sequence, "START", sequence.start_value);

  const ast::Option* restart = FindOption(options, "restart");
  if (restart == nullptr) return std::nullopt;
  const int64_t restart_value = restart->has_value ? ParseInteger(*restart) : sequence.start_value;
  CheckWithinBounds(sequence, "RESTART", restart_value);
  return restart_value;
}

void ApplyOwner(const SchemaChange& change, std::span<const ast::Option> options, Table& sequence) {
  const ast::Option* option = FindOption(options, "owned_by");
  if (option == nullptr) return;
  if (change.GetCatalog()->IsIdentitySequence(sequence)) {
    ThrowError(sqlstate::kFeatureNotSupported, "cannot change ownership of identity sequence");
  }
  const ast::NameList names = option->names;
  sequence.sequence->owner_table_oid = 0;
  if (names.size() == 1 && names[0] == "none") return;
  if (names.size() < 2) ThrowError(sqlstate::kSyntaxError, "invalid OWNED BY option");
  const TablePointer owner = change.OpenTable(
      {.schema = names.size() > 2 ? names[names.size() - 3] : "", .name = names[names.size() - 2]},
      TableLockMode::kAccessShare);
  if (owner->schema_oid != sequence.schema_oid) {
    ThrowError(sqlstate::kObjectNotInPrerequisiteState,
               "sequence must be in same schema as table it is linked to");
  }
  sequence.sequence->owner_table_oid = owner->oid;
  sequence.sequence->owner_column_index = owner->GetColumnIndex(names.back());
}

Table MakeSequence(const SchemaChange& change, Oid schema_oid, std::string_view name, Oid type,
                   std::span<const ast::Option> options) {
  Table table{.oid = change.AllocateOid(),
              .schema_oid = schema_oid,
              .name = std::string(name),
              .kind = TableKind::kSequence,
              .sequence = SequenceOptions()};
  const std::optional<int64_t> restart_value = ApplyOptions(change, options, type, *table.sequence);
  table.sequence->counter_id = table.oid;
  table.sequence->restart_value = restart_value.value_or(table.sequence->start_value);
  return table;
}

// The old counter keeps its position, in case the transaction rolls back.
void ReplaceCounter(const SchemaChange& change, SequenceOptions& sequence, int64_t restart_value) {
  change.GetTransaction().DropSequence(sequence.counter_id);
  sequence.counter_id = change.AllocateOid();
  sequence.restart_value = restart_value;
}

}  // namespace

Oid CreateOwnedSequence(const SchemaChange& change, const Table& table, int column_index,
                        std::span<const ast::Option> options) {
  const Column& column = table.columns[column_index];
  if (!IsIntegerType(column.type_oid)) {
    ThrowError(sqlstate::kInvalidParameterValue, "identity column type must be smallint, integer, or bigint");
  }
  const ast::Option* name_option = FindOption(options, "sequence_name");
  const std::string name = name_option != nullptr ? std::string(name_option->names.back())
                                                  : change.ChooseRelationName(table, column.name, "seq");
  change.ClaimRelationName(table.schema_oid, name);
  Table sequence = MakeSequence(change, table.schema_oid, name, column.type_oid, options);
  sequence.sequence->owner_table_oid = table.oid;
  sequence.sequence->owner_column_index = column_index;
  return change.PutTable(std::move(sequence))->oid;
}

void ChangeSequence(const SchemaChange& change, Oid sequence_oid, std::span<const ast::Option> options,
                    Oid new_type) {
  change.Lock(sequence_oid, TableLockMode::kShareRowExclusive);
  change.EditTable(sequence_oid, [&](Table& table) {
    CatalogTransaction& catalog = change.GetContext().catalog;
    const SequencePosition position = catalog.GetSequencePosition(table);
    const std::optional<int64_t> restart_value = ApplyOptions(change, options, new_type, *table.sequence);
    ApplyOwner(change, options, table);
    if (restart_value.has_value()) return ReplaceCounter(change, *table.sequence, *restart_value);
    CheckWithinBounds(*table.sequence, "RESTART", position.last_value);
    const auto is_owner_option = [](const ast::Option& option) { return option.name == "owned_by"; };
    if (new_type == 0 && std::ranges::all_of(options, is_owner_option)) return;
    // A rollback also takes back the values that the new options have produced.
    ReplaceCounter(change, *table.sequence, position.last_value);
    if (position.is_called) catalog.SetSequencePosition(table, position);
  });
}

void RestartSequence(const SchemaChange& change, Oid sequence_oid) {
  const ast::Option restart{.name = "restart"};
  ChangeSequence(change, sequence_oid, {&restart, 1});
}

void CreateSequence(SchemaChange& change, const ast::CreateSequenceStatement& statement) {
  const Oid schema_oid = change.OpenCreationSchema(statement.sequence, statement.persistence);
  if (!change.ClaimRelationName(schema_oid, statement.sequence.name, statement.if_not_exists)) return;
  Table sequence = MakeSequence(change, schema_oid, statement.sequence.name, oid::kInt8, statement.options);
  ApplyOwner(change, statement.options, sequence);
  change.PutTable(std::move(sequence));
}

void AlterSequence(SchemaChange& change, const ast::AlterSequenceStatement& statement) {
  const TablePointer sequence = change.OpenTable(statement.sequence, TableLockMode::kShareRowExclusive,
                                                 TableKind::kSequence, statement.if_exists);
  if (sequence != nullptr) ChangeSequence(change, sequence->oid, statement.options);
}

}  // namespace tusker::sql
