// Links: sql_types
// The first byte selects a type, and the second the text or binary format. Whatever parses must print as text
// that parses to an equal value.
#include <string>

#include "common/check.h"
#include "common/error.h"
#include "sql/types/compare.h"
#include "sql/types/format.h"
#include "sql/types/ltree.h"

namespace {

using namespace tusker::sql;

constexpr Oid kComposite = oid::kFirstRelationType;
constexpr Oid kOtherTypes[] = {oid::kCitext,    oid::kHstore, oid::kLtree,   oid::kLquery,
                               oid::kLtxtquery, kComposite,   kComposite + 1};

class CompositeContext final : public TypeContext {
 public:
  std::span<const CompositeField> GetCompositeFields(Oid composite_type) override {
    static constexpr CompositeField kFields[] = {
        {"name", oid::kText}, {"count", oid::kInt4}, {"next", kComposite + 2}};
    return std::span(kFields).first(composite_type == kComposite ? 3 : 2);
  }
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 2) return 0;
  const size_t other_index = UINT8_MAX - data[0];
  const Oid type = other_index < 8 * std::size(kOtherTypes)
                       ? kOtherTypes[other_index / 8]
                       : GetBuiltinTypes()[data[0] % GetBuiltinTypes().size()].oid;
  const bool is_binary = data[1] % 2 != 0;
  const std::string_view input(reinterpret_cast<const char*>(data) + 2, size - 2);
  CompositeContext context;
  tusker::memory::Arena arena;
  Value value;
  try {
    if (!is_binary) ValidateUtf8(input);
    value = is_binary ? ParseBinary(type, input, context, arena) : ParseText(type, input, context, arena);
  } catch (const tusker::Error&) {
    return 0;
  }
  if (type == oid::kLquery) MatchesLquery("a.b_c.a", value.GetBytes(), arena, [] {});
  if (type == oid::kLtxtquery) MatchesLtxtquery("a.b_c.a", value.GetBytes(), arena, [] {});
  std::string text;
  FormatText(type, value, context, text);
  // The output of xml leaves out parts of its declaration.
  if (type == oid::kXml || GetElementType(type) == oid::kXml) return 0;
  TUSKER_CHECK(CompareValues(GetRepresentation(type), value, ParseText(type, text, context, arena)) == 0);
  return 0;
}
