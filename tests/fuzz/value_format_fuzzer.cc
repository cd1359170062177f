// Links: sql_types
// The first byte selects a type, and the second the text or binary format. Whatever parses must print as text
// that parses to an equal value.
#include <string>

#include "common/check.h"
#include "common/error.h"
#include "sql/types/compare.h"
#include "sql/types/format.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tusker::sql;
  if (size < 2) return 0;
  const TypeInfo* extension_type = FindExtensionType(oid::kUserEnd + 2 * (UINT8_MAX - data[0]));
  const TypeInfo& type =
      extension_type != nullptr ? *extension_type : GetBuiltinTypes()[data[0] % GetBuiltinTypes().size()];
  const bool is_binary = data[1] % 2 != 0;
  const std::string_view input(reinterpret_cast<const char*>(data) + 2, size - 2);
  TypeContext context;
  tusker::memory::Arena arena;
  Value value;
  try {
    if (!is_binary) ValidateUtf8(input);
    value =
        is_binary ? ParseBinary(type.oid, input, context, arena) : ParseText(type.oid, input, context, arena);
  } catch (const tusker::Error&) {
    return 0;
  }
  std::string text;
  FormatText(type.oid, value, context, text);
  const Value reparsed = ParseText(type.oid, text, context, arena);
  // The output of xml leaves out parts of its declaration.
  if (type.oid == oid::kXml || type.element == oid::kXml) return 0;
  TUSKER_CHECK(CompareValues(type.representation, value, reparsed) == 0);
  return 0;
}
