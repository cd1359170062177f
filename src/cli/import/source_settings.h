// The settings that a PostgreSQL database gives the URL's user. Failures throw std::runtime_error.
#pragma once

#include "cli/import/schema_dump.h"

namespace tusker::cli {

// `source` must have its initial settings. Returns a SET clause for each of ALTER DATABASE and ALTER ROLE,
// for those of the server that change results or end statements, and for its custom ones. Without the
// privilege to list those, only `schema` supplies their names.
std::vector<SchemaObject> ReadDefaults(bench::Connection& source, const SchemaDump& schema);

// Whether a constraint, an index or a generated column can depend on the setting, through a routine or a
// cast. None of these changes how the values that OpenImportSession and pg_dump print are read.
bool IsEvaluationSetting(std::string_view name);

// Returns SET LOCAL statements for each such setting among `defaults` that `target` accepts. Rows and indexes
// are created under these, as the application's sessions would create them.
std::string FormatEvaluationSettings(bench::Connection& target, const std::vector<SchemaObject>& defaults);

// The copy has another user, so "$user" in the search paths of `objects` is replaced if it matters.
void ExpandUserSchema(bench::Connection& source, std::vector<SchemaObject>& objects);

}  // namespace tusker::cli
