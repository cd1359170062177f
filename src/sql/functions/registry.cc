#include <algorithm>
#include <atomic>
#include <mutex>

#include "common/check.h"
#include "sql/functions/builtin_tables.h"
#include "sql/functions/extensions/extensions.h"
#include "sql/functions/resolve.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxRegisteredTableCount = 64;

// Entries below the count never change, so readers take no lock.
std::mutex registration_mutex;
std::span<const Function> registered_tables[kMaxRegisteredTableCount];
std::atomic<size_t> registered_table_count;

bool IsNameLess(const Function* function, std::string_view name) { return function->name < name; }

// Sorted by name.
const std::vector<const Function*>& GetBuiltinIndex() {
  static const auto& index = *[] {
    auto* functions = new std::vector<const Function*>;
    for (const std::span<const Function> table :
         {GetAggregateFunctions(),  GetArrayFunctions(),          GetBinaryFunctions(),
          GetComparisonFunctions(), GetDatetimeFieldFunctions(),  GetDatetimeFunctions(),
          GetFloatFunctions(),      GetIntegerFunctions(),        GetDatetimeTemplateFunctions(),
          GetJsonAccessFunctions(), GetJsonBuildFunctions(),      GetJsonbFunctions(),
          GetNetworkFunctions(),    GetNumberTemplateFunctions(), GetNumericFunctions(),
          GetPatternFunctions(),    GetRangeFunctions(),          GetMultirangeFunctions(),
          GetSessionFunctions(),    GetStatisticalFunctions(),    GetStringFunctions(),
          GetBitFunctions(),        GetRecordFunctions(),         GetHstoreOperators(),
          GetLtreeOperators()}) {
      for (const Function& function : table) functions->push_back(&function);
    }
    std::stable_sort(functions->begin(), functions->end(),
                     [](const Function* left, const Function* right) { return left->name < right->name; });
    return functions;
  }();
  return index;
}

}  // namespace

void RegisterFunctions(std::span<const Function> functions) {
  const std::lock_guard lock(registration_mutex);
  const size_t count = registered_table_count.load();
  for (const std::span<const Function> table : std::span(registered_tables, count)) {
    if (table.data() == functions.data()) return;
  }
  TUSKER_CHECK(count < kMaxRegisteredTableCount);
  registered_tables[count] = functions;
  registered_table_count.store(count + 1);
}

std::vector<const Function*> FindFunctions(std::string_view name) {
  const std::vector<const Function*>& index = GetBuiltinIndex();
  const auto first = std::lower_bound(index.begin(), index.end(), name, IsNameLess);
  std::vector<const Function*> functions(
      first,
      std::find_if(first, index.end(), [name](const Function* function) { return function->name != name; }));
  for (const std::span<const Function> table : std::span(registered_tables, registered_table_count.load())) {
    for (const Function& function : table) {
      if (function.name != name) continue;
      std::erase_if(functions,
                    [&](const Function* known) { return known->argument_types == function.argument_types; });
      functions.push_back(&function);
    }
  }
  return functions;
}

}  // namespace tusker::sql
