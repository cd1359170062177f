// The entries of tables and indexes. It is a disk format.
//
// Table: the key is the concatenation of AppendKey for the primary key's columns, or a hidden row id. The row
// holds EncodeStored of every column, those of the key included, by column index. A column past the end of a
// row has Column::missing_value.
//
// Secondary index: the key is the concatenation of AppendKey for the index's keys, followed by the table's
// key unless the entry must be unique (the index is unique, and no key is NULL or NULLs are not distinct).
// Field 0 of the row locates the table's key, and the fields after it hold the included columns.
// For an exclusion constraint whose index is not unique, the stored forms of the keys follow.
//
// Reverse tree of a secondary index: the key is the table's key, and field 0 of the row is the entry's key.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "sql/catalog/descriptors.h"
#include "sql/types/key.h"
#include "sql/types/stored.h"

namespace tusker::sql {

// Of the encoded columns of one index or primary key. It fits 2,000 bytes that all need an escape. The engine
// also limits the whole key of an entry, which may include the table's key, to 4,064 bytes.
inline constexpr size_t kMaxKeyBytes = 4056;
inline constexpr int kLocatorField = 0;
inline constexpr int kFirstIncludedField = 1;

inline KeyOrder GetKeyOrder(const IndexKey& key) { return {key.is_descending, key.is_nulls_first}; }

// A locator is a zero byte and the table's key, or the length of the table's key at the end of `entry_key`.
inline std::string_view GetTableKey(std::string_view entry_key, std::string_view locator) {
  if (locator[0] == 0) return locator.substr(1);
  return entry_key.substr(entry_key.size() - ByteReader(locator).ReadVarint());
}

// The value of a column in a row that is too short to hold it. Points into `column`.
inline Value GetMissingValue(const Column& column) {
  if (!column.missing_value.has_value()) return {};
  return DecodeStored(GetRepresentation(column.type_oid), *column.missing_value);
}

}  // namespace tusker::sql
