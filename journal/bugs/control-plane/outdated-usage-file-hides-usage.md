# An agent that restarted from an outdated file billed nothing

**Found by** the independent test of the fix for hosts that cannot save their usage.

**How it showed.** A disk refused writes while a compute ran at 64 units. After the compute and the agent had restarted, the bill stood still for the rest of the hour.

**Cause.** The ledger keeps a meter's highest total. The file set the meter back, and the counter of the ended compute could no longer make up for that.

**Fix.** A report names its last compute, and the total before that compute. The ledger keeps the highest such base, and adds the compute's part.

**Options that were dropped.** A new meter after each restart bills a compute twice if it started after the last save and still runs. So does adopting the ledger's total. An entry for each compute makes a crash loop fill etcd.

**Cost.** Three more integers in an entry of the ledger. A compute whose start time is lower than its predecessor's, after a step of the clock, is merged by the highest total as before.

**Test.** `test_usage_is_billed_after_a_restart_from_an_older_usage_file`.
