#include "btree/path.h"

#include "btree/node.h"
#include "common/check.h"

namespace tusker::btree {

namespace {

// Prefetches the leaves after the one at the slot of `parent`, if the keys below `read_limit` end in one of
// the next few.
void PrefetchShortRange(buffer::BufferPool& pool, const PathStep& parent, std::string_view read_limit,
                        buffer::AccessHint hint) {
  constexpr size_t kMaxLeafCount = 8;
  size_t leaf_count = 0;
  {
    const buffer::OptimisticReadScope scope;
    for (size_t slot = parent.slot + 1;
         slot < parent.cell_count && Node::CompareKeys(Node(parent.page.data).GetKey(slot), read_limit) < 0;
         ++slot) {
      if (++leaf_count > kMaxLeafCount) return;
    }
  }
  PrefetchChildren(pool, parent, /*direction=*/1, leaf_count, hint);
}

}  // namespace

bool TryDescend(const Tree& tree, const SearchTarget& target, buffer::AccessHint hint, Path& path,
                bool& is_exact, uint32_t lowest_level) {
  page::PageId page_id = tree.GetRootPage();
  const KeyPrefix prefix = MakeKeyPrefix(target.key);
  PrefixRange range;
  while (true) {
    buffer::AccessHint page_hint = buffer::AccessHint::kNormal;
    if (!path.empty()) {
      const PathStep& parent = path.back();
      const buffer::OptimisticReadScope scope;
      page_id = Node(parent.page.data).GetChild(parent.slot);
      range = Node(parent.page.data).GetChildRange(parent.slot, range);
      if (!parent.page.IsUnchanged()) return false;
      if (parent.level == 1) page_hint = hint;
    }
    if (!target.read_limit.empty() && !path.empty() && path.back().level == 1)
      PrefetchShortRange(tree.GetPool(), path.back(), target.read_limit, hint);
    PathStep step{tree.GetPool().FindPage(page_id, page_hint)};
    if (!path.empty() && !path.back().page.IsUnchanged()) return false;

    const buffer::OptimisticReadScope scope;
    const Node node(step.page.data);
    const page::PageType type = page::GetPageType(step.page.data);
    step.cell_count = node.GetCellCount();
    step.level = node.GetLevel();
    is_exact = false;
    if (target.kind == SearchTarget::Kind::kKey)
      step.slot = node.FindLowerBound(target.key, is_exact, range.Interpolate(prefix));
    if (target.kind == SearchTarget::Kind::kLast) step.slot = step.cell_count;
    if (!step.page.IsUnchanged()) return false;
    TUSKER_CHECK(type == page::PageType::kTree);
    if (step.level > 0 && !is_exact && step.slot > 0) --step.slot;
    path.push_back(step);
    if (step.level <= lowest_level) return true;
  }
}

bool FindPath(const Tree& tree, const SearchTarget& target, buffer::AccessHint hint, Path& path) {
  bool is_exact = false;
  do {
    path.erase(path.begin(), path.end());
  } while (!TryDescend(tree, target, hint, path, is_exact));
  return is_exact;
}

PrefixRange GetLastNodeRange(const Path& path) {
  if (path.size() < 2) return {};
  const PathStep& parent = path[path.size() - 2];
  const buffer::OptimisticReadScope scope;
  return Node(parent.page.data).GetChildRange(parent.slot, {});
}

void PrefetchChildren(buffer::BufferPool& pool, const PathStep& parent, int direction, size_t child_count,
                      buffer::AccessHint hint) {
  int64_t slot = int64_t{parent.slot} + direction;
  for (; child_count > 0 && slot >= 0 && slot < parent.cell_count; --child_count, slot += direction) {
    page::PageId child = page::kNoPage;
    {
      const buffer::OptimisticReadScope scope;
      child = Node(parent.page.data).GetChild(slot);
    }
    if (!parent.page.IsUnchanged() || !pool.Prefetch(child, hint)) return;
  }
}

}  // namespace tusker::btree
