# A gateway without a controller said that a database did not exist

**Found by** following up an untested lead.

**Symptom.** A login got 3D000 for a database that was created while its gateway was down or cut off.

**Cause.** The gateway took its saved routes as complete.

**Fix.** A login to an unknown name waits for the reply to a heartbeat that was sent after its arrival. Route updates precede that reply on the same connection, so the
name is then known or really absent. Without a reply in 2.5 s, or without a connection, it gets 57P03.

The first fix looked only at the connection, and so still gave 3D000 for the 3 s until a loss was noticed. A lookup call for each login would let unauthenticated
clients load the controller; heartbeats are shared and at least 50 ms apart, and older controllers answer them too.

**Cost.** A misspelled name gives 57P03 too during that time. Otherwise its 3D000 takes a round trip and up to 50 ms longer.

**Test.** `test_a_gateway_without_a_controller_does_not_deny_that_a_database_exists`, `test_a_gateway_that_was_just_cut_off_does_not_deny_that_a_database_exists`.
