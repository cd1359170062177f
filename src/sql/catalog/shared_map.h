#pragma once

#include <algorithm>
#include <cstddef>
#include <iterator>
#include <memory>
#include <utility>
#include <vector>

namespace tusker::sql {

// An ordered map whose copies share their entries. A copy costs one pointer per leaf, and a change copies one
// leaf, so many versions of a large catalog take little time and memory.
template <typename Key, typename Mapped>
class SharedMap {
 public:
  using Entry = std::pair<Key, Mapped>;

 private:
  using Leaf = std::vector<Entry>;  // Sorted, and never empty.
  using Leaves = std::vector<std::shared_ptr<const Leaf>>;

 public:
  struct Iterator {
    using iterator_category = std::input_iterator_tag;
    using value_type = Entry;
    using difference_type = std::ptrdiff_t;
    using pointer = const Entry*;
    using reference = const Entry&;

    const Entry& operator*() const { return (**leaf)[index]; }
    Iterator& operator++() {
      if (++index == (*leaf)->size()) *this = {leaf + 1, 0};
      return *this;
    }
    bool operator==(const Iterator&) const = default;

    typename Leaves::const_iterator leaf;
    size_t index;
  };

  Iterator begin() const { return {leaves_.begin(), 0}; }
  Iterator end() const { return {leaves_.end(), 0}; }
  bool empty() const { return leaves_.empty(); }

  // Null if there is no such key.
  const Mapped* Find(const Key& key) const {
    if (leaves_.empty()) return nullptr;
    const Leaf& leaf = *leaves_[FindLeafIndex(key)];
    const auto entry = FindLowerBound(leaf, key);
    return entry != leaf.end() && entry->first == key ? &entry->second : nullptr;
  }

  void Put(const Key& key, Mapped mapped) {
    if (leaves_.empty()) return leaves_.push_back(std::make_shared<Leaf>(Leaf{{key, std::move(mapped)}}));
    const size_t leaf_index = FindLeafIndex(key);
    const Leaf& old_leaf = *leaves_[leaf_index];
    auto next = FindLowerBound(old_leaf, key);
    auto leaf = std::make_shared<Leaf>();
    leaf->reserve(old_leaf.size() + 1);
    leaf->assign(old_leaf.begin(), next);
    leaf->emplace_back(key, std::move(mapped));
    if (next != old_leaf.end() && next->first == key) ++next;
    leaf->insert(leaf->end(), next, old_leaf.end());
    leaves_[leaf_index] = leaf;
    if (leaf->size() <= kMaxLeafEntryCount) return;
    const auto middle = leaf->begin() + kMaxLeafEntryCount / 2;
    leaves_[leaf_index] = std::make_shared<Leaf>(leaf->begin(), middle);
    leaves_.insert(leaves_.begin() + leaf_index + 1, std::make_shared<Leaf>(middle, leaf->end()));
  }

  void Erase(const Key& key) {
    if (Find(key) == nullptr) return;
    const size_t leaf_index = FindLeafIndex(key);
    auto leaf = std::make_shared<Leaf>(*leaves_[leaf_index]);
    leaf->erase(FindLowerBound(*leaf, key));
    leaves_[leaf_index] = leaf;
    if (leaf->empty()) leaves_.erase(leaves_.begin() + leaf_index);
  }

 private:
  static constexpr size_t kMaxLeafEntryCount = 128;

  static typename Leaf::const_iterator FindLowerBound(const Leaf& leaf, const Key& key) {
    return std::partition_point(leaf.begin(), leaf.end(),
                                [&](const Entry& entry) { return entry.first < key; });
  }

  // The first leaf whose last key is not below `key`, or the last leaf.
  size_t FindLeafIndex(const Key& key) const {
    const auto is_before = [&](const std::shared_ptr<const Leaf>& leaf) { return leaf->back().first < key; };
    return std::partition_point(leaves_.begin(), leaves_.end() - 1, is_before) - leaves_.begin();
  }

  Leaves leaves_;
};

}  // namespace tusker::sql
