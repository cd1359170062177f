# A sequence issued values again around ALTER SEQUENCE

**Found by** the independent tests of histories and of SQL results.

**Symptoms.** After a rolled-back change of direction or `CYCLE`, the sequence repeated committed values. `nextval` went on with the old
counter beside an uncommitted `RESTART`, whose counter then issued the same values.

**Cause.** Only `RESTART` gave the sequence a new counter, and `nextval` took no lock.

**Fix.** Every change but `OWNED BY` gets a new counter at the old position. `nextval` and `setval` take `ROW EXCLUSIVE`, as in PostgreSQL.

**Cost.** One weak table lock for each sequence that a transaction uses; not measured. `ALTER SEQUENCE` waits for those transactions.

**Tests.** The cases on sequences in `tests/isolation/scripts/unseen_commits.txt`.
