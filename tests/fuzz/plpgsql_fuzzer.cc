// Links: sql_plpgsql
// The body of a PL/pgSQL function through the compiler.
#include <cstddef>
#include <cstdint>

#include "common/error.h"
#include "sql/binder/testing/sample_catalog.h"
#include "sql/catalog/catalog_function_context.h"
#include "sql/plpgsql/compiler.h"
#include "sql/types/format.h"

namespace tusker::sql {
namespace {

// The compiler asks a session's context for its search path. Nothing runs, and there is no stored catalog.
class CompilerContext final : public CatalogFunctionContext {
 public:
  std::string_view GetSearchPathSetting() override { return "public"; }
  CatalogTransaction& GetCatalogTransaction() override { ThrowNoSession(); }
  Value CallRoutine(const FunctionCall&, const Value*) override { ThrowNoSession(); }
  RowGenerator* OpenRoutine(const FunctionCall&, const Value*) override { ThrowNoSession(); }
  Value CallTrigger(const TriggerCall&, memory::Arena&) override { ThrowNoSession(); }
  void RunAsOwner(bool /*runs_routines*/, absl::FunctionRef<void()>) override { ThrowNoSession(); }

 private:
  [[noreturn]] static void ThrowNoSession() {
    ThrowError(sqlstate::kFeatureNotSupported, "the fuzzer has no session");
  }
};

void CompileBody(std::string_view body, Oid result_type, bool returns_set) {
  static const std::shared_ptr<const CatalogSnapshot> catalog = MakeSampleCatalog();
  static constexpr Oid kSearchPath[] = {kPublicSchemaOid};
  CompilerContext functions;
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
