# `db password` succeeded while the old password went on working

**Found by** the independent test of the operator's tools.

**Symptom.** With the controllers cut off from hosts and gateways, the command exited with 0. The old URL still logged in 20 s later.

**Cause.** The controller ignored that neither the agent nor the compute had answered.

**Fix.** The reply then has `waiting_for`. The command saves the URL, and repeats the request until one of them answers.

**Rejected.** Refusing logins wherever no controller is reachable would break the promise that connections go on without one.

**Cost.** The command waits for as long as the database's host is unreachable.

**Test.** `test_a_new_password_is_reported_only_once_its_host_has_heard_of_it`.
