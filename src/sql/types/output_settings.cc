#include "sql/types/output_settings.h"

#include <algorithm>

#include "common/encoding.h"
#include "io/fiber.h"
#include "sql/types/array.h"
#include "sql/types/record.h"

namespace tusker::sql {
namespace {

bool CanContainNames(Oid type) { return IsEnumType(type) || IsOidAliasType(type) || type == oid::kRecord; }

}  // namespace

void OutputNameRecorder::RecordNames(Oid type, Value value) {
  if (value.IsNull()) return;
  if (IsEnumType(type) || IsOidAliasType(type)) {
    // The name of a user-defined array type is derived from that of its element type.
    const int64_t key = value.GetInteger();
    RecordName(type, type == oid::kRegtype ? key & ~int64_t{1} : key);
  } else if (type == oid::kRecord) {
    io::CheckStackDepth();
    RecordReader reader(value);
    for (RecordField field; reader.ReadField(field);) RecordNames(field.type, field.value);
  } else if (CanContainNames(GetElementType(type))) {
    const ArrayView array(value);
    for (size_t index = 0; index < array.GetElementCount(); ++index)
      RecordNames(array.GetElementType(), array.GetElement(index));
  }
}

void OutputNameRecorder::RecordName(Oid type, int64_t key) {
  if (!recorded_keys_.emplace(type, key).second) return;
  std::optional<std::string> name;
  if (!IsEnumType(type)) {
    name = session_.FindObjectName(type, static_cast<Oid>(key));
  } else if (const std::vector<EnumLabel>* labels = session_.FindEnumLabels(type)) {
    const auto label = std::ranges::find(*labels, key, &EnumLabel::rank);
    if (label != labels->end()) name = label->name;
  }
  if (!name) return;
  Append<Oid>(names_, type);
  Append<int64_t>(names_, key);
  AppendLengthPrefixed(names_, *name);
}

OutputContext::OutputContext(TypeContext& session, const OutputSettings& settings)
    : session_(session), settings_(settings) {
  for (ByteReader reader(settings.names); !reader.IsAtEnd();) {
    const auto type = reader.Read<Oid>();
    const auto key = reader.Read<int64_t>();
    const std::string_view name = reader.ReadLengthPrefixed();
    if (IsEnumType(type)) {
      enum_labels_[type].push_back({key, std::string(name)});
    } else {
      object_names_[{type, static_cast<Oid>(key)}] = name;
    }
  }
}

const std::vector<EnumLabel>* OutputContext::FindEnumLabels(Oid enum_type) {
  const auto entry = enum_labels_.find(enum_type);
  return entry != enum_labels_.end() ? &entry->second : session_.FindEnumLabels(enum_type);
}

std::optional<std::string> OutputContext::FindObjectName(Oid alias_type, Oid object) {
  const auto entry = object_names_.find({alias_type, object});
  return entry != object_names_.end() ? entry->second : session_.FindObjectName(alias_type, object);
}

}  // namespace tusker::sql
