# Lock waiters filled the reserved lane

Found by the design review of 0.2.0.

- **Symptom.** At one unit, 3,000 sessions called `audit.log()`, which waited for a table lock. They passed the closed transaction gate, and then nobody could log in.
- **Cause.** The classifier took any name of a built-in function, and any name that starts with `pg_`, for one that cannot wait.
- **Fix.** It looks each name up in the catalog, in every schema, and refuses a volatile built-in function unless that is on a list. Undoing a reserved request when it is about to wait was not built: it needs a way to queue a request again that has begun.
- **Cost.** While memory is short, classifying a call visits every routine.
- **Test.** `ReserveClassifierTest.RefusesUserObjectsWithTheNamesOfBuiltInOnes`.
