// Links: storage
//
// The input describes a page file of format 2: an image, two delta blocks, a bitmap and the entries of its
// map. The checksums are made valid, so that the reader reaches the contents. Then one byte may be damaged.
#include <algorithm>

#include "common/check.h"
#include "common/checksum.h"
#include "io/system_loop.h"
#include "storage/migration/page_file.h"
#include "storage/pages/delta_block.h"
#include "storage/pages/page_store.h"

namespace tusker::storage {
namespace {

constexpr uint64_t kLineageId = 7;
constexpr page::PageId kPageCount = 4;
constexpr page::PageId kImagePageId = 1;

enum Slot : uint8_t {
  kImageSlot = 1,
  kOlderDeltaSlot,
  kNewerDeltaSlot,
  kBitmapSlot,
  kImageLeafSlot,
  kDeltaLeafSlot,
  kImageDirectorySlot,
  kDeltaDirectorySlot,
  kSlotCount
};
// The seeds of the checksums, by slot.
constexpr uint64_t kBlockKinds[kSlotCount] = {0, 0, 5, 5, 6, 1, 3, 2, 4};

absl::Status MakeUnusedError() { return absl::UnimplementedError("the reader does not use this call"); }

class MemoryFile final : public io::File {
 public:
  explicit MemoryFile(std::string& bytes) : bytes_(bytes) {}

  absl::StatusOr<size_t> Read(uint64_t offset, std::span<char> buffer) override {
    return offset < bytes_.size() ? bytes_.copy(buffer.data(), buffer.size(), offset) : 0;
  }
  absl::Status PunchHole(uint64_t offset, uint64_t byte_count) override {
    TUSKER_CHECK(offset >= sizeof(Block));  // The header stays.
    if (offset < bytes_.size())
      std::fill_n(&bytes_[offset], std::min(byte_count, bytes_.size() - offset), '\0');
    return absl::OkStatus();
  }
  absl::StatusOr<uint64_t> GetSize() override { return bytes_.size(); }
  absl::Status Write(uint64_t, std::string_view) override { return MakeUnusedError(); }
  absl::Status Sync() override { return MakeUnusedError(); }
  absl::Status WriteDurably(uint64_t, std::string_view) override { return MakeUnusedError(); }
  absl::Status Allocate(uint64_t, uint64_t) override { return MakeUnusedError(); }
  absl::Status Truncate(uint64_t) override { return MakeUnusedError(); }

 private:
  std::string& bytes_;
};

// Every path opens `bytes`.
struct MemoryDisk final : io::Disk {
  using OpenResult = absl::StatusOr<std::unique_ptr<io::File>>;

  OpenResult Open(const std::string&, io::OpenOptions) override {
    return std::make_unique<MemoryFile>(bytes);
  }
  OpenResult OpenTemporary(const std::string&) override { return MakeUnusedError(); }
  absl::Status CreateDirectories(const std::string&) override { return MakeUnusedError(); }
  absl::StatusOr<std::vector<std::string>> ListDirectory(const std::string&) override {
    return MakeUnusedError();
  }
  absl::Status Rename(const std::string&, const std::string&) override { return MakeUnusedError(); }
  absl::Status Remove(const std::string&) override { return MakeUnusedError(); }
  absl::Status SyncDirectory(const std::string&) override { return MakeUnusedError(); }
  absl::StatusOr<io::DiskSpace> GetSpace(const std::string&) override { return MakeUnusedError(); }

  std::string bytes;
};

class PageFileBuilder {
 public:
  PageFileBuilder(std::string_view input, std::string& bytes) : input_(input), bytes_(bytes) {}

  StoreRoot BuildFile() {
    bytes_.assign(kSlotCount * sizeof(Block), '\0');
    const size_t damage_offset = TakeByte() * (sizeof(Block) / 16) + TakeByte();
    for (page::PageId page_id = 0; page_id < kPageCount; ++page_id) {
      image_locations_[page_id] = {TakeLsn(), TakeSlot()};
      // An entry of the delta layer has a second slot in the place of the checksum.
      StoreEntry(kDeltaLeafSlot, page_id, {TakeLsn(), TakeSlot(), TakeSlot()});
    }
    for (const Slot slot : {kOlderDeltaSlot, kNewerDeltaSlot}) {
      TakeContents(GetBlock(slot) + kDeltaChecksumBytes);
      Store<uint32_t>(GetBlock(slot), ComputeSlotChecksum(slot, kDeltaChecksumBytes));
    }
    TakeContents(GetBlock(kBitmapSlot));
    char* const image = GetBlock(kImageSlot);
    TakeContents(image);
    page::SetPageLsn(image, image_locations_[kImagePageId].lsn);
    page::SetPageChecksum(image, kLineageId, kImagePageId);
    for (page::PageId page_id = 0; page_id < kPageCount; ++page_id) {
      image_locations_[page_id].checksum = Load<uint32_t>(image + page::kChecksumOffset);
      StoreEntry(kImageLeafSlot, page_id, image_locations_[page_id]);
    }
    StoreEntry(kImageDirectorySlot, 0, LocateBlock(kImageLeafSlot));
    StoreEntry(kDeltaDirectorySlot, 0, LocateBlock(kDeltaLeafSlot));
    StoreRoot root{.image_directories = {LocateBlock(kImageDirectorySlot)},
                   .page_id_limit = kMapFanout + 1,
                   .delta_directories = {LocateBlock(kDeltaDirectorySlot)},
                   .bitmap_blocks = {LocateBlock(kBitmapSlot)}};
    if (damage_offset < bytes_.size()) bytes_[damage_offset] ^= 1;
    return root;
  }

  // The LSN that the map has for a page.
  Lsn GetExpectedLsn(page::PageId page_id) const { return expected_lsns_[page_id]; }

 private:
  uint8_t TakeByte() {
    if (input_.empty()) return 0;
    const auto value = static_cast<uint8_t>(input_.front());
    input_.remove_prefix(1);
    return value;
  }
  Lsn TakeLsn() {
    const uint8_t value = TakeByte();
    return value == UINT8_MAX ? kLostLsn : value % 8;
  }
  uint32_t TakeSlot() {
    const uint8_t value = TakeByte();
    return value == UINT8_MAX ? Location::kLostSlot : value % (kSlotCount + 1);
  }
  void TakeContents(char* output) {
    const size_t byte_count = TakeByte();
    input_.remove_prefix(input_.copy(output, byte_count));
  }

  char* GetBlock(Slot slot) { return &bytes_[slot * sizeof(Block)]; }
  void StoreEntry(Slot slot, size_t index, const Location& entry) {
    Store<Location>(GetBlock(slot) + index * sizeof entry, entry);
    if (slot == kImageLeafSlot || slot == kDeltaLeafSlot)
      expected_lsns_[index] = std::max(expected_lsns_[index], entry.lsn);
  }
  uint32_t ComputeSlotChecksum(Slot slot, size_t offset = 0) {
    return ComputeChecksum({GetBlock(slot) + offset, sizeof(Block) - offset},
                           kLineageId ^ HashInteger(kBlockKinds[slot] << 32));
  }
  Location LocateBlock(Slot slot) {
    return {std::ranges::max(expected_lsns_), slot, ComputeSlotChecksum(slot)};
  }

  std::string_view input_;
  std::string& bytes_;
  std::array<Location, kPageCount> image_locations_;
  std::array<Lsn, kPageCount> expected_lsns_{};
};

// A page is refused as damaged, or has the LSN of the map. A page that was ever written is listed.
void CheckPages(PageFile& file, const PageFileBuilder& builder) {
  const auto list_no_pages = [](uint64_t, uint64_t) { return std::vector<page::PageId>(); };
  const std::vector<page::PageId> page_ids = file.ListPagesAfter(0, 0, kPageCount, list_no_pages).value();
  for (page::PageId page_id = 0; page_id < kPageCount; ++page_id) {
    const Lsn lsn = builder.GetExpectedLsn(page_id);
    TUSKER_CHECK(lsn == 0 || std::ranges::count(page_ids, page_id) == 1);
    const absl::StatusOr<BlockPointer> image = file.ReadPage(page_id, nullptr);
    if (absl::IsDataLoss(image.status())) continue;
    TUSKER_CHECK(page::GetPageLsn(image.value()->bytes) == lsn);
    TUSKER_CHECK(lsn == 0 || page::VerifyPageChecksum((*image)->bytes, kLineageId, page_id));
  }
  const absl::Status status = file.CheckLeafIntact(0);
  TUSKER_CHECK(status.ok() || absl::IsDataLoss(status));
}

void ReadPageFile(std::string_view input) {
  static io::SystemLoop loop;
  MemoryDisk disk;
  FiberScope fibers(loop);
  fibers.RequestStop();  // Nothing may sleep, because this is no fiber.
  const StorageNodeOptions options;
  BlockCache cache(kMiB);
  WorkerPool workers(loop, 0, "");
  StoreResources store_resources{disk, fibers, cache, options};
  RunResources resources{store_resources, workers, io::GetSystemRandom()};

  PageFileBuilder builder(input, disk.bytes);
  PageFile file(resources, 1, kLineageId, builder.BuildFile());
  CheckPages(file, builder);
  file.PunchFreeSlots();
  file.PunchPages(0, input.size() % 2 == 0 ? kPageCount : kMapFanout);
  CheckPages(file, builder);
}

}  // namespace
}  // namespace tusker::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tusker::storage::ReadPageFile({reinterpret_cast<const char*>(data), size});
  return 0;
}
