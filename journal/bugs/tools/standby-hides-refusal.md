# A standby's "does not lead" hid why the leader refused a command

**Found by** the independent test of the revocation of tokens, in two of four commands.

**Cause.** The command line tries the controllers in turn while they answer HTTP 503, and reported whichever answer came last.

**Fix.** It reports the leader's answer from the last round.

**Cost.** None.

**Tests.** `test_leaders_refusal_is_reported_although_a_standby_answers_last`, whose mock of a leader answers after the command's timeout. `test_a_revocation_is_not_confirmed_before_most_storage_nodes_have_it` has three real controllers, and shows the bug only if a standby answers last.
