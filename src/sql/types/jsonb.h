// The jsonb type. Every nested value is a complete jsonb, so extracting one copies nothing.
//
// A value is a JsonKind byte and a payload: the text of a string, the stored form of a number, or a
// container's entries followed by their 32-bit end offsets and their count. An object's entries alternate
// between key and value, with unique keys ordered by length and then by bytes. It is a disk format.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "memory/arena.h"
#include "sql/types/json_scanner.h"
#include "sql/types/value.h"

namespace tusker::sql {

class JsonbView {
 public:
  explicit JsonbView(Value value) : bytes_(value.GetBytes()) {}

  Value GetValue() const { return Value::FromBytes(bytes_); }
  JsonKind GetKind() const { return static_cast<JsonKind>(bytes_[0]); }
  bool IsContainer() const { return GetKind() >= JsonKind::kArray; }
  std::string_view GetString() const { return bytes_.substr(1); }
  Value GetNumber() const;  // A numeric.

  // Of a container: its elements or pairs.
  size_t GetSize() const;
  JsonbView GetChild(size_t index) const;
  std::string_view GetKey(size_t index) const { return GetEntry(2 * index); }
  // Empty if this is not an object or lacks the key.
  std::optional<JsonbView> FindMember(std::string_view key) const;

 private:
  std::string_view GetEntry(size_t index) const;

  std::string_view bytes_;
};

// Builds one value in document order. In an object, AddKey precedes each value, and the last duplicate wins.
class JsonbBuilder {
 public:
  void AddLiteral(JsonKind kind);  // kNull, kFalse or kTrue.
  void AddString(std::string_view text);
  void AddNumber(Value numeric);
  void AddValue(JsonbView value);
  void AddKey(std::string_view key);
  void BeginContainer(JsonKind kind);
  void EndContainer();
  Value Finish(memory::Arena& arena) { return CopyBytes(arena, bytes_); }

 private:
  struct Container {
    size_t start;        // Of its payload in bytes_.
    size_t first_entry;  // In entry_ends_.
  };

  void AppendBytes(std::string_view bytes);
  void EndEntry();
  void SortPairs(const Container& container);

  std::string bytes_;
  std::vector<uint32_t> entry_ends_;  // Of the open containers, each from its own payload.
  std::vector<Container> containers_;
};

Value ParseJsonb(std::string_view text, memory::Arena& arena);
// With `indent_level`, as jsonb_pretty() does.
void FormatJsonb(JsonbView value, std::string& output, std::optional<int> indent_level = {});

}  // namespace tusker::sql
