# A client that was reset during a move kept its locks

**Who found it.** The independent test of the handover, in the new design.

**How it showed.** Of 200 connections that were reset during a move, one or two held their advisory locks for another 60 s.

**Cause.** The gateway reported the end of a session that the compute had just detached. The compute ignored that record, and the gateway dropped the token of a client that it no longer had.

**Fix.** The compute ends a detached session on that record. Every link has closed before the sessions are saved, so no such record comes later. A placeholder in the gateway was rejected:
it would keep the link open, and the link's closing is what confirms the tokens.

**Cost.** None.

**Test.** `test_a_client_that_is_reset_before_its_token_arrives_releases_its_lock` in `tests/integration/moves/test_handover.py`.
