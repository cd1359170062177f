// Values of type record and of composite types. A value holds the names and types of its fields.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "common/encoding.h"
#include "memory/arena.h"
#include "sql/types/type.h"
#include "sql/types/type_context.h"
#include "sql/types/value.h"

namespace tusker::sql {

struct RecordField {
  std::string_view name;  // If empty, to_json() calls the field f1, f2, ...
  Oid type = oid::kInvalid;
  Value value;
};

// Copies the names and values.
Value MakeRecord(std::span<const RecordField> fields, memory::Arena& arena);

// Reads the fields of a record that is not NULL, in order. They point into the record's bytes.
class RecordReader {
 public:
  explicit RecordReader(Value record) : reader_(record.GetBytes()) { field_count_ = reader_.ReadVarint(); }

  size_t GetFieldCount() const { return field_count_; }
  // Returns false after the last field.
  bool ReadField(RecordField& field);

 private:
  ByteReader reader_;
  size_t field_count_;
};

// `index` starts at 0. Calls ThrowChangedRowType if there is no such field.
Value GetRecordField(Value record, size_t index);

std::span<RecordField> ReadRecordFields(Value record, memory::Arena& arena);
// The fields of a composite type, each with the value NULL.
std::span<RecordField> MakeNullFields(Oid composite_type, TypeContext& context, memory::Arena& arena);
// For a value that was made before the attributes of its type changed. Throws 42804.
[[noreturn]] void ThrowChangedRowType();

// For format.cc.
Value ParseCompositeText(Oid type, std::string_view text, TypeContext& context, memory::Arena& arena);
Value ParseCompositeBinary(Oid type, std::string_view bytes, TypeContext& context, memory::Arena& arena);
void FormatRecordText(Value record, TypeContext& context, std::string& output);
void FormatRecordBinary(Oid type, Value record, TypeContext& context, std::string& output);

}  // namespace tusker::sql
