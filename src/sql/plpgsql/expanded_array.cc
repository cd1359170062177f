#include "sql/plpgsql/expanded_array.h"

#include <algorithm>

namespace tusker::sql::plpgsql {
namespace {

template <typename T>
void ReserveItems(std::span<T>& items, size_t count, memory::Arena& arena) {
  if (count <= items.size()) return;
  const std::span<T> larger = arena.NewArray<T>(std::max(count, 2 * items.size()));
  std::ranges::copy(items, larger.begin());
  items = larger;
}

}  // namespace

bool ExpandedArray::CanSetElement(const ArrayView& array, std::span<const int64_t> subscripts) {
  if (FindElementIndex(array, subscripts).has_value()) return true;
  if (subscripts.size() != 1 || array.GetDimensions().size() != 1) return false;
  const int64_t index = subscripts[0] - array.GetDimensions()[0].lower_bound;
  return index >= 0 && index < kMaxArrayElementCount && subscripts[0] < INT32_MAX;
}

void ExpandedArray::CopyElement(size_t index, Value element) {
  if (element.GetExternalSize() != 0) {
    ReserveItems(copies_, elements_.size(), arena_);
    copies_[index].Assign(element, arena_);
    element = copies_[index].Get();
  }
  elements_[index] = element;
}

void ExpandedArray::Load(const ArrayView& array) {
  ReserveItems(elements_, array.GetElementCount(), arena_);
  for (size_t index = 0; index < array.GetElementCount(); ++index)
    CopyElement(index, array.GetElement(index));
  reference_ = MakeArrayReference(array.GetElementType(), elements_.data(), array.GetDimensions(), buffer_);
}

void ExpandedArray::SetElement(std::span<const int64_t> subscripts, Value element) {
  const ArrayView array(reference_);
  std::span<const ArrayDimension> dimensions = array.GetDimensions();
  ArrayDimension extended = dimensions[0];
  std::optional<size_t> index = FindElementIndex(array, subscripts);
  if (!index.has_value()) {
    index = subscripts[0] - extended.lower_bound;
    extended.length = static_cast<int32_t>(*index + 1);
    dimensions = {&extended, 1};
    ReserveItems(elements_, extended.length, arena_);
    std::fill(elements_.data() + array.GetElementCount(), elements_.data() + *index, Value::Null());
  }
  CopyElement(*index, element);
  reference_ = MakeArrayReference(array.GetElementType(), elements_.data(), dimensions, buffer_);
}

Value ExpandedArray::Flatten(memory::Arena& arena) const {
  const ArrayView array(reference_);
  return MakeArray(array.GetElementType(), elements_.first(array.GetElementCount()), array.GetDimensions(),
                   arena);
}

}  // namespace tusker::sql::plpgsql
