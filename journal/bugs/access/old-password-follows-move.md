# A replaced password logged in at a gateway that followed a move

**Found by** the independent test of [the fix for a move without a controller](../moves/move-waits-for-controller.md), of which it was a regression.

**Symptom.** A gateway was cut off from the controllers, the password was replaced, and the database moved. The old password then opened a session there.

**Cause.** The gateway checked the password against its old route, got the new route from the old agent, and told the compute the new route's version.

**Fix.** A login keeps the version of the route that checked it.

**Cost.** A login that is in flight during a rename gets 57P03.

**Test.** `test_a_replaced_password_is_refused_by_a_gateway_that_follows_a_move`.
