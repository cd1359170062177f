// Writes the definitions of routines and triggers as SQL, as the pg_get_* functions do.
#pragma once

#include "sql/catalog/routine.h"
#include "sql/system/definitions.h"

namespace tusker::sql {

inline constexpr std::pair<uint8_t, std::string_view> kTriggerEventNames[] = {
    {trigger_type::kInsert, "INSERT"},
    {trigger_type::kDelete, "DELETE"},
    {trigger_type::kUpdate, "UPDATE"},
    {trigger_type::kTruncate, "TRUNCATE"}};

inline std::string_view GetLanguageName(RoutineLanguage language) {
  if (language == RoutineLanguage::kNative) return "c";
  return language == RoutineLanguage::kSql ? "sql" : "plpgsql";
}

// "EXECUTE FUNCTION name(arguments)".
std::string FormatTriggerAction(const DefinitionFormatter& formatter, const Trigger& trigger);

// Both are null if there is no such trigger.
std::pair<const Table*, const Trigger*> FindTrigger(const CatalogSnapshot& catalog, Oid trigger_oid);

// pg_get_functiondef, pg_get_triggerdef and their relatives.
std::span<const Function> GetRoutineDefinitionFunctions();

}  // namespace tusker::sql
