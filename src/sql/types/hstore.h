// The type hstore. A value is a jsonb object whose members are strings or null. Both order keys by length.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "memory/arena.h"
#include "sql/types/jsonb.h"
#include "sql/types/value_list.h"

namespace tusker::sql {

// Of pairs with one key, the first is kept. Their bytes must outlive the builder.
class HstoreBuilder {
 public:
  explicit HstoreBuilder(memory::Arena& arena) : arena_(arena) {}

  // `value` is a text or NULL.
  void AddPair(std::string_view key, Value value);
  void AddPairs(JsonbView hstore);
  Value Finish();

 private:
  memory::Arena& arena_;
  ValueList entries_{};  // Keys and values alternate.
};

// A text or NULL.
inline Value GetHstoreValue(JsonbView member) {
  return member.GetKind() == JsonKind::kNull ? Value() : Value::FromBytes(member.GetString());
}

// For format.cc.
Value ParseHstore(std::string_view text, memory::Arena& arena);
Value ParseHstoreBinary(std::string_view bytes, memory::Arena& arena);
void FormatHstore(JsonbView hstore, std::string& output);
void FormatHstoreBinary(JsonbView hstore, std::string& output);

}  // namespace tusker::sql
