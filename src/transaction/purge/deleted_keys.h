#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "transaction/version/version_writer.h"

namespace tusker::transaction {

// The keys that one pass of purge has found. Sorted, those of one leaf share a descent and a
// mini-transaction.
class DeletedKeys {
 public:
  void Add(TreeId tree, std::string_view key);
  // See VersionWriter::PurgeDeleted.
  void Purge(VersionWriter& writer, const Snapshot& horizon, VersionWriter::PaceFunction pace);

 private:
  struct Key {
    TreeId tree;
    uint32_t offset;  // In bytes_.
    uint32_t length;
  };

  std::string_view GetBytes(const Key& key) const {
    return std::string_view(bytes_).substr(key.offset, key.length);
  }

  std::string bytes_;
  std::vector<Key> keys_;
};

}  // namespace tusker::transaction
