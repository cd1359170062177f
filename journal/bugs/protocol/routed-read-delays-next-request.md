# After a read on a replica, the next request waited for that read's table

Found by the independent test of replicas, and by the independent history check.

- **Symptom.** Beside a migration, a prepared `INSERT` into another table waited until it committed, and could not be canceled. A `pg_terminate_backend` in that time closed the connection without a message.
- **Cause.** The gateway gives the writer the read's unnamed statement with a Parse of its own, which waited for the table's lock. It dropped everything that the writer sent meanwhile.
- **Fix.** That Parse has a message type of its own, and takes no lock. A FATAL error reaches the client. An older compute still gets the ordinary message.
- **Rejected.** Sending it only before the client binds the unnamed statement: that Bind can be anywhere in a pipeline.
- **Test.** `test_a_routed_read_does_not_make_the_next_request_wait_for_its_table`. The FATAL error has none, since the window is now one round trip.
