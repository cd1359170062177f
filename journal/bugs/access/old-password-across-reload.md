# An application gateway admitted a replaced password across a reload

**Found by** the independent test of the operator's tools.

**Symptom.** A login with the old password got a session if it began after `db password` and ended after the `SIGHUP` with the new URL. Clients that retried got in during 5 of 6 rotations.

**Cause.** The handshake checked the old URL's verifier, and the session then opened on the link of the new URL, whose login the compute accepts.

**Fix.** When a session opens there, its verifier must still be the route's, or it gets 57P03. A reload keeps the salt, so an unchanged password has the same verifier.

**Cost.** One comparison for each login. Not measured.

**Test.** `test_a_login_that_spans_a_reload_needs_the_current_password`.
