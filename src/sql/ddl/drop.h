#pragma once

#include <set>
#include <string>

#include "sql/ddl/schema_change.h"

namespace tusker::sql {

struct StoredDefinition;

// Drops objects with their parts. An independent object that depends on one is dropped too with CASCADE, and
// is otherwise an error (2BP01). Each method locks what it drops, and does nothing if that is already gone.
class ObjectDropper {
 public:
  ObjectDropper(const SchemaChange& change, bool is_cascade) : change_(change), is_cascade_(is_cascade) {}

  // Says that the statement drops this relation too, so that it does not count as a dependent.
  void AddTarget(Oid relation_oid) { targets_.insert(relation_oid); }

  void DropRelation(Oid oid);
  void DropIndex(Oid table_oid, Oid index_oid);
  void DropConstraint(Oid table_oid, Oid constraint_oid);
  void DropColumn(Oid table_oid, int column_index);
  void DropUserType(Oid oid);
  void DropRoutine(Oid oid);
  void DropSchema(Oid oid);
  void DropExtension(const Schema& schema, const Extension& extension);  // In extensions.cc.

 private:
  // The arguments describe objects: "view v", "table t".
  void AllowCascade(const std::string& dependent, const std::string& dropped) const;
  std::string Describe(const Table& table) const;
  TablePointer LockExclusively(Oid oid) const;
  // With CASCADE, locks the relations that are to be affected, so that they still are when they are changed.
  void LockDependents(absl::FunctionRef<bool(const Table&)> is_dependent) const;

  void DropReferences(const Table& table, const std::string& dropped,
                      absl::FunctionRef<bool(const Constraint&)> is_affected);
  void DropOwnedSequences(Oid table_oid, int column_index);
  // Drops the columns, attributes and domains that have the type that the object defines.
  void DropColumnsWithType(Oid object_oid, const std::string& dropped);
  void DropSequenceDefaults(Oid sequence_oid, const std::string& dropped);

  // drop_routines.cc
  void DropDependentTriggers(const Table& table, const std::string& dropped,
                             absl::FunctionRef<bool(const Trigger&)> is_dependent);
  void DropDependentRoutines(const std::string& dropped,
                             absl::FunctionRef<bool(const Routine&)> is_dependent);
  void DropRoutinesWithType(Oid object_oid, const std::string& dropped);

  // drop_definitions.cc
  // Drops the views, routines, defaults, generated columns, checks, indexes and triggers whose text uses an
  // object. `name` is the object's.
  void DropDependentDefinitions(Oid object_oid, std::string_view name, const std::string& dropped,
                                absl::FunctionRef<bool(const ViewDependency&)> is_affected = IsAnyDependency);
  void DropDefinition(const StoredDefinition& definition, const std::string& dropped);
  void DropDefault(const Table& table, size_t column_index, const std::string& dropped);
  static bool IsAnyDependency(const ViewDependency& /*dependency*/) { return true; }

  const SchemaChange& change_;
  const bool is_cascade_;
  std::set<Oid> targets_;
};

}  // namespace tusker::sql
