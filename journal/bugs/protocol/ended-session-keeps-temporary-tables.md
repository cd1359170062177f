# After a crash, the temporary tables of ended sessions kept their space for 30 s

Found by the independent test of memory.

- **Symptom.** A session that could not resume, or whose client left during the outage, still had its temporary tables 30 s into the next compute. They count toward the quota.
- **Cause.** The compute cannot tell a session that has ended from one whose gateway is late.
- **Fix.** The gateway resumes such a session with nothing but its settings, which name the schema, and closes it at once. The compute then drops the schema as at any other end.
- **Rejected.** A new link record: the compute would have to check that the sender owns the schema, which a resumption does already, with signatures for application gateways. Earlier computes understand this form too.
- **Cost.** Up to 4 KiB in the gateway for each such session until a compute serves, for at most as many sessions as it has connections. The session is in `pg_stat_activity` for a moment.
- **Remains.** The 30 s still apply if the gateway has failed too, has discarded its copy, or finds no compute within 15 s, and if the session's role may no longer log in.
- **Test.** `test_temporary_tables_end_with_their_sessions_in_a_crash`.
