// Links: sql_plpgsql
// The body of a PL/pgSQL function through the compiler.
#include <cstddef>
#include <cstdint>

#include "common/error.h"
#include "sql/binder/testing/sample_catalog.h"
#include "sql/plpgsql/compiler.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

void CompileBody(std::string_view body, Oid result_type, bool returns_set) {
  static const std::shared_ptr<const CatalogSnapshot> catalog = MakeSampleCatalog();
  static constexpr Oid kSearchPath[] = {kPublicSchemaOid};
  FunctionContext functions;
  try {
    ValidateUtf8(body);
    plpgsql::ValidateRoutine({.schema_oid = kPublicSchemaOid,
                              .name = "f",
                              .parameters = {{"n", {oid::kInt4}}},
                              .result_type = {result_type},
                              .returns_set = returns_set,
                              .body = std::string(body)},
                             {catalog, kSearchPath, functions});
  } catch (const Error&) {
    return;
  }
}

}  // namespace
}  // namespace tusker::sql

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view body(reinterpret_cast<const char*>(data), size);
  tusker::sql::CompileBody(body, tusker::sql::oid::kText, /*returns_set=*/true);
  tusker::sql::CompileBody(body, tusker::sql::oid::kTrigger, /*returns_set=*/false);
  return 0;
}
