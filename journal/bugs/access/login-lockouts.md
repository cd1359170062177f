# One client could lock a database's roles and application gateways out

Found by the independent test of clients and roles.

## Failed logins

**Symptom.** While a client sent bare startup packets, 46 of 50 logins with the right password got 53300.

**Cause.** Each login of a role costs the compute a lookup, and past 200 failed ones a second the gateway refused all.

**Fix.** Past that limit, logins wait for a shared lookup of all roles' verifiers, of which there are at most 20 a second. A login uses
only a lookup that began after it arrived, so a replaced password is never accepted.

The shared lookups first raised a compute's bound from 200 to 220 a second. The limit of single lookups is now 180, which restores it. The test reads the count from the gateway's
metric, because a client can no longer count refusals: a reply that showed whether a lookup ran would be the lockout again.

| Rejected | Why |
| --- | --- |
| A limit for each name, or a queue | Random names fill either. |
| A limit for each address | Clients share the address of a load balancer. |
| A cache of the roles that have logged in | It misses a role's first login, and accepts a replaced password. |

Such a flood still [delayed every login](flood-delays-role-logins.md).

**Cost.** A login query without a name is new in the link
protocol. An older compute answers it with nothing, and the login then gets 53300 as before.

**Tests.** `test_unauthenticated_logins_cause_a_bounded_number_of_lookups`, `connection_slots_test.cc`.

## Link tickets

**Symptom.** A role with `NOLOGIN` took all 1,024 tickets, and the owner's application gateway could not log in.

**Cause.** The ticket was issued before `LOGIN` and `CONNECT` were checked, and any role could ask for all of them.

**Fix.** The check comes first. When tickets run out, the role with the most that have no link loses its oldest. A ticket also records its
role's OID, so it opens no session for the next role of that name. If all 1,024 have a link, the role with the most loses one to a role with fewer ([outdated logins](outdated-logins.md)).

**Tests.** `test_role_cannot_take_all_tickets`, `test_a_role_that_holds_every_link_locks_out_no_other`, `test_ticket_does_not_pass_to_the_next_role_of_its_name`.
