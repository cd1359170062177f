# A drop was refused as ambiguous beside a failed creation

**Found by** the fleet simulator, `random`.

**Cause.** A creation abandons the failed ones of its name only if they are audited. After a change of leader with storage nodes down, one stayed, and a drop of the new database named both.

**Fix.** A drop ignores an unfinished creation that is older than the ready database of that name.

**Cost.** None.

**Test.** `EveryDatabaseServesAgainAfterRandomFaults` met it in one seed. No directed test.
