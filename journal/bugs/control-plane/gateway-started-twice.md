# `node start` raced with a gateway's agent

**Who found it.** Repeated runs of `test_a_gateway_that_stops_during_a_handover_calls_it_off`, which failed in 4 of 30 on a busy machine.

**How it showed.** The gateway that served after `tusker node start` lacked the command's environment, and its log said that its directory was locked.

**Cause.** The command removed the gateway's `stopped` file before its process held the lock. The agent then started a second one, which sometimes won.

**Fix.** The file is removed once the gateway listens, or has failed to start.

**Cost.** None.

**Test.** That test, in `tests/integration/moves/test_handover.py`. It shows the race only now and then.
