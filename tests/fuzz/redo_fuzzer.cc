// Links: page
#include <cstdint>
#include <vector>

#include "page/redo.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  namespace page = tusker::page;
  std::vector<char> image(page::kPageBytes);
  page::RedoReader reader({reinterpret_cast<const char*>(data), size});
  // The LSN stays 0, so that most records reach their operations. A malformed one leaves a damaged page.
  for (page::RedoRecord record; reader.ReadRecord(record);)
    static_cast<void>(ApplyRedo(image.data(), record, 0));
  return 0;
}
