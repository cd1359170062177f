# `crypt`, a long power and `repeat` ignored timeouts and cancel requests

Found by the review of the manual against its promises.

- **Symptom.** On a loaded machine, a timeout of 5 ms took 94 ms for `1.000139 ^ 2147483647`, and did not end a `repeat` of 271 ms. One `crypt` of cost 13 ran to its end too.
- **Cause.** Each was one library call or a loop without a check. We timed 22 other operations on the longest `numeric` values: none took over 22 ms.
- **Fix.** The power and `repeat` check between their steps. A Blowfish hash of cost 8 or more runs on a pool thread while its fiber waits. Each worker has one such hash at a time, canceled ones included, and the CPU limit counts it.
- **Rejected.** Our own Blowfish with checks in its loop: a second implementation of a password hash.
- **Cost.** A canceled hash still runs to its end.
- **Test.** `test_timeout_does_not_wait_for_a_password_hash`.
