# Copies in TLS and delayed streams passed the cap

Found by the independent test of the core, which sampled `/proc` on a cluster with `--round-trip-ms`.

**Symptoms.** At 1 unit, with a cap of 52 MiB, a `COPY` beside an `UPDATE` reached 62.5 MiB. Results of 2.5 MB beside a join reached 53 MiB.

**Causes.** A delayed stream stands in for a socket's buffer, but held its 4 MiB in the process, for each of six storage nodes. And a link gave its whole batch to the stream at once. TLS copied it,
and the socket's buffer copied that again, while only two copies are reserved. The second cause also applies to a gateway on another machine.

**Fix.** A delayed stream of a compute holds a 512th of the cap. A link writes parts of 128 KiB, each once the stream has sent the last. The two loads then peaked at 45.5 and 48.4 MiB.

**Cost.** With emulated delays, a small compute sends less in each round trip: about 170 KiB to each node at 1 unit, and 2.6 MiB at 64. Records are split at 128 KiB instead of 1 MiB, which older gateways accept. Speed was not measured.

**Test.** `tests/integration/memory/test_memory_cap_with_network_delays.py`.
