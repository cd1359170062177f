#include "sql/types/tid_handles.h"

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "common/checksum.h"
#include "common/units.h"
#include "io/random.h"

namespace tusker::sql {
namespace {

constexpr size_t kMaxGenerationBytes = 2 * kMiB;
constexpr size_t kEntryOverheadBytes = 64;

class HandleTable {
 public:
  uint64_t MakeHandle(std::string_view value) {
    uint64_t hash = HashBytes(salt_ + std::string(value));
    const std::lock_guard lock(mutex_);
    for (;; hash = HashInteger(hash + 1)) {
      const uint64_t handle = uint64_t{2} << 46 | hash >> 18;
      if (!IsTidHandle(handle)) continue;
      if (const std::string* known = Find(handle); known != nullptr && *known != value) continue;
      if (current_bytes_ >= kMaxGenerationBytes) {
        previous_ = std::exchange(current_, {});
        current_bytes_ = 0;
      }
      if (current_.try_emplace(handle, value).second) current_bytes_ += value.size() + kEntryOverheadBytes;
      return handle;
    }
  }

  std::optional<std::string> FindValue(uint64_t handle) {
    const std::lock_guard lock(mutex_);
    const std::string* value = Find(handle);
    return value != nullptr ? std::optional(*value) : std::nullopt;
  }

 private:
  using Generation = absl::flat_hash_map<uint64_t, std::string>;

  const std::string* Find(uint64_t handle) const {
    for (const Generation* generation : {&current_, &previous_}) {
      if (const auto entry = generation->find(handle); entry != generation->end()) return &entry->second;
    }
    return nullptr;
  }

  // So that a role cannot compute the handle of a row that it may not read.
  const std::string salt_ = io::GetSystemRandom().GenerateBytes(16);
  std::mutex mutex_;
  Generation current_;  // These three are guarded by mutex_.
  Generation previous_;
  size_t current_bytes_ = 0;
};

HandleTable& GetHandleTable() {
  static auto* const table = new HandleTable;
  return *table;
}

}  // namespace

uint64_t MakeTidHandle(std::string_view value) { return GetHandleTable().MakeHandle(value); }

std::optional<std::string> FindTidByHandle(uint64_t handle) { return GetHandleTable().FindValue(handle); }

}  // namespace tusker::sql
