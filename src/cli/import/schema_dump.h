// The schema of a PostgreSQL database, as its own pg_dump describes it. Failures throw std::runtime_error.
#pragma once

#include <string>
#include <vector>

#include "bench/load/connection.h"

namespace tusker::cli {

struct SchemaObject {
  std::string description;  // Such as "TABLE public.seat".
  std::string sql;
};

struct SchemaDump {
  std::vector<SchemaObject> before_data;
  std::vector<SchemaObject> after_data;  // Indexes, constraints and triggers.
};

// `snapshot` is the result of pg_export_snapshot in a transaction that is still open.
SchemaDump DumpSchema(const std::string& url, const std::string& snapshot);

// Returns a line for each object that could not be created.
std::vector<std::string> CreateObjects(bench::Connection& target, const std::vector<SchemaObject>& objects);
// Creates the whole schema in an empty database, and also checks the bodies of its functions.
std::vector<std::string> ListUnsupportedObjects(bench::Connection& target, const SchemaDump& schema);
// For some views, pg_dump first creates a placeholder with a row of nulls, and later replaces it. Removes
// both steps of each view whose replacement is among `failures`. Returns true if there was one.
bool RemovePlaceholderViews(SchemaDump& schema, std::vector<std::string>& failures);

}  // namespace tusker::cli
