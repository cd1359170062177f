# Expired output canceled the next request

**Found by** an independent check of recorded replies under faults: 28 of 43,571 records had 57014 without a cancel request.

**How it showed.** Three storage nodes pause for longer than `commit_timeout`. 80 sessions each pipeline a short `INSERT` and one of 150 KB. At 1 unit, 76 or 77 of the
long ones got 57014, which applications do not retry, instead of 58000. Nothing was saved. ce991b7 gives 58000, so this was a regression.

**Cause.** When held output expires while its connection waits, the link has to end that wait, and it did so with a cancel request. That is invisible for a lock wait,
because `ReplaceOutput` answers the waiting statement. A message that waits for admission has the same status, but has not begun. Since cancel requests were made to
reach such messages, this one failed it.

**Fix.** The expiry sets `should_end_admission_wait`, which the arbiter polls. The output is replaced, and the message asks for admission again.

The cancel was also sent after the link's lock had been released, so it could reach a later request if the lock wait ended in between. The link now checks again under
the session's activity lock, and interrupts only the waiting statement. That race is from reading the code: five runs with 600 waiters for one lock did not show it, and it has no test.

**Rejected without a trial.** Leaving the wait for admission alone delays the 08007 for as long as other sessions hold the memory. With the fix, 80 sessions that
sent only the first 2,000 bytes of the long message all had their 08007 after 2.0 s, at a `commit_timeout` of 2 s.

**Cost.** The message enters the arbiter's queue again. One more lock acquisition for each expired output whose statement waits.

**Test.** `test_expired_reply_does_not_cancel_request_that_awaits_admission` in `tests/integration/protocol/test_lost_quorum_under_overload.py` fails without the fix.
The original case now gives 80 times 08007 and 80 times 58000, at 1 and at 32 units.
