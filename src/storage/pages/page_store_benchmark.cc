// What a volume's size costs a node, on the disk of TMPDIR. The page file has the whole map and bitmap of a
// volume of that size, but holes instead of pages, so 400 GiB take 0.8.
#include <benchmark/benchmark.h>

#include "common/check.h"
#include "io/fiber.h"
#include "storage/format/data_directory.h"
#include "storage/pages/slot_store.h"
#include "storage/testing/local_nodes.h"

namespace tusker::storage {
namespace {

constexpr VolumeId kVolumeId = 1;
constexpr uint64_t kLineageId = 1;

StoreRoot WriteSparseVolume(StoreResources& resources, uint32_t page_count) {
  const std::string path = resources.directory + "/" + GetPageFileName(kVolumeId);
  StoreRoot root;
  std::unique_ptr<io::File> handle = resources.disk.Open(path, {.create = true}).value();
  // Otherwise the first write would preallocate everything before it.
  TUSKER_CHECK(handle->Truncate(uint64_t{page_count} * page::kPageBytes).ok());
  BlockFile file(resources, std::move(handle), kLineageId, root);
  SlotAllocator slots;
  for (uint32_t slot = 1; slot <= page_count; ++slot) slots.MarkReferenced(slot);
  TUSKER_CHECK(file.RebuildFreeSpace(std::move(slots), /*is_complete=*/true).ok());
  PageMap map(file, kVolumeId, resources.cache.AllocateNamespaceId(), root);
  map.RaisePageIdLimit(page_count);
  for (uint32_t leaf_index = 0, slot = 0; leaf_index < map.GetLeafLimit(); ++leaf_index) {
    const std::shared_ptr<Block> leaf = CopyBlock(GetZeroBlock()->bytes);
    for (size_t index = 0; index < kMapFanout; ++index)
      Store<Location>(leaf->bytes + index * sizeof(Location), {.lsn = 1, .slot = ++slot});
    TUSKER_CHECK(map.WriteLeaves(leaf_index, {leaf, nullptr}).ok());
  }
  TUSKER_CHECK(map.Flush(root).ok() && file.Flush(root).ok());
  return root;
}

// Each step starts from a volume that is not loaded.
void IdleVolume(benchmark::State& state) {
  const TemporaryDirectory directory;
  io::LoopThread thread("store");
  FiberScope fibers(thread.GetLoop());
  const StorageNodeOptions options;
  BlockCache cache(24 * kMiB);
  StoreResources resources{io::GetSystemDisk(), fibers, cache, options, directory.GetPath()};
  const auto page_count = static_cast<uint32_t>(state.range(0) * kGiB / page::kPageBytes);
  StoreRoot root;
  io::RunOnFiber(thread.GetLoop(), [&] { root = WriteSparseVolume(resources, page_count); });

  const auto measure_step = [&](const std::string& name, absl::FunctionRef<void(SlotStore&)> step) {
    const int64_t start_ns = io::GetMonotonicNs();
    resources.read_bytes = 0;
    SlotStore store(resources, kVolumeId, kLineageId, root);
    io::RunOnFiber(thread.GetLoop(), [&] { step(store); });
    state.counters[name + "_ms"] = static_cast<double>(io::GetMonotonicNs() - start_ns) / kMillisecond;
    state.counters[name + "_reads"] = static_cast<double>(resources.GetReadBlockCount());
  };
  const auto checkpoint_page = [&](SlotStore& store) {
    const std::vector<PageUpdate> updates{
        {page_count - 1, CopyBlock(std::string(page::kPageBytes, 1).data())}};
    TUSKER_CHECK(store.Update(updates, CachePolicy::kNoFill, [](int64_t, double) {}).ok());
    root = store.Flush().value();
  };
  for (auto _ : state) {
    measure_step("checkpoint", checkpoint_page);
    measure_step("page", [&](SlotStore& store) { TUSKER_CHECK(store.Read(page_count - 1, nullptr).ok()); });
    state.counters["root_bytes"] = static_cast<double>(Encode(root).size());
    root.bitmap_blocks.clear();
    measure_step("format_1_checkpoint", checkpoint_page);
  }
}
BENCHMARK(IdleVolume)->ArgName("gib")->Arg(4)->Arg(40)->Arg(400)->Iterations(1)->Unit(benchmark::kSecond);

}  // namespace
}  // namespace tusker::storage
