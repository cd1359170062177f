// Arrays. A value holds its element type, its dimensions and the stored forms of its elements.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "memory/arena.h"
#include "sql/types/type.h"
#include "sql/types/type_context.h"
#include "sql/types/value.h"

namespace tusker::sql {

inline constexpr int kMaxArrayDimensions = 6;
inline constexpr int64_t kMaxArrayElementCount = kMaxValueBytes / sizeof(Value);

struct ArrayDimension {
  int32_t length;
  int32_t lower_bound;

  bool operator==(const ArrayDimension&) const = default;
};

// Reads an array that is not NULL. Elements point into the array's bytes.
class ArrayView {
 public:
  explicit ArrayView(Value array);

  Oid GetElementType() const { return element_type_; }
  Representation GetElementRepresentation() const { return representation_; }
  std::span<const ArrayDimension> GetDimensions() const { return {dimensions_, dimension_count_}; }
  size_t GetElementCount() const { return element_count_; }
  // In row-major order from 0, in constant time. May be NULL.
  Value GetElement(size_t index) const;
  std::span<Value> GetElements(memory::Arena& arena) const;

 private:
  Oid element_type_;
  Representation representation_;
  size_t dimension_count_;
  size_t element_count_;
  ArrayDimension dimensions_[kMaxArrayDimensions];
  const char* offsets_ = nullptr;
  const char* data_ = nullptr;
  const Value* referenced_elements_ = nullptr;  // Replaces offsets_ and data_ in an array reference.
};

struct ArrayReferenceBuffer {
  char bytes[sizeof(Oid) + 1 + kMaxArrayDimensions * sizeof(ArrayDimension) + sizeof(uintptr_t)];
};
// An array that points to `elements`, which are not empty. Only ArrayView may read it: unlike other values,
// it must never be copied, stored or returned.
Value MakeArrayReference(Oid element_type, const Value* elements, std::span<const ArrayDimension> dimensions,
                         ArrayReferenceBuffer& buffer);

// In row-major order. Empty if a subscript is out of bounds.
std::optional<size_t> FindElementIndex(const ArrayView& array, std::span<const int64_t> subscripts);

// One dimension that starts at 1. Copies the elements.
Value MakeArray(Oid element_type, std::span<const Value> elements, memory::Arena& arena);
Value MakeArray(Oid element_type, std::span<const Value> elements, std::span<const ArrayDimension> dimensions,
                memory::Arena& arena);
// ARRAY[array, array, ...]: adds a dimension. Throws 2202E unless the dimensions of `arrays` are equal.
Value MakeNestedArray(Oid element_type, std::span<const Value> arrays, memory::Arena& arena);
// An int2vector or oidvector, whose subscripts start at 0.
Value MakeVector(Oid element_type, std::span<const Value> elements, memory::Arena& arena);

// array[i][j]. NULL if a subscript is out of bounds.
Value GetArrayElement(Value array, std::span<const int64_t> subscripts);

struct ArraySlice {
  std::optional<int64_t> lower;
  std::optional<int64_t> upper;
};
// array[lower:upper].
Value GetArraySlice(Value array, std::span<const ArraySlice> slices, memory::Arena& arena);

// SET array[i] = element. `array` and `element` may be NULL.
Value SetArrayElement(Oid element_type, Value array, std::span<const int64_t> subscripts, Value element,
                      memory::Arena& arena);

// For format.cc. `type` is the array or vector type.
Value ParseArrayText(Type type, std::string_view text, TypeContext& context, memory::Arena& arena);
Value ParseArrayBinary(Type type, std::string_view bytes, TypeContext& context, memory::Arena& arena);
void FormatArrayText(Oid type, Value array, TypeContext& context, std::string& output);
void FormatArrayBinary(Oid type, Value array, TypeContext& context, std::string& output);

}  // namespace tusker::sql
