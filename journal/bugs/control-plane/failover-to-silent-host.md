# Databases failed over to a host that was cut off too

**Found by** the independent test of the operator's tools.

**Symptom.** The controllers lost all compute hosts for 25 s. Healthy databases closed their sessions and were down for the whole partition, or went unbilled.

**Cause.** Heartbeats are not in step. When the first host reached its timeout, the one that was heard last still counted as up, and was chosen.

**Fix.** A destination must have been heard within half the timeout, and so well after the source's last heartbeat.

**Cost.** A failover waits while every destination's heartbeats are late. Not measured.

**Test.** The fleet simulator's `controllers_without_hosts`. It kills the first host, because the simulated network cannot leave a connection pending. The real partition was
repeated in network namespaces: three rounds without a gap, after three with failovers.
