#pragma once

#include "memory/accountant.h"
#include "sql/catalog/catalog_function_context.h"
#include "sql/catalog/catalog_transaction.h"

namespace tusker::transaction {
class Transaction;
}  // namespace tusker::transaction

namespace tusker::sql {

struct SpillSpace;  // See sql/table/spill_file.h.

// What a running statement uses. The session owns all of it, and keeps it alive until the statement ends.
struct ExecutionContext {
  transaction::Transaction& transaction;
  CatalogTransaction& catalog;
  CatalogFunctionContext& functions;  // Long loops call its CheckInterrupts.
  memory::Accountant& accountant;
  SpillSpace& spill_space;
  // Changes when the transaction changes a setting or the catalog, on which stable functions may depend.
  uint32_t session_version = 0;
};

}  // namespace tusker::sql
