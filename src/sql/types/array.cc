#include "sql/types/array.h"

#include <algorithm>
#include <vector>

#include "common/encoding.h"
#include "common/error.h"
#include "sql/types/stored.h"
#include "sql/types/text.h"

namespace tusker::sql {
namespace {

// The element type, the dimension count, the dimensions, the end offset of each element, and the elements.
constexpr size_t kHeaderBytes = 5;
constexpr uint32_t kNullFlag = uint32_t{1} << 31;
// In the dimension count of an array reference, which has a pointer after its dimensions. Never stored.
constexpr uint8_t kReferenceFlag = 0x80;

[[noreturn]] void ThrowArrayTooLarge() {
  ThrowError(sqlstate::kProgramLimitExceeded, "array size exceeds the maximum allowed ({})",
             kMaxArrayElementCount);
}

// Returns the end of the dimensions.
char* WriteHeader(char* bytes, Oid element_type, std::span<const ArrayDimension> dimensions, uint8_t flags) {
  Store<Oid>(bytes, element_type);
  bytes[sizeof(Oid)] = static_cast<char>(dimensions.size() | flags);
  return std::copy_n(reinterpret_cast<const char*>(dimensions.data()), dimensions.size_bytes(),
                     bytes + kHeaderBytes);
}

}  // namespace

std::optional<size_t> FindElementIndex(const ArrayView& array, std::span<const int64_t> subscripts) {
  if (subscripts.size() != array.GetDimensions().size() || subscripts.empty()) return {};
  size_t element_index = 0;
  for (size_t index = 0; index < subscripts.size(); ++index) {
    const auto [length, lower_bound] = array.GetDimensions()[index];
    if (subscripts[index] < lower_bound || subscripts[index] >= int64_t{lower_bound} + length) return {};
    element_index = element_index * length + (subscripts[index] - lower_bound);
  }
  return element_index;
}

ArrayView::ArrayView(Value array) {
  const char* bytes = array.GetBytes().data();
  element_type_ = Load<Oid>(bytes);
  representation_ = GetRepresentation(element_type_);
  dimension_count_ = static_cast<uint8_t>(bytes[sizeof(Oid)]) & ~kReferenceFlag;
  std::memcpy(dimensions_, bytes + kHeaderBytes, dimension_count_ * sizeof(ArrayDimension));
  element_count_ = dimension_count_ == 0 ? 0 : 1;
  for (const ArrayDimension& dimension : GetDimensions()) element_count_ *= dimension.length;
  offsets_ = bytes + kHeaderBytes + dimension_count_ * sizeof(ArrayDimension);
  if ((bytes[sizeof(Oid)] & kReferenceFlag) != 0) {
    referenced_elements_ = reinterpret_cast<const Value*>(Load<uintptr_t>(offsets_));
  } else {
    data_ = offsets_ + element_count_ * sizeof(uint32_t);
  }
}

Value MakeArrayReference(Oid element_type, const Value* elements, std::span<const ArrayDimension> dimensions,
                         ArrayReferenceBuffer& buffer) {
  char* const end = WriteHeader(buffer.bytes, element_type, dimensions, kReferenceFlag);
  Store<uintptr_t>(end, reinterpret_cast<uintptr_t>(elements));
  return Value::FromBytes({buffer.bytes, end + sizeof(uintptr_t)});
}

Value ArrayView::GetElement(size_t index) const {
  if (referenced_elements_ != nullptr) return referenced_elements_[index];
  const auto end = Load<uint32_t>(offsets_ + index * sizeof(uint32_t));
  if ((end & kNullFlag) != 0) return Value::Null();
  const uint32_t start =
      index == 0 ? 0 : Load<uint32_t>(offsets_ + (index - 1) * sizeof(uint32_t)) & ~kNullFlag;
  return DecodeStored(representation_, {data_ + start, end - start});
}

std::span<Value> ArrayView::GetElements(memory::Arena& arena) const {
  const std::span<Value> elements = arena.NewArray<Value>(element_count_);
  for (size_t index = 0; index < element_count_; ++index) elements[index] = GetElement(index);
  return elements;
}

Value MakeArray(Oid element_type, std::span<const Value> elements, std::span<const ArrayDimension> dimensions,
                memory::Arena& arena) {
  if (elements.empty()) dimensions = {};
  if (dimensions.size() > kMaxArrayDimensions) {
    ThrowError(sqlstate::kProgramLimitExceeded,
               "number of array dimensions ({}) exceeds the maximum allowed ({})", dimensions.size(),
               kMaxArrayDimensions);
  }
  for (const ArrayDimension& dimension : dimensions) {
    if (int64_t{dimension.lower_bound} + dimension.length > INT32_MAX) {
      ThrowError(sqlstate::kProgramLimitExceeded, "array lower bound is too large: {}",
                 dimension.lower_bound);
    }
  }
  const Representation representation = GetRepresentation(element_type);
  StoredBuffer buffer;
  size_t size = kHeaderBytes + dimensions.size_bytes() + elements.size() * sizeof(uint32_t);
  for (const Value element : elements) {
    if (!element.IsNull()) size += EncodeStored(representation, element, buffer).size();
  }
  CheckValueSize(size);
  char* const bytes = arena.Allocate(size);
  char* offsets = WriteHeader(bytes, element_type, dimensions, /*flags=*/0);
  char* const data = offsets + elements.size() * sizeof(uint32_t);
  char* end = data;
  for (const Value element : elements) {
    if (!element.IsNull()) {
      const std::string_view stored = EncodeStored(representation, element, buffer);
      end = std::copy(stored.begin(), stored.end(), end);
    }
    Store<uint32_t>(offsets, (end - data) | (element.IsNull() ? kNullFlag : 0));
    offsets += sizeof(uint32_t);
  }
  return Value::FromBytes({bytes, size});
}

Value MakeArray(Oid element_type, std::span<const Value> elements, memory::Arena& arena) {
  const ArrayDimension dimension{static_cast<int32_t>(elements.size()), 1};
  return MakeArray(element_type, elements, {&dimension, 1}, arena);
}

Value MakeVector(Oid element_type, std::span<const Value> elements, memory::Arena& arena) {
  const ArrayDimension dimension{static_cast<int32_t>(elements.size()), 0};
  return MakeArray(element_type, elements, {&dimension, 1}, arena);
}

Value MakeNestedArray(Oid element_type, std::span<const Value> arrays, memory::Arena& arena) {
  const Value empty = MakeArray(element_type, {}, arena);
  if (arrays.empty()) return empty;
  const ArrayView first(arrays[0].IsNull() ? empty : arrays[0]);
  std::vector<ArrayDimension> dimensions{{static_cast<int32_t>(arrays.size()), 1}};
  dimensions.insert(dimensions.end(), first.GetDimensions().begin(), first.GetDimensions().end());
  if (arrays.size() * first.GetElementCount() > kMaxArrayElementCount) ThrowArrayTooLarge();
  const std::span<Value> elements = arena.NewArray<Value>(arrays.size() * first.GetElementCount());
  size_t count = 0;
  for (const Value value : arrays) {
    const ArrayView array(value.IsNull() ? empty : value);
    if (!std::equal(dimensions.begin() + 1, dimensions.end(), array.GetDimensions().begin(),
                    array.GetDimensions().end())) {
      ThrowError(sqlstate::kArraySubscriptError,
                 "multidimensional arrays must have array expressions with matching dimensions");
    }
    for (size_t index = 0; index < array.GetElementCount(); ++index)
      elements[count++] = array.GetElement(index);
  }
  return MakeArray(element_type, elements, dimensions, arena);
}

Value GetArrayElement(Value array, std::span<const int64_t> subscripts) {
  const ArrayView view(array);
  const std::optional<size_t> index = FindElementIndex(view, subscripts);
  return index ? view.GetElement(*index) : Value::Null();
}

Value GetArraySlice(Value array, std::span<const ArraySlice> slices, memory::Arena& arena) {
  const ArrayView view(array);
  const std::span<const ArrayDimension> source = view.GetDimensions();
  if (slices.size() > source.size() || source.empty()) return MakeArray(view.GetElementType(), {}, arena);
  std::vector<ArrayDimension> dimensions;
  std::vector<int64_t> starts;
  size_t element_count = 1;
  for (size_t index = 0; index < source.size(); ++index) {
    const ArraySlice slice = index < slices.size() ? slices[index] : ArraySlice{};
    const int64_t lower = std::max<int64_t>(slice.lower.value_or(INT32_MIN), source[index].lower_bound);
    const int64_t upper = std::min<int64_t>(slice.upper.value_or(INT32_MAX),
                                            source[index].lower_bound + source[index].length - 1);
    if (lower > upper) return MakeArray(view.GetElementType(), {}, arena);
    dimensions.push_back({static_cast<int32_t>(upper - lower + 1), 1});
    starts.push_back(lower);
    element_count *= dimensions.back().length;
  }
  const std::span<Value> elements = arena.NewArray<Value>(element_count);
  std::vector<int64_t> subscripts = starts;
  for (Value& element : elements) {
    element = view.GetElement(*FindElementIndex(view, subscripts));
    for (size_t index = subscripts.size();
         index-- > 0 && ++subscripts[index] == starts[index] + dimensions[index].length;) {
      subscripts[index] = starts[index];
    }
  }
  return MakeArray(view.GetElementType(), elements, dimensions, arena);
}

Value SetArrayElement(Oid element_type, Value array, std::span<const int64_t> subscripts, Value element,
                      memory::Arena& arena) {
  if (array.IsNull() || ArrayView(array).GetElementCount() == 0) {
    std::vector<ArrayDimension> dimensions;
    for (const int64_t subscript : subscripts) dimensions.push_back({1, static_cast<int32_t>(subscript)});
    return MakeArray(element_type, {&element, 1}, dimensions, arena);
  }
  const ArrayView view(array);
  if (subscripts.size() != view.GetDimensions().size())
    ThrowError(sqlstate::kArraySubscriptError, "wrong number of array subscripts");
  if (const std::optional<size_t> index = FindElementIndex(view, subscripts)) {
    const std::span<Value> elements = view.GetElements(arena);
    elements[*index] = element;
    return MakeArray(element_type, elements, view.GetDimensions(), arena);
  }
  if (subscripts.size() != 1) ThrowError(sqlstate::kArraySubscriptError, "array subscript out of range");
  const auto [old_length, old_lower] = view.GetDimensions()[0];
  const int64_t lower = std::min<int64_t>(old_lower, subscripts[0]);
  const int64_t length = std::max<int64_t>(old_lower + old_length - 1, subscripts[0]) - lower + 1;
  if (length > kMaxArrayElementCount) ThrowArrayTooLarge();
  const std::span<Value> elements = arena.NewArray<Value>(length);
  for (int32_t index = 0; index < old_length; ++index)
    elements[old_lower - lower + index] = view.GetElement(index);
  elements[subscripts[0] - lower] = element;
  const ArrayDimension dimension{static_cast<int32_t>(length), static_cast<int32_t>(lower)};
  return MakeArray(element_type, elements, {&dimension, 1}, arena);
}

}  // namespace tusker::sql
