#include <algorithm>

#include "sql/catalog/identifiers.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/stored_expression.h"
namespace tusker::sql {
namespace {

// Leaves room for 20 successive labels between two neighbors, while 2,000 labels still fit in four bytes.
constexpr int64_t kRankStep = int64_t{1} << 20;

using LabelIterator = std::vector<EnumLabel>::iterator;

LabelIterator FindLabel(UserType& type, std::string_view name) {
  return std::find_if(type.labels.begin(), type.labels.end(),
                      [&](const EnumLabel& label) { return label.name == name; });
}

LabelIterator GetLabel(UserType& type, std::string_view name) {
  const auto label = FindLabel(type, name);
  if (label == type.labels.end()) {
    ThrowError(sqlstate::kInvalidParameterValue, "\"{}\" is not an existing enum label", name);
  }
  return label;
}

void CheckLabelLength(std::string_view name) {
  if (name.size() <= kMaxIdentifierBytes) return;
  throw Error(sqlstate::kInvalidName, fmt::format("invalid enum label \"{}\"", name))
      .WithDetail(fmt::format("Labels must be {} bytes or less.", kMaxIdentifierBytes));
}

void InsertLabel(UserType& type, LabelIterator next, std::string_view name) {
  int64_t rank = kRankStep;
  if (next == type.labels.end()) {
    if (!type.labels.empty()) rank += type.labels.back().rank;
  } else if (next == type.labels.begin()) {
    rank = next->rank - kRankStep;
  } else {
    const int64_t previous_rank = std::prev(next)->rank;
    rank = previous_rank + (next->rank - previous_rank) / 2;
    if (rank == previous_rank) {
      ThrowError(sqlstate::kProgramLimitExceeded, "too many labels have been added before enum label \"{}\"",
                 next->name);
    }
  }
  type.labels.insert(next, {rank, std::string(name)});
}

}  // namespace

void CreateEnum(SchemaChange& change, const ast::CreateEnumStatement& statement) {
  UserType type{.schema_oid = change.OpenCreationSchema(statement.type),
                .name = std::string(statement.type.name)};
  change.RequireUnusedTypeName(type.schema_oid, type.name);
  for (const std::string_view name : statement.labels) {
    CheckLabelLength(name);
    if (FindLabel(type, name) != type.labels.end()) {
      ThrowError(sqlstate::kUniqueViolation, "enum label \"{}\" is listed more than once", name);
    }
    InsertLabel(type, type.labels.end(), name);
  }
  type.oid = change.AllocateOid();
  change.GetContext().catalog.PutUserType(std::move(type));
}

void AlterEnum(SchemaChange& change, const ast::AlterEnumStatement& statement) {
  using Action = ast::AlterEnumStatement::Action;
  UserType type = change.OpenUserType(statement.type, statement.action == Action::kRename
                                                          ? TableLockMode::kAccessExclusive
                                                          : TableLockMode::kExclusive);
  CheckLabelLength(statement.new_label);
  if (FindLabel(type, statement.new_label) != type.labels.end()) {
    return change.ThrowOrSkip(statement.if_not_exists, sqlstate::kDuplicateObject,
                              fmt::format("enum label \"{}\" already exists", statement.new_label));
  }
  if (statement.action == Action::kAddLast) {
    InsertLabel(type, type.labels.end(), statement.new_label);
  } else if (statement.action == Action::kRename) {
    GetLabel(type, statement.existing_label)->name = statement.new_label;
    UpdateDefinitions(change, type);
  } else {
    const auto neighbor = GetLabel(type, statement.existing_label);
    InsertLabel(type, statement.action == Action::kAddAfter ? std::next(neighbor) : neighbor,
                statement.new_label);
  }
  change.GetContext().catalog.PutUserType(std::move(type));
}

}  // namespace tusker::sql
