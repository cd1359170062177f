// Which role a session logs in as, and which it runs as.
#pragma once

#include <string>
#include <string_view>

#include "sql/catalog/privileges.h"
#include "sql/session/active_session.h"

namespace tusker::sql {

// The encoded verifier with which `role_name` can log in now. Empty if it cannot.
std::string FindLoginVerifier(Database& database, std::string_view role_name);

// The same for every role that has one, by name.
std::vector<std::pair<std::string, std::string>> ListLoginVerifiers(Database& database);

// For an authenticated role other than the owner. Throws 28000 without LOGIN, and 42501 without CONNECT.
const Role& AdmitRole(const CatalogSnapshot& catalog, std::string_view role_name);

// Adds the OIDs that are missing. See Settings::IdentifyRoles.
SettingValues IdentifyRoles(const CatalogSnapshot& catalog, SettingValues reset_values);

// The present name. Empty if the role has been dropped.
std::string GetRoleName(ActiveSession& session, Oid role_oid);

// Whether a session that has logged in as `session_role_oid` may run as `role_oid`.
bool CanSetRole(const CatalogSnapshot& catalog, Oid session_role_oid, Oid role_oid);

// SET ROLE. "none" means the role that has logged in. Throws 42501 unless that role is a member of the new
// one.
void SetCurrentRole(ActiveSession& session, std::string_view role_name, bool is_local);

// For a SECURITY DEFINER routine or a referential action. See Settings::WithOwnerRights.
void SetOwnerRights(ActiveSession& session, bool has_rights);

// Returns the running statement's text, or a placeholder if it may set a role's password. That includes a DO
// block and a routine's body, in which the password can be anywhere.
std::string_view RedactPasswords(const ActiveSession& session);
// Whether the text of a statement or of a routine may create or alter a role with a password.
bool MaySetPassword(std::string_view statement_text);

// Throws 42501 in a session of the read-only URL, whatever its current role is. For an `action` that could
// block or end other sessions.
void RequireNoReadOnlyLogin(const ActiveSession& session, std::string_view action);

// Whether the current role may see the statements of a session of `role_oid`, and cancel or terminate it.
bool CanInspectSessionsOf(ActiveSession& session, Oid role_oid);

}  // namespace tusker::sql
