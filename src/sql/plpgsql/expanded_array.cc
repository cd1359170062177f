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

Value ExpandedArray::CopyElement(Value element, memory::Arena& scratch) {
  const size_t size = element.GetExternalSize();
  if (size == 0) return element;
  if (size > assigned_bytes_.size() - assigned_byte_count_) {
    // Frees the bytes of replaced elements. A buffer of the array's size amortizes the cost.
    element = element.CopyTo(scratch);
    const Value array = Flatten(scratch);
    Load(array);
    ReserveItems(assigned_bytes_, array.GetExternalSize() + size, arena_);
  }
  char* const bytes = assigned_bytes_.data() + assigned_byte_count_;
  std::ranges::copy(element.GetBytes(), bytes);
  assigned_byte_count_ += size;
  return element.WithAddress(bytes);
}

void ExpandedArray::Load(Value array) {
  ReserveItems(elements_, ArrayView(array).GetElementCount(), arena_);
  loaded_array_.Assign(array, arena_);
  const ArrayView view(loaded_array_.Get());
  for (size_t index = 0; index < view.GetElementCount(); ++index) elements_[index] = view.GetElement(index);
  assigned_byte_count_ = 0;
  reference_ = MakeArrayReference(view.GetElementType(), elements_.data(), view.GetDimensions(), buffer_);
}

void ExpandedArray::SetElement(std::span<const int64_t> subscripts, Value element, memory::Arena& scratch) {
  element = CopyElement(element, scratch);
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
  elements_[*index] = element;
  reference_ = MakeArrayReference(array.GetElementType(), elements_.data(), dimensions, buffer_);
}

Value ExpandedArray::Flatten(memory::Arena& arena) const {
  const ArrayView array(reference_);
  return MakeArray(array.GetElementType(), elements_.first(array.GetElementCount()), array.GetDimensions(),
                   arena);
}

}  // namespace tusker::sql::plpgsql
