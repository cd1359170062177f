# `db sessions` showed no query for some waiting requests

Found by the independent test of the operator's tools.

- **Symptom.** While memory was short, which is when an operator looks, most sessions had an empty query. So had a queued request that only bound a prepared statement, or followed a `BEGIN` that the gateway had answered.
- **Cause.** The compute returns waiting input to the gateway, and read texts only from a leading Query or Parse message.
- **Fix.** For the sessions that it lists, the compute asks their gateways for the first 1,200 bytes, and waits 50 ms. It looks up the statement of a Bind, and passes over an answered `BEGIN`.
- **Missed first,** and found by the independent test of this fix: a long message that waits for its reservation, whose start is already in the compute.
- **Rejected.** Keeping a prefix of each returned request would take the memory that returning it is meant to free.
- **Cost.** A new link record, which is sent only to gateways that announce it. Up to 500 prefixes for a link stay until their requests run. A gateway that answers later than that shows in the next listing.
- **Tests.** `SessionListShowsTheQueryOfARequestInTheGateway`, `SessionListShowsTheQueryOfALongMessageThatWaitsForMemory`.
