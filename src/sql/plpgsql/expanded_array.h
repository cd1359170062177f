// An array variable whose elements are assigned in amortized constant time. Internal to this directory.
#pragma once

#include "sql/functions/owned_value.h"
#include "sql/types/array.h"

namespace tusker::sql::plpgsql {

// It owns copies of the elements, and reuses their memory.
class ExpandedArray {
 public:
  explicit ExpandedArray(memory::Arena& arena) : arena_(arena) {}

  // Whether SetElement supports `subscripts`: they name an element of `array`, or extend its only dimension
  // upward within the limits.
  static bool CanSetElement(const ArrayView& array, std::span<const int64_t> subscripts);

  // After an error, only Load may be called.
  void Load(const ArrayView& array);
  // An error leaves the array unchanged.
  void SetElement(std::span<const int64_t> subscripts, Value element);
  // See MakeArrayReference. Valid until the next Load or SetElement.
  Value GetReference() const { return reference_; }
  Value Flatten(memory::Arena& arena) const;

 private:
  void CopyElement(size_t index, Value element);

  memory::Arena& arena_;
  std::span<Value> elements_;     // With spare capacity.
  std::span<OwnedValue> copies_;  // By index. Only elements with external bytes use it.
  ArrayReferenceBuffer buffer_{};
  Value reference_;  // Points to buffer_.
};

}  // namespace tusker::sql::plpgsql
