#include "btree/tree.h"

#include <optional>

#include "btree/entry_editor.h"
#include "btree/leaf_cache.h"
#include "btree/node.h"
#include "btree/node_operations.h"
#include "btree/path.h"
#include "btree/read_ahead.h"
#include "common/checksum.h"
#include "io/fiber.h"

namespace tusker::btree {
namespace {

using buffer::LatchedPage;
using buffer::MiniTransaction;

constexpr size_t kOverflowsFreedPerMiniTransaction = 8;
// A drop keeps no state between its calls, so it lists all leaves of its distance this often.
constexpr size_t kDropReadAheadInterval = 64;
constexpr int kSizeSampleCount = 8;

// Zeroes the values that the next FreeOverflowValues will free. Returns false if there are none.
bool ZeroOverflowValues(buffer::BufferPool& pool, const buffer::OptimisticPage& leaf) {
  std::vector<buffer::OverflowReference> overflows;
  {
    MiniTransaction mini_transaction(pool, buffer::Admission::kAdmitted);
    const std::optional<LatchedPage> latched = mini_transaction.TryLatch(leaf);
    if (!latched) return false;
    const Node node(latched->data);
    for (size_t slot = node.GetCellCount();
         slot-- > 0 && overflows.size() < kOverflowsFreedPerMiniTransaction;) {
      const buffer::OverflowReference overflow = DecodeEntry(node.GetCell(slot)).overflow;
      if (!overflow.IsEmpty()) overflows.push_back(overflow);
    }
  }
  for (const buffer::OverflowReference& overflow : overflows) buffer::ZeroOverflow(pool, overflow);
  return !overflows.empty();
}

// Erases cells from the end of `leaf` and frees their overflow values. Returns true if none of those remain.
bool FreeOverflowValues(MiniTransaction& mini_transaction, const LatchedPage& leaf) {
  const Node node(leaf.data);
  size_t freed_count = 0;
  for (size_t slot = node.GetCellCount(); slot-- > 0;) {
    const buffer::OverflowReference overflow = DecodeEntry(node.GetCell(slot)).overflow;
    if (overflow.IsEmpty()) continue;
    if (freed_count++ == kOverflowsFreedPerMiniTransaction) return false;
    buffer::FreeOverflow(mini_transaction, overflow);
    mini_transaction.Apply(leaf, page::Operation::EraseCells(slot, node.GetCellCount() - slot));
  }
  return true;
}

// Advances `seed`. Returns kNoPage for a leaf. `page` may be inconsistent.
page::PageId ChooseSampledChild(const char* page, uint64_t& seed) {
  const Node node(page);
  const size_t cell_count = node.GetCellCount();
  seed = HashInteger(seed + 1);
  return node.GetLevel() > 0 && cell_count > 0 ? node.GetChild(seed % cell_count) : page::kNoPage;
}

// Requests the nodes that SampleLeaf will visit, one level at a time. Waits only for inner nodes.
void ReadSamplesAhead(const Tree& tree, std::vector<uint64_t> seeds) {
  std::vector<page::PageId> page_ids(seeds.size(), tree.GetRootPage());
  uint32_t level = 0;
  tree.GetPool().ReadPage(tree.GetRootPage(), [&](const char* root) { level = Node(root).GetLevel(); });
  for (; level > 0; --level) {
    for (size_t index = 0; index < seeds.size(); ++index, io::YieldIfNeeded()) {
      if (page_ids[index] == page::kNoPage) continue;
      // The node may have been freed and reused since its id was read.
      const buffer::OptimisticPage page = tree.GetPool().FindPage(page_ids[index]);
      const buffer::OptimisticReadScope scope;
      const bool is_node = page::GetPageType(page.data) == page::PageType::kTree;
      const page::PageId child = is_node ? ChooseSampledChild(page.data, seeds[index]) : page::kNoPage;
      page_ids[index] = page.IsUnchanged() ? child : page::kNoPage;
    }
    tree.GetPool().ReadAhead(page_ids, buffer::AccessHint::kNormal);
  }
}

// Follows children chosen by `seed` to a leaf. Returns nothing if a node changed.
std::optional<SizeEstimate> SampleLeaf(const Tree& tree, uint64_t seed, std::string& first_key) {
  SizeEstimate estimate{.leaf_count = 1};
  buffer::OptimisticPage page = tree.GetPool().FindPage(tree.GetRootPage());
  while (true) {
    size_t cell_count = 0;
    size_t level = 0;
    page::PageId child = page::kNoPage;
    {
      const buffer::OptimisticReadScope scope;
      const Node node(page.data);
      cell_count = node.GetCellCount();
      level = node.GetLevel();
      child = ChooseSampledChild(page.data, seed);
      if (level == 0 && cell_count > 0) first_key = node.GetKey(0);
    }
    if (!page.IsUnchanged()) return std::nullopt;
    if (level == 0) {
      estimate.entry_count = estimate.leaf_count * static_cast<int64_t>(cell_count);
      return estimate;
    }
    estimate.leaf_count *= static_cast<int64_t>(cell_count);
    const buffer::OptimisticPage parent = page;
    page =
        tree.GetPool().FindPage(child, level == 1 ? buffer::AccessHint::kScan : buffer::AccessHint::kNormal);
    if (!parent.IsUnchanged()) return std::nullopt;
  }
}

}  // namespace

page::PageId Tree::Create(MiniTransaction& mini_transaction) {
  return mini_transaction.AllocatePage(page::PageType::kTree).page_id;
}

void Tree::CreateAt(MiniTransaction& mini_transaction, page::PageId root_page) {
  mini_transaction.Apply(mini_transaction.Latch(root_page), page::Operation::Format(page::PageType::kTree));
}

bool Tree::Get(std::string_view key, std::string& value, buffer::OverflowReference* overflow) const {
  while (true) {
    const LeafPosition position = FindLeaf(*this, key, buffer::AccessHint::kNormal);
    if (!position.exists) return false;
    const PathStep& leaf = position.step;
    const buffer::OptimisticReadScope scope;
    const page::Cell cell = Node(leaf.page.data).GetCell(leaf.slot);
    if (!leaf.page.IsUnchanged()) continue;
    const Entry entry = DecodeEntry(cell);
    value.assign(entry.value);
    if (!leaf.page.IsUnchanged()) continue;
    if (overflow != nullptr) *overflow = entry.overflow;
    return true;
  }
}

page::Lsn Tree::Put(std::string_view key, std::string_view value) const {
  EntryEditor editor(*this, key);
  while (!editor.Reserve(value.size())) {
  }
  editor.Put(value);
  return editor.Commit();
}

page::Lsn Tree::Erase(std::string_view key) const {
  EntryEditor editor(*this, key);
  if (editor.Exists()) editor.Erase();
  return editor.Commit();
}

size_t Tree::InsertSorted(std::span<const Entry> entries) const {
  size_t index = 0;
  while (index < entries.size()) {
    EntryEditor editor(*this, entries[index].key, buffer::Admission::kWait, buffer::AccessHint::kScan);
    while (!editor.Exists() &&
           !editor.Reserve(entries[index].value.size(), !entries[index].overflow.IsEmpty())) {
    }
    do {
      if (editor.Exists()) return index;
      editor.Put(entries[index].value, entries[index].overflow);
      ++index;
    } while (index < entries.size() && editor.TryMoveTo(entries[index].key) &&
             editor.HasRoom(entries[index].value.size(), !entries[index].overflow.IsEmpty()));
    editor.Commit();
    io::YieldIfNeeded();
  }
  return index;
}

bool Tree::DropSomePages(size_t page_count) const {
  Path path;
  for (size_t step = 0; step < page_count; ++step) {
    io::YieldIfNeeded();
    MiniTransaction mini_transaction(*pool_);
    const auto find_last_leaf = [&] {
      FindPath(*this, {.kind = SearchTarget::Kind::kLast}, buffer::AccessHint::kScan, path);
    };
    find_last_leaf();
    if (ZeroOverflowValues(*pool_, path.back().page)) find_last_leaf();
    const PathStep* parent_step = path.size() > 1 ? &path[path.size() - 2] : nullptr;
    if (step % kDropReadAheadInterval == 0 && parent_step != nullptr && parent_step->level == 1) {
      pool_->ReadAhead(ListNextLeaves(*pool_, {path.data(), path.size() - 1}, /*direction=*/-1,
                                      /*skip_count=*/0, pool_->GetMaxReadAheadCount()),
                       buffer::AccessHint::kScan);
    }
    const std::optional<LatchedPage> leaf = mini_transaction.TryLatch(path.back().page);
    const std::optional<LatchedPage> parent =
        leaf && parent_step != nullptr ? mini_transaction.TryLatch(parent_step->page) : std::nullopt;
    if (!leaf || (parent_step != nullptr && !parent) || !FreeOverflowValues(mini_transaction, *leaf))
      continue;

    // An inner node that loses its last child becomes an empty leaf, so the tree stays valid for readers.
    const page::Operation make_empty_leaf = page::Operation::Format(page::PageType::kTree);
    if (!parent) {
      mini_transaction.Apply(*leaf, make_empty_leaf);
      return true;
    }
    FreeNode(mini_transaction, *leaf);
    mini_transaction.Apply(*parent, parent_step->slot == 0
                                        ? make_empty_leaf
                                        : page::Operation::EraseCells(parent_step->slot, 1));
  }
  return false;
}

void Tree::ReadLeavesAhead(std::span<const std::string_view> keys) const {
  std::vector<page::PageId> leaf_ids;
  for (const std::string_view key : keys) {
    io::YieldIfNeeded();
    Path path;
    bool is_exact = false;
    if (!TryDescend(*this, {.key = key}, buffer::AccessHint::kNormal, path, is_exact, /*lowest_level=*/1) ||
        path.back().level != 1)
      continue;
    const buffer::OptimisticReadScope scope;
    const page::PageId leaf_id = Node(path.back().page.data).GetChild(path.back().slot);
    if (path.back().page.IsUnchanged() && (leaf_ids.empty() || leaf_ids.back() != leaf_id))
      leaf_ids.push_back(leaf_id);
  }
  pool_->ReadAhead(leaf_ids, buffer::AccessHint::kNormal);
}

SizeEstimate Tree::EstimateSize() const {
  SizeEstimate total;
  std::string first_key;
  for (int sample_count = 0; sample_count < kSizeSampleCount;) {
    const std::optional<SizeEstimate> sample = SampleLeaf(*this, HashInteger(sample_count), first_key);
    if (!sample) continue;
    if (sample->leaf_count == 1 && sample_count == 0) return *sample;
    total.entry_count += sample->entry_count;
    total.leaf_count += sample->leaf_count;
    ++sample_count;
  }
  return {total.entry_count / kSizeSampleCount, total.leaf_count / kSizeSampleCount};
}

std::string Tree::SampleKey(uint64_t seed) const {
  std::string first_key;
  while (!SampleLeaf(*this, seed, first_key)) first_key.clear();
  return first_key;
}

std::vector<std::string> Tree::SampleKeys(std::span<const uint64_t> seeds) const {
  std::vector<std::string> keys;
  while (!seeds.empty()) {
    const auto group = seeds.first(std::clamp<size_t>(pool_->GetMaxReadAheadCount() / 2, 1, seeds.size()));
    ReadSamplesAhead(*this, {group.begin(), group.end()});
    for (const uint64_t seed : group) {
      keys.push_back(SampleKey(seed));
      io::YieldIfNeeded();
    }
    seeds = seeds.subspan(group.size());
  }
  return keys;
}

double Tree::EstimatePosition(std::string_view key) const {
  Path path;
  FindPath(*this, {.key = key}, buffer::AccessHint::kNormal, path);
  double position = 0;
  double width = 1;
  for (const PathStep& step : path) {
    width /= std::max<uint32_t>(step.cell_count, 1);
    position += width * step.slot;
  }
  return position;
}

}  // namespace tusker::btree
