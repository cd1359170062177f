# One statement read two snapshots

**Found by** the independent test of transactions.

**Symptom.** Two concurrent `WITH reset AS (UPDATE wallet SET balance = 0 ...) INSERT INTO payout SELECT balance ...` both paid out 100.

**Cause.** A row lock advanced the snapshot without a rerun if all of the statement's recorded reads were of that row. It assumed that
the locking node's own scan had made them, but another scan or a stable function may have.

**Fix.** The shortcut needs exactly one recorded read, and a scan below the lock that does read. Otherwise the reads are compared, and
the statement is rerun if they differ. An increment no longer moves a `READ COMMITTED` snapshot from which its statement has read.

**Cost.** None for a plain update of one row.

**Tests.** `a_read_beside_*` and `a_stable_function_beside_an_update_of_its_row` in `tests/isolation/scripts/reruns.txt`.
