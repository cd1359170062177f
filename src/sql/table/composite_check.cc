#include "sql/table/composite_check.h"

#include "io/fiber.h"
#include "sql/types/array.h"
#include "sql/types/record.h"

namespace tusker::sql {

void RequireCurrentFields(TypeContext& context, Oid type, Value value) {
  if (value.IsNull() || type < oid::kFirstRelationType) return;
  io::CheckStackDepth();
  if (IsArrayType(type)) {
    const ArrayView array(value);
    for (size_t index = 0; index < array.GetElementCount(); ++index)
      RequireCurrentFields(context, GetElementType(type), array.GetElement(index));
    return;
  }
  const std::span<const CompositeField> declared_fields = context.GetCompositeFields(type);
  RecordReader reader(value);
  if (reader.GetFieldCount() != declared_fields.size()) ThrowChangedRowType();
  for (const CompositeField& declared : declared_fields) {
    RecordField field;
    reader.ReadField(field);
    if (field.name != declared.name || field.type != declared.type.oid) ThrowChangedRowType();
    RequireCurrentFields(context, field.type, field.value);
  }
}

}  // namespace tusker::sql
