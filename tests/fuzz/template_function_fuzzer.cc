// Links: sql_functions
// Calls the functions that parse a pattern or template. The first byte selects an overload, and the rest
// holds its arguments as text, separated by NUL.
#include <algorithm>
#include <vector>

#include "common/error.h"
#include "sql/functions/resolve.h"
#include "sql/types/format.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tusker::sql;
  static const std::vector<const Function*> functions = [] {
    std::vector<const Function*> found;
    for (const char* name :
         {"to_char", "to_date", "to_timestamp", "to_number", "~*", "~~*", "format", "~~", "like_escape",
          "substring", "regexp_replace", "regexp_instr", "regexp_split_to_array", "decode", "timezone",
          "jsonb_set", "#>>", "extract", "date_trunc"}) {
      for (const Function* function : FindFunctions(name)) found.push_back(function);
    }
    return found;
  }();
  if (size == 0) return 0;
  const Function& function = *functions[data[0] % functions.size()];
  std::string_view rest(reinterpret_cast<const char*>(data) + 1, size - 1);
  FunctionContext context;
  tusker::memory::Arena arena;
  std::vector<Type> types;
  std::vector<Value> arguments;
  Value result;
  try {
    for (const Oid type : std::span(function.argument_types).first(function.argument_count)) {
      const std::string_view text = rest.substr(0, rest.find('\0'));
      rest.remove_prefix(std::min(text.size() + 1, rest.size()));
      ValidateUtf8(text);
      types.emplace_back(type == oid::kAny ? oid::kText : type);
      arguments.push_back(ParseText(types.back(), text, context, arena));
    }
    result = function.scalar({context, arena, types, function.result_type}, arguments.data());
  } catch (const tusker::Error&) {
    return 0;
  }
  if (function.result_type == oid::kText && !result.IsNull()) ValidateUtf8(result.GetBytes());
  return 0;
}
