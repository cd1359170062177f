# Leads on memory that were dismissed or not reproduced

| Lead | Result |
| --- | --- |
| `ANALYZE` gets 53200 during a delayed shrink | Not reproduced. Narrow, wide and all tables were analyzed while 90 MiB of prepared statements, a catalog of 70 MB or a cursor of 100 MB delayed a shrink to 1 or 2 units. Each took under 5 s. |
| `test_standby_budgets.py` failed once on a very loaded machine | Not reproduced in four runs at a load average of 80 on 32 cores. The failure's output was not kept. |
| Thousands of lock waiters take every stack, or close the transaction gate | That is the admission working: the lock's holder, logins and the statements that list or end sessions still run (`reserved-lane-admits-lock-waiters.md`). |
| Fibers exhaust a process's mappings | A compute's stacks are bounded by `vm.max_map_count` (`FiberBudget`). Not tried on the other servers. |
| The cap is passed by charges that precede their memory | Not reproduced: the cap monitor found nothing in a run of all tests of memory. |
| A replica loads its catalog without a guard | It has had one since `delayed-shrink-after-cold-start.md`. |
| After a crash, temporary tables keep their space for 30 s | Reproduced, and [fixed](../protocol/ended-session-keeps-temporary-tables.md). |
| A scheduled database had 2 of its 3 units in `test_ten_onsales_share_a_host_that_is_too_small` | Not reproduced in four runs, at a load average of about 50 on 32 cores. A neighbor that does not shrink is now made up for, or moved. |
| 20,000 messages of 1.7 KB hung a compute of 2 units, and an oversized statement took 60 s to be refused | Not reproduced. `test_20000_sessions` sends that flood, and passed. So did ten runs of `test_unreserved_allocations_stay_under_the_cap`, each within 2 s. |
| A spilled recursive `UNION` is slow; the purge's slack falls with a shrink; oscillation on a short host | Not tried. |
