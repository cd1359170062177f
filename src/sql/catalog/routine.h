// The descriptor of a function or procedure. The rules at the top of descriptors.h apply.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "sql/catalog/catalog_snapshot.h"
#include "sql/functions/function.h"
#include "sql/functions/routine_signature.h"
#include "sql/parser/routine_kinds.h"

namespace tusker::sql {

// A table's row type is record, with the table.
struct RoutineType {
  Oid oid = oid::kVoid;
  Oid table_oid = 0;
  Oid domain_oid = 0;  // See Type::domain.
  TUSKER_FIELDS(oid, table_oid, domain_oid)

  // As pg_proc shows it.
  Oid GetDeclaredOid() const {
    return domain_oid != 0 ? domain_oid : table_oid != 0 ? GetRelationType(table_oid) : oid;
  }

  bool operator==(const RoutineType&) const = default;
};

struct RoutineParameter {
  std::string name;
  RoutineType type;
  ParameterMode mode = ParameterMode::kIn;
  std::string default_expression;
  TUSKER_FIELDS(name, type, mode, default_expression)
};

// kNative is a function of an extension. Its body is the name of the extension.
enum class RoutineLanguage : uint8_t { kSql, kPlpgsql, kNative };

struct Routine {
  static constexpr double kDefaultCost = 100;
  static constexpr double kDefaultRowCount = 1000;  // Of a set.

  Oid oid = 0;
  Oid schema_oid = 0;
  std::string name;
  Oid owner_oid = kOwnerRoleOid;
  bool is_procedure = false;
  RoutineLanguage language = RoutineLanguage::kPlpgsql;
  std::vector<RoutineParameter> parameters;
  RoutineType result_type;  // Record with several output parameters, or with any for a procedure.
  bool returns_set = false;
  std::string body;
  Volatility volatility = Volatility::kVolatile;
  bool is_strict = false;
  bool is_security_definer = false;
  std::vector<std::pair<std::string, std::string>> settings;  // They apply while it runs.
  // These four have no effect.
  bool is_leakproof = false;
  char parallel_safety = 'u';
  double cost = kDefaultCost;
  double row_count = 0;
  std::string comment;
  // Unless this is kString, `body` is stored text: see binder/stored_definition.h.
  RoutineBodyForm body_form = RoutineBodyForm::kString;
  std::vector<ViewDependency> body_dependencies;  // The objects of any kind that such a body uses.
  // False if an earlier release or a dump's restore has created it. See TypeContext::AcceptsEarlierSpellings.
  bool has_current_spellings = false;
  uint32_t semantics_version = 0;            // Of its stored texts. See earlier_definitions.h.
  bool has_current_name_collations = false;  // False if 0.2.0 or earlier has created it, even once replaced.
  // Its parameters have the collations of their types, as in PostgreSQL's SQL-standard bodies. False for a
  // string body, and for a body of an earlier release, on whose results indexes and stored values may depend.
  bool ignores_argument_collation = false;
  TUSKER_FIELDS(oid, schema_oid, name, owner_oid, is_procedure, language, parameters, result_type,
                returns_set, body, volatility, is_strict, is_security_definer, settings, is_leakproof,
                parallel_safety, cost, row_count, comment, body_form, body_dependencies,
                has_current_spellings, semantics_version, has_current_name_collations,
                ignores_argument_collation)

  std::vector<RoutineType> GetInputTypes() const;
  // Whether a parameter or the result has the type that the object defines, or an array of it.
  bool UsesType(Oid object_oid) const;
  size_t EstimateMemoryBytes() const;
};

// The inverse of RoutineType::GetDeclaredOid.
RoutineType MakeRoutineType(const CatalogSnapshot& catalog, Oid declared_oid);

// The columns that are not dropped. The names point into `table`.
std::vector<RowField> GetRowFields(const Table& table);
// The index of the column that is element `field_index` of those.
int GetFieldColumnIndex(const Table& table, size_t field_index);

// The routines that a possibly qualified name can mean, in the order of the search path.
std::vector<const Routine*> FindRoutines(const CatalogSnapshot& catalog, std::string_view schema_name,
                                         std::string_view name, SearchPath search_path);

// Whether its unqualified name and its input types find the routine.
bool IsRoutineVisible(const CatalogSnapshot& catalog, const Routine& routine, SearchPath search_path);
std::string FormatRoutineName(const CatalogSnapshot& catalog, const Routine& routine, SearchPath search_path);
std::string FormatRoutineType(const CatalogSnapshot& catalog, RoutineType type, SearchPath search_path);
// As regprocedure prints it: name(integer,text).
std::string FormatRoutineSignature(const CatalogSnapshot& catalog, const Routine& routine,
                                   SearchPath search_path);

}  // namespace tusker::sql
