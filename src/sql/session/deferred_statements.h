// Named statements whose Parse message the server has failed. psycopg's pipeline goes on using such a name,
// so the session keeps the text, and prepares it at the first Bind or Describe. For everything else the name
// is free.
#pragma once

#include <span>
#include <string_view>

#include "sql/session/session_data.h"

namespace tusker::sql {

// Does nothing if `name` is taken, or if there is no room. Never throws, and waits for no other session.
void AddDeferredStatement(SessionData& session, std::string_view name, std::string_view text,
                          std::span<const Oid> declared_types);
// Does nothing unless `name` is that of a deferred statement. Never parks or throws.
void RemoveDeferredStatement(SessionData& session, std::string_view name);
// Likewise. Otherwise replaces it with the described statement, or throws as Parse would.
void PrepareDeferredStatement(ActiveSession& session, std::string_view name);

}  // namespace tusker::sql
