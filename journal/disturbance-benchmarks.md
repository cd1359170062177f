# Measuring the on-sale beside bulk work, logins, takeovers and overload

## Problem

These cases were measured with one-off scripts that checked no answer, or not at all. Each now needs a figure that a change cannot improve by
postponing work or by failing quietly. The trials below ran on `c96bea4`, at small scale on an overloaded machine: they test the methods, not the product.

## Choices

| Case | Choice | Rejected, and why |
| --- | --- | --- |
| Idle time of a bulk step | At the largest size | With automatic sizing, the idle run starts at 1 unit, and its growth would flatter the ratio. |
| End of an `UPDATE` or `DELETE` | When under 2 MiB of undo are left. An on-sale offered 30,000/s had 128 to 184 KiB. | The statement's end hides the purge, which then disturbs the next step. |
| Clients of the login storm | libpq, as a role whose SCRAM secret has one iteration. The server never iterates. | The usual secret costs libpq 4 ms, or 20 cores for 20,000 logins in 4 s. A hand-written client would be cheaper, but could not run the sale on its sessions. |
| A lost host | `SIGSTOP` for its processes. The first commit came after 3.7 s. | `SIGKILL` closes the sockets, which tells everyone at once. |
| Time without commits | Both a new session's first commit, and a bit for each millisecond in which the load committed: 3,656 and 3,708 ms for the lost host | The first alone misses sessions that resume slowly. |
| A move's destination | Named | The first version named none, and the check found that the database had restarted on its own host. |
| Work done at overload | Successes within the timeout of their intended start | At 2 units, 5,125 transactions succeeded too late, and none got 57014. Counting all successes would credit them. |
| Stale reads | Each search covers the seat of its section's latest acknowledged hold, kept in shared memory. With a trigger that erased the holds, the searches failed. | A sold seat was already shown as taken while it was held, so a lagging copy would pass. |
| Write scaling | 20 point updates in each call | With one, the sockets' 15 us would set the limit. |

## Limit

TLS still costs the clients about what it costs the gateways: 6 ms for a login with the machine's OpenSSL configuration, and 2.2 ms with `OPENSSL_CONF=/dev/null`, both
with the polling and the statements' preparation. So 20,000 logins in 4 s need about ten spare client cores.
