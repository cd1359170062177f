#include "sql/table/swap_file.h"

#include <optional>

#include "common/check.h"

namespace tusker::sql {
namespace {

class SpillingSwapFile final : public memory::SwapFile {
 public:
  SpillingSwapFile(SpillSpace& space, memory::Accountant& accountant) : file_(space, accountant) {}

  void Append(std::string_view record) override { file_.Append({}, record); }
  void Flush() override { reader_.emplace(file_, SpillFile::Extent{0, file_.Flush()}); }
  std::string_view ReadNext() override {
    TUSKER_CHECK(reader_->Next());
    return reader_->GetPayload();
  }

 private:
  SpillFile file_;
  std::optional<SpillReader> reader_;
};

}  // namespace

std::unique_ptr<memory::SwapFile> CreateSwapFile(SpillSpace& space, memory::Accountant& accountant) {
  return std::make_unique<SpillingSwapFile>(space, accountant);
}

}  // namespace tusker::sql
