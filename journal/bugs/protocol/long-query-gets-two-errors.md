# A long query string got two errors before its ReadyForQuery

Found by the independent test of the record of clients' requests, once in 47,000 scripts. 0.2.0 has it too.

**Cause.** A Query that is refused before all of it has arrived gets its error at once, and its ReadyForQuery at its end. If the next request arrived with that end, they shared their output.
When a lost quorum discarded it, the ReadyForQuery counted as a whole request, and got an error of its own.

**Fix.** That ReadyForQuery leaves by itself, as the one for the Sync of an answered request does.

**Cost.** One more turn in that case.

**Test.** `FailedRequestTest.EndOfAQueryThatHasHadItsErrorSharesNoOutputWithTheNextRequest`.
