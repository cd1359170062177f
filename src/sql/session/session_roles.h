// Which role a session logs in as, and which it runs as.
#pragma once

#include <string>
#include <string_view>

#include "sql/catalog/privileges.h"
#include "sql/session/active_session.h"

namespace tusker::sql {

// The encoded verifier with which `role_name` can log in now. Empty if it cannot.
std::string FindLoginVerifier(Database& database, std::string_view role_name);

// For an authenticated role other than the owner. Throws 28000 without LOGIN, and 42501 without CONNECT.
const Role& AdmitRole(const CatalogSnapshot& catalog, std::string_view role_name);

// SET ROLE. "none" means the role that has logged in. Throws 42501 unless that role is a member of the new
// one.
void SetCurrentRole(ActiveSession& session, std::string_view role_name, bool is_local);

// The same without the check.
void SwitchRole(ActiveSession& session, std::string_view role_name, bool is_local);

// Whether the current role may see the statements of a session of `user_name`, and cancel or terminate it.
bool CanInspectSessionsOf(ActiveSession& session, std::string_view user_name);

}  // namespace tusker::sql
