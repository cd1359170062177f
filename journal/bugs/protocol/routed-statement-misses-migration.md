# An unnamed statement that a replica had run was described again after a migration

Found by the independent test of drivers.

- **Symptom.** A replica ran an unnamed statement, a column changed from `int` to `real`, and the client bound the statement again. It got the bytes of a `real` instead of 0A000.
- **Cause.** The gateway gives the writer that Parse only before the next request, so the writer described it under the later schema, and compared that description with itself.
- **Fix.** The replica's reply begins with the statement's parameter types and columns, and the gateway passes them on with the Parse. If they differ, the writer keeps the replica's.
- **Rejected.** Sending the statement's whole image: any client can send that message type, and an image has constants in their internal form.
- **Limit.** If the text no longer binds with its old parameter types, the next Bind gets 26000 instead of that error.
- **Cost.** The description is encoded for each routed read with a Parse.
- **Test.** `test_an_unnamed_statement_keeps_the_description_that_a_replica_gave`.
