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

}  // namespace tusker::cli
