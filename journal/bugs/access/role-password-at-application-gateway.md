# A role's replaced password worked for 5 s at an application gateway

**Found by** the review of the fix for [outdated logins](outdated-logins.md).

**Cause.** The gateway checks its clients against its own URL, and only its next login, up to 5 s later, met the new password.

**Fix.** A link's grant keeps the role's verifier at its last login, and the compute opens no session once that differs. Setting the same plain password again keeps the verifier, so
a tool that does so on every run refuses nobody.

The independent test of this fix found the same 5 s after `VALID UNTIL` had passed. An expired verifier now counts as none.

**Cost.** The same password as a new SCRAM secret refuses new sessions with 57P03 until the next login. `ALTER ROLE ... PASSWORD` hashes twice.

**Test.** `test_an_application_gateway_refuses_a_replaced_password_of_a_role`, which was an expected failure.
