#include "transaction/purge/garbage.h"

#include "btree/cursor.h"
#include "common/check.h"

namespace tusker::transaction {
namespace {

std::string EncodeRow(GarbageItem::Kind kind, uint64_t object_id) {
  std::string row;
  Append<GarbageItem::Kind>(row, kind);
  Append<uint64_t>(row, object_id);
  return row;
}

GarbageItem DecodeItem(const btree::Entry& entry) {
  const char* row = entry.value.data() + VersionHeader::kBytes;
  return {std::string(entry.key), Load<GarbageItem::Kind>(row), Load<uint64_t>(row + 1)};
}

}  // namespace

std::string Garbage::MakeKey(TransactionId id) {
  std::string key;
  AppendBigEndian<uint64_t>(key, id);
  AppendBigEndian<uint64_t>(key, key_count_.fetch_add(1));
  return key;
}

TreeId Garbage::CreateTree(const WriteOrigin& origin, bool is_temporary) {
  const std::string key = MakeKey(origin.id);
  const size_t row_bytes = EncodeRow(GarbageItem::Kind::kCreatedTree, 0).size();
  btree::EntryEditor editor(btree::Tree(pool_, kGarbageTree), key);
  while (!editor.Reserve(VersionHeader::kBytes + row_bytes)) {
  }
  origin.last_record = undo_logs_.Append(editor.GetMiniTransaction(),
                                         {.flags = UndoRecord::kHasPrevious | UndoRecord::kDeletes,
                                          .writer = origin.id,
                                          .previous_record = origin.last_record,
                                          .tree = kGarbageTree,
                                          .command = origin.command,
                                          .key = key,
                                          .prefix_bytes = static_cast<uint32_t>(row_bytes)});
  const TreeId tree = btree::Tree::Create(editor.GetMiniTransaction());
  std::string value(VersionHeader::kBytes, '\0');
  const uint8_t flags = VersionHeader::kHasPrevious | (is_temporary ? 0 : VersionHeader::kDeleted);
  VersionHeader{flags, origin.id, origin.last_record}.Encode(value.data());
  editor.Put(value + EncodeRow(GarbageItem::Kind::kCreatedTree, tree));
  editor.Commit();
  return tree;
}

void Garbage::AddDrop(const WriteOrigin& origin, GarbageItem::Kind kind, uint64_t object_id) {
  const WriteResult result = writer_.Write(
      origin, {WriteRequest::Kind::kInsert, kGarbageTree, MakeKey(origin.id), EncodeRow(kind, object_id)});
  TUSKER_CHECK(result.kind == WriteResult::Kind::kWritten);
}

bool Garbage::WasCreatedBy(TreeId tree, TransactionId creator) const {
  std::string prefix;
  AppendBigEndian<uint64_t>(prefix, creator);
  btree::Cursor cursor(btree::Tree(pool_, kGarbageTree));
  for (bool has_entry = cursor.SeekAtOrAfter(prefix); has_entry && cursor.GetEntry().key.starts_with(prefix);
       has_entry = cursor.Next()) {
    const GarbageItem item = DecodeItem(cursor.GetEntry());
    if (item.kind == GarbageItem::Kind::kCreatedTree && item.object_id == tree) return true;
  }
  return false;
}

std::vector<GarbageItem> Garbage::FindItems(const TransactionTable& transactions, const Snapshot& horizon,
                                            size_t max_count) const {
  std::vector<GarbageItem> items;
  btree::Cursor cursor(btree::Tree(pool_, kGarbageTree));
  for (bool has_entry = cursor.SeekToFirst(); has_entry && items.size() < max_count;
       has_entry = cursor.Next()) {
    // The horizon precedes the copy of the entry, so a transaction that is settled at it had finished by
    // then.
    const btree::Entry entry = cursor.GetEntry();
    if (!VersionHeader::Decode(entry.value.data()).Has(VersionHeader::kDeleted) &&
        transactions.IsSettled(LoadBigEndian<uint64_t>(entry.key.data()), horizon)) {
      items.push_back(DecodeItem(entry));
    }
  }
  return items;
}

void Garbage::Remove(const GarbageItem& item) {
  btree::EntryEditor editor(btree::Tree(pool_, kGarbageTree), item.key);
  TUSKER_CHECK(editor.Exists());
  if (item.kind != GarbageItem::Kind::kSequence) editor.GetMiniTransaction().FreePage(item.object_id);
  editor.Erase();
  editor.Commit();
}

}  // namespace tusker::transaction
