# A restarted gateway accepted a replaced password

**Found by** a review of the control plane, and then reproduced.

**Cause.** A gateway that was down during `db password` or `db rename` served from its saved routes for as long as no controller answered.

**Fix.** Both commands raise the database's `login_version`. A gateway sends its route's version when it asks the agent for the compute, and the agent
refuses a lower one. Waiting for a controller at the start was rejected, since gateways must restart without one.

**Cost.** Such a gateway refuses every new session of that database until it reaches a controller. One without a controller also asks
the agent at each login, which adds a round trip, so that a gateway that is merely cut off refuses too. It notices the cut within 3 s. If the agent
is down as well, the saved password works.

**Test.** `test_a_restarted_gateway_refuses_a_password_that_was_replaced_meanwhile` and `test_a_gateway_that_is_cut_off_refuses_a_replaced_password`.
