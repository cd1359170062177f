# `current_setting('role')` was the owner in a `SECURITY DEFINER` routine

Found by the independent test of clients and connectors.

- **Symptom.** A policy's helper that tested its caller's role showed hidden rows.
- **Cause.** The routine, and a referential action, got the owner's rights by `SET LOCAL ROLE`.
- **Fix.** They set a hidden entry of the settings, which overrides the current role and leaves `role` alone.
- **Cost.** None.
- **Test.** `test_owner_rights_leave_the_role_setting`.
