// What only jsonb has: containment, key tests and modification.
#include <absl/container/flat_hash_set.h>

#include "common/error.h"
#include "io/fiber.h"
#include "sql/functions/adapter.h"
#include "sql/functions/builtin_tables.h"
#include "sql/types/array.h"
#include "sql/types/interruption.h"
#include "sql/types/jsonb.h"
#include "sql/types/numeric.h"

namespace tusker::sql {
namespace {

using namespace oid;
using Text = std::string_view;

bool IsObject(JsonbView value) { return value.GetKind() == JsonKind::kObject; }
bool IsArray(JsonbView value) { return value.GetKind() == JsonKind::kArray; }
bool IsString(JsonbView value, Text text) {
  return value.GetKind() == JsonKind::kString && value.GetString() == text;
}

template <typename Predicate>
bool HasChild(JsonbView container, Predicate predicate) {
  InterruptionCounter interruption;
  for (size_t index = 0; index < container.GetSize(); ++index) {
    interruption.AddSteps();
    if (predicate(container.GetChild(index))) return true;
  }
  return false;
}

bool ContainsNested(const FunctionCall& call, JsonbView value, JsonbView part) {
  if (value.GetKind() != part.GetKind()) return false;
  if (part.GetKind() == JsonKind::kNumber) return CompareNumerics(value.GetNumber(), part.GetNumber()) == 0;
  if (!part.IsContainer()) return value.GetValue().GetBytes() == part.GetValue().GetBytes();
  io::CheckStackDepth();
  for (size_t index = 0; index < part.GetSize(); ++index) {
    call.context.CheckInterrupts();
    const auto contains_child = [&](JsonbView candidate) {
      return ContainsNested(call, candidate, part.GetChild(index));
    };
    if (IsObject(part)) {
      const std::optional<JsonbView> member = value.FindMember(part.GetKey(index));
      if (!member || !contains_child(*member)) return false;
    } else if (!HasChild(value, contains_child)) {
      return false;
    }
  }
  return true;
}

// At the root only, an array contains its scalar elements.
bool Contains(const FunctionCall& call, JsonbView value, JsonbView part) {
  if (!IsArray(value) || part.IsContainer()) return ContainsNested(call, value, part);
  return HasChild(value, [&](JsonbView child) { return ContainsNested(call, child, part); });
}

bool HasKey(JsonbView value, Text key) {
  if (IsArray(value)) return HasChild(value, [key](JsonbView child) { return IsString(child, key); });
  return IsString(value, key) || value.FindMember(key).has_value();
}

// Leaves out the NULLs.
absl::flat_hash_set<Text> MakeKeySet(std::span<const Value> keys) {
  ReserveScratchMemory(keys.size() * sizeof(Text));
  absl::flat_hash_set<Text> set(keys.size());
  InterruptionCounter interruption;
  for (const Value key : keys) {
    interruption.AddSteps();
    if (!key.IsNull()) set.insert(key.GetBytes());
  }
  return set;
}

template <bool kNeedsAll>
bool HasKeys(const FunctionCall& call, JsonbView value, const ArrayView& keys) {
  if (IsArray(value)) {
    absl::flat_hash_set<Text> missing_keys = MakeKeySet(keys.GetElements(call.arena));
    if (missing_keys.empty()) return kNeedsAll;
    return HasChild(value, [&](JsonbView child) {
      return child.GetKind() == JsonKind::kString && missing_keys.erase(child.GetString()) > 0 &&
             (!kNeedsAll || missing_keys.empty());
    });
  }
  for (const Value key : keys.GetElements(call.arena)) {
    call.context.CheckInterrupts();
    if (!key.IsNull() && HasKey(value, key.GetBytes()) != kNeedsAll) return !kNeedsAll;
  }
  return kNeedsAll;
}

void CopyMember(JsonbView container, size_t index, JsonbBuilder& builder) {
  if (IsObject(container)) builder.AddKey(container.GetKey(index));
  builder.AddValue(container.GetChild(index));
}

Value Concatenate(const FunctionCall& call, JsonbView left, JsonbView right) {
  const JsonKind kind = IsObject(left) && IsObject(right) ? JsonKind::kObject : JsonKind::kArray;
  JsonbBuilder builder;
  builder.BeginContainer(kind);
  for (const JsonbView operand : {left, right}) {
    if (operand.GetKind() != kind) builder.AddValue(operand);
    for (size_t index = 0; operand.GetKind() == kind && index < operand.GetSize(); ++index)
      CopyMember(operand, index, builder);
  }
  builder.EndContainer();
  return builder.Finish(call.arena);
}

template <typename Predicate>
Value DeleteMembers(const FunctionCall& call, JsonbView value, Predicate is_deleted) {
  if (!value.IsContainer()) ThrowError(sqlstate::kInvalidParameterValue, "cannot delete from scalar");
  JsonbBuilder builder;
  builder.BeginContainer(value.GetKind());
  for (size_t index = 0; index < value.GetSize(); ++index) {
    if (!is_deleted(index)) CopyMember(value, index, builder);
  }
  builder.EndContainer();
  return builder.Finish(call.arena);
}

Value DeleteKeys(const FunctionCall& call, JsonbView value, Value argument) {
  const absl::flat_hash_set<Text> keys =
      MakeKeySet(call.argument_types[1].oid == kText ? std::span(&argument, 1)
                                                     : ArrayView(argument).GetElements(call.arena));
  return DeleteMembers(call, value, [&](size_t index) {
    if (IsObject(value)) return keys.contains(value.GetKey(index));
    return value.GetChild(index).GetKind() == JsonKind::kString &&
           keys.contains(value.GetChild(index).GetString());
  });
}

Value DeleteElement(const FunctionCall& call, JsonbView value, int64_t position) {
  if (IsObject(value))
    ThrowError(sqlstate::kInvalidParameterValue, "cannot delete from object using integer index");
  return DeleteMembers(
      call, value, [&](size_t index) { return index == (position < 0 ? value.GetSize() : 0) + position; });
}

enum class Edit : uint8_t { kDelete, kReplace, kReplaceOrCreate, kInsertBefore, kInsertAfter };

// Copies a value while it applies an edit at the end of a path.
class PathEditor {
 public:
  PathEditor(std::span<const Value> path, Edit edit, Value new_value)
      : path_(path), edit_(edit), new_value_(new_value) {}

  Value Apply(JsonbView root, memory::Arena& arena) {
    if (!root.IsContainer()) ThrowError(sqlstate::kInvalidParameterValue, "cannot change a path in a scalar");
    if (path_.empty() || (root.GetSize() == 0 && edit_ <= Edit::kReplace)) return root.GetValue();
    CopyValue(root, 0);
    return builder_.Finish(arena);
  }

 private:
  void CopyValue(JsonbView value, size_t depth) {
    io::CheckStackDepth();
    if (path_[depth].IsNull())
      ThrowError(sqlstate::kNullValueNotAllowed, "path element at position {} is null", depth + 1);
    if (!value.IsContainer()) return builder_.AddValue(value);
    const Text step = path_[depth].GetBytes();
    const auto size = static_cast<int64_t>(value.GetSize());
    const int64_t target = FindTarget(value, depth);
    const bool is_last = depth + 1 == path_.size();
    const auto add_new_value = [&] {
      if (IsObject(value)) builder_.AddKey(step);
      builder_.AddValue(JsonbView(new_value_));
    };
    builder_.BeginContainer(value.GetKind());
    if (is_last && edit_ >= Edit::kReplaceOrCreate && target < 0) add_new_value();
    for (int64_t index = 0; index < size; ++index) {
      if (index != target) {
        CopyMember(value, index, builder_);
      } else if (!is_last) {
        if (IsObject(value)) builder_.AddKey(step);
        CopyValue(value.GetChild(index), depth + 1);
      } else {
        if (edit_ >= Edit::kInsertBefore && IsObject(value))
          ThrowError(sqlstate::kInvalidParameterValue, "cannot replace existing key");
        if (edit_ == Edit::kInsertAfter) CopyMember(value, index, builder_);
        if (edit_ != Edit::kDelete) add_new_value();
        if (edit_ == Edit::kInsertBefore) CopyMember(value, index, builder_);
      }
    }
    if (is_last && edit_ >= Edit::kReplaceOrCreate && target >= size) add_new_value();
    builder_.EndContainer();
  }

  // The index of the member that the step names. It is out of bounds if there is none.
  int64_t FindTarget(JsonbView container, size_t depth) const {
    const Text step = path_[depth].GetBytes();
    const auto size = static_cast<int64_t>(container.GetSize());
    if (IsObject(container)) {
      int64_t index = 0;
      while (index < size && container.GetKey(index) != step) ++index;
      return index;
    }
    const std::optional<int64_t> index = ParseJsonIndex(step);
    if (!index)
      ThrowError(sqlstate::kInvalidTextRepresentation,
                 "path element at position {} is not an integer: \"{}\"", depth + 1, step);
    return *index < 0 ? *index + size : *index;
  }

  const std::span<const Value> path_;
  const Edit edit_;
  const Value new_value_;
  JsonbBuilder builder_;
};

Value EditPath(const FunctionCall& call, JsonbView value, const ArrayView& path, Edit edit, Value new_value) {
  if (path.GetDimensions().size() > 1)
    ThrowError(sqlstate::kArraySubscriptError, "wrong number of array subscripts");
  return PathEditor(path.GetElements(call.arena), edit, new_value).Apply(value, call.arena);
}

Value SetPath(const FunctionCall& call, JsonbView value, const ArrayView& path, Value new_value,
              std::optional<bool> should_create) {
  return EditPath(call, value, path, should_create.value_or(true) ? Edit::kReplaceOrCreate : Edit::kReplace,
                  new_value);
}

Value InsertAtPath(const FunctionCall& call, JsonbView value, const ArrayView& path, Value new_value,
                   std::optional<bool> is_after) {
  return EditPath(call, value, path, is_after.value_or(false) ? Edit::kInsertAfter : Edit::kInsertBefore,
                  new_value);
}

void CopyWithoutNulls(JsonbView value, JsonbBuilder& builder) {
  if (!value.IsContainer()) return builder.AddValue(value);
  io::CheckStackDepth();
  builder.BeginContainer(value.GetKind());
  for (size_t index = 0; index < value.GetSize(); ++index) {
    if (IsObject(value) && value.GetChild(index).GetKind() == JsonKind::kNull) continue;
    if (IsObject(value)) builder.AddKey(value.GetKey(index));
    CopyWithoutNulls(value.GetChild(index), builder);
  }
  builder.EndContainer();
}

constexpr Function kFunctions[] = {
    Define<Contains>("@>", {kJsonb, kJsonb}, kBool),
    Define("<@", {kJsonb, kJsonb}, kBool,
           [](const FunctionCall& call, JsonbView part, JsonbView value) {
             return Contains(call, value, part);
           }),
    Define<HasKey>("?", {kJsonb, kText}, kBool),
    Define<HasKey>("jsonb_exists", {kJsonb, kText}, kBool),
    Define<HasKeys<false>>("?|", {kJsonb, kTextArray}, kBool),
    Define<HasKeys<true>>("?&", {kJsonb, kTextArray}, kBool),
    Define<Concatenate>("||", {kJsonb, kJsonb}, kJsonb),
    Define<DeleteKeys>("-", {kJsonb, kText}, kJsonb),
    Define<DeleteKeys>("-", {kJsonb, kTextArray}, kJsonb),
    Define<DeleteElement>("-", {kJsonb, kInt4}, kJsonb),
    Define("#-", {kJsonb, kTextArray}, kJsonb,
           [](const FunctionCall& call, JsonbView value, const ArrayView& path) {
             return EditPath(call, value, path, Edit::kDelete, {});
           }),
    Define<SetPath>("jsonb_set", {kJsonb, kTextArray, kJsonb}, kJsonb),
    Define<SetPath>("jsonb_set", {kJsonb, kTextArray, kJsonb, kBool}, kJsonb),
    Define<InsertAtPath>("jsonb_insert", {kJsonb, kTextArray, kJsonb}, kJsonb),
    Define<InsertAtPath>("jsonb_insert", {kJsonb, kTextArray, kJsonb, kBool}, kJsonb),
    Define("jsonb_strip_nulls", {kJsonb}, kJsonb,
           [](const FunctionCall& call, JsonbView value) {
             JsonbBuilder builder;
             CopyWithoutNulls(value, builder);
             return builder.Finish(call.arena);
           }),
    Define("jsonb_pretty", {kJsonb}, kText,
           [](JsonbView value) {
             std::string text;
             FormatJsonb(value, text, /*indent_level=*/0);
             return text;
           }),
};

}  // namespace

std::span<const Function> GetJsonbFunctions() { return kFunctions; }

}  // namespace tusker::sql
