#include "transaction/purge/deleted_keys.h"

#include <algorithm>

namespace tusker::transaction {

void DeletedKeys::Add(TreeId tree, std::string_view key) {
  keys_.push_back({tree, static_cast<uint32_t>(bytes_.size()), static_cast<uint32_t>(key.size())});
  bytes_.append(key);
}

void DeletedKeys::Purge(VersionWriter& writer, const Snapshot& horizon, VersionWriter::PaceFunction pace) {
  std::sort(keys_.begin(), keys_.end(), [&](const Key& left, const Key& right) {
    return left.tree != right.tree ? left.tree < right.tree : GetBytes(left) < GetBytes(right);
  });
  std::vector<std::string_view> tree_keys;
  for (size_t index = 0; index < keys_.size(); ++index) {
    tree_keys.push_back(GetBytes(keys_[index]));
    if (index + 1 < keys_.size() && keys_[index + 1].tree == keys_[index].tree) continue;
    writer.PurgeDeleted(keys_[index].tree, tree_keys, horizon, pace);
    tree_keys.clear();
  }
}

}  // namespace tusker::transaction
