# The read-only URL could write

**Found by** the review of the manual. A tool that set its own connection options deleted rows as the owner.

**Cause.** The URL was the owner's, with one more option.

**Fix.** It has a login of its own, whose password is derived from the owner's SCRAM server key. So existing databases have one, and `db password` replaces both. The gateway opens the owner's session with the read-only option last,
and gives that login no ticket for an application gateway.

**Rejected.** A role with `pg_read_all_data`: policies would treat it differently from the owner, and `SECURITY DEFINER` routines would still write.

**Cost.** `db url --read-only` asks the controller for the salt. Until every gateway is upgraded, it prints the earlier form with a warning.

**Test.** `tests/integration/protocol/test_read_only_login.py`.
