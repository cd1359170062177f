#include "btree/prefetch.h"

#include "btree/node.h"

namespace tusker::btree {

void PrefetchPath(const Tree& tree, std::string_view key) {
  page::PageId page_id = tree.GetRootPage();
  // A child may be freed and reused after its id was read, so the descent relies only on falling levels.
  for (uint32_t parent_level = UINT32_MAX;;) {
    const buffer::OptimisticPage page = tree.GetPool().PeekPage(page_id);
    if (page.frame == nullptr) break;
    const buffer::OptimisticReadScope scope;
    const Node node(page.data);
    const uint32_t level = node.GetLevel();
    if (page::GetPageType(page.data) != page::PageType::kTree || level == 0 || level >= parent_level) return;
    bool is_exact = false;
    const size_t slot = node.FindLowerBound(key, is_exact);
    page_id = node.GetChild(is_exact || slot == 0 ? slot : slot - 1);
    if (!page.IsUnchanged()) return;
    parent_level = level;
  }
  tree.GetPool().Prefetch(page_id);
}

}  // namespace tusker::btree
