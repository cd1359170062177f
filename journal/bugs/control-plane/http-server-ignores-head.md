# The HTTP server sent a body for `HEAD`, ignored `Expect`, and refused `/metrics?x=1`

**Found by** the independent test of the external interfaces.

**Cause.** It was written for our own client, which sends none of these. A body after `HEAD` is taken for the next reply on that connection.

**Fix.** The reply to `HEAD` has only the header. A request that expects `100 Continue` gets it when its body has not arrived. `/health` and `/metrics` ignore a query.

**Test.** `test_http_server.py`.
