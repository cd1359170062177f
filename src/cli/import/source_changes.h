// Detects what the source has written since the import's snapshot. Failures throw std::runtime_error.
#pragma once

#include <map>
#include <optional>

#include "cli/import/schema_dump.h"

namespace tusker::cli {

// Only reads. It blocks writers only if a comparison has found no change while the server kept committing.
// See journal/bugs/tools/import-of-live-source.md.
class SourceChangeDetector {
 public:
  // `source` stays in the transaction of BeginSnapshot, in which `restrictions` were read.
  SourceChangeDetector(bench::Connection& source, std::string url, std::vector<SchemaObject> restrictions);

  // Describes one change, or returns nothing. May scan every table in both snapshots.
  std::optional<std::string> FindChange(const SchemaDump& copied_schema);

 private:
  bench::Connection& source_;
  const std::string url_;
  const std::vector<SchemaObject> restrictions_;
  const std::map<std::string, std::string> sequence_states_;
};

}  // namespace tusker::cli
