// The catalog's disk format: one entry of the engine's catalog tree for each object.
//
// The key is the CatalogChange::Kind as a byte, the OID (big-endian) and the name of a setting. The row's
// columns are the format version and the encoded descriptor, or NULL for a built-in schema that was dropped.
#pragma once

#include <vector>

#include "sql/catalog/catalog_snapshot.h"
#include "transaction/transaction.h"

namespace tusker::sql {

void StoreCatalogChange(transaction::Transaction& transaction, const CatalogChange& change);

// Returns the changes that turn an empty database's catalog into the committed one. Throws XX001 if an entry
// is malformed or of a newer format.
std::vector<CatalogChange> LoadCatalog(transaction::Engine& engine, memory::Accountant& accountant,
                                       const VirtualTableRegistry& virtual_tables);

// Returns the changes that take back the commits after the current statement's snapshot, and charges them to
// `reservation`. They apply to any version since that snapshot.
std::vector<CatalogChange> ListChangesToSnapshot(transaction::Transaction& transaction,
                                                 const VirtualTableRegistry& virtual_tables,
                                                 memory::Reservation& reservation);

}  // namespace tusker::sql
