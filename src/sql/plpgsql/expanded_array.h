// An array variable whose elements are assigned in amortized constant time. Internal to this directory.
#pragma once

#include "sql/functions/owned_value.h"
#include "sql/types/array.h"

namespace tusker::sql::plpgsql {

// It owns copies of the elements. Its memory is proportional to the largest size that the array has had.
class ExpandedArray {
 public:
  explicit ExpandedArray(memory::Arena& arena) : arena_(arena) {}

  // Whether SetElement supports `subscripts`: they name an element of `array`, or extend its only dimension
  // upward within the limits.
  static bool CanSetElement(const ArrayView& array, std::span<const int64_t> subscripts);

  // An error in these leaves the array unchanged. `array` is not a reference.
  void Load(Value array);
  void SetElement(std::span<const int64_t> subscripts, Value element, memory::Arena& scratch);
  // See MakeArrayReference. Valid until the next Load or SetElement.
  Value GetReference() const { return reference_; }
  Value Flatten(memory::Arena& arena) const;

 private:
  Value CopyElement(Value element, memory::Arena& scratch);

  memory::Arena& arena_;
  std::span<Value> elements_;  // With spare capacity. They point into loaded_array_ or assigned_bytes_.
  OwnedValue loaded_array_;
  std::span<char> assigned_bytes_;  // Of the elements assigned since Load, also the replaced ones.
  size_t assigned_byte_count_ = 0;
  ArrayReferenceBuffer buffer_{};
  Value reference_;  // Points to buffer_.
};

}  // namespace tusker::sql::plpgsql
