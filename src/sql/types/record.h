// Values of type record: ROW(...) and whole-row references. A value holds the names and types of its fields.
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

// Requires `index`, from 0, to be below the field count.
Value GetRecordField(Value record, size_t index);

// For format.cc.
void FormatRecordText(Value record, TypeContext& context, std::string& output);
void FormatRecordBinary(Value record, TypeContext& context, std::string& output);

}  // namespace tusker::sql
