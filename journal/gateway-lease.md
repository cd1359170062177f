# A lease on each gateway's link

## Problem

With 90 sessions on three gateways that update four rows, losing one gateway's machine stopped the sale for 29 and 30 s, until `TCP_USER_TIMEOUT` closed the link.
A hung gateway stopped it for as long as it hung, because its kernel still acknowledged everything. Its sessions kept their row locks.
`idle_in_transaction_session_timeout = '2s'` gave 14 and 22 s: the gateway's waiters were granted the lock in turn, and each paid the timeout.

## What renews the lease

| Option | Why not, or why |
| --- | --- |
| Heartbeats from the gateway | 3,000 idle databases would wake for them, and a gateway of 0.2.1 sends none, so it would need an exemption. |
| TCP keepalives or a shorter `TCP_USER_TIMEOUT` | They do not see a hung process. |
| The controller's view of the gateway | It does not know application gateways, or the path to this compute. |
| **Any input, or the answer to the channel's ping** | Gateways have answered pings since 0.2.0, so the protocol is unchanged. The compute pings only a quiet link with open work. A busy link pays one store for each batch. |

## When it lapses

A false lapse aborts healthy transactions, so the rule has three guards.

- It counts checks, 250 ms apart, and the loop polls the link between two of them. A compute that is paused, throttled or starved therefore cannot use up the lease,
  as it would with a deadline.
- The short lease of 2 s applies only if one of the link's sessions holds an awaited lock, and another link has been renewed in the last second.
  If every gateway is silent, the compute is probably the one that is cut off, and nobody would gain.
- Otherwise it is 10 s. It cannot be infinite, because `SKIP LOCKED` and `NOWAIT` never show up as waiters.

## What a lapse does

| Option | Why not, or why |
| --- | --- |
| Close the link | It ends idle sessions too, since a compute does not resume its own sessions. It would also release session-level advisory locks whose holders are still working under them. |
| Roll back only the awaited holders | The link's other transactions would be found one by one, each after another check. |
| **Roll back all its transactions, and keep the sessions** | The states that a crash leaves, a lost block and a lost implicit transaction, already keep later statements from autocommitting. |

An idle transaction gets no message, because its client would take an error for the reply to its next request. A statement is interrupted as by a cancel request,
and only `FailRequest` turns that into 40001. Raising 40001 inside the statement would let a rerun or a routine's `WHEN OTHERS` swallow it.

The hard case was short memory. A lock holder's next request may then be stored in the gateway, and its turn waits for a recall that a hung gateway never answers.
The rollback therefore runs without that input, and the connection remembers that a recall is unanswered.

## Results

The same load, on a machine with a load average of 80. Transactions in each second, with a gateway paused at 5 s:

| Run | Before | Second 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- |
| 1 | 3,200 to 4,100 | 167 | 0 | 2,843 | 3,208 |
| 2 | 2,700 to 4,100 | 104 | 0 | 4,236 | 3,300 |
| 3 | 3,400 to 4,300 | 81 | 0 | 3,372 | 3,263 |

The slowest transaction of the other gateways took 2.3 s. The limit is the lease itself.

A gateway that is slow but never silent for 2 s still holds locks for long. So does one whose sessions hold session-level advisory locks.

## Tests

The pipeline simulation lapses the lease between any two steps, beside crashes, timeouts and a lost quorum, and catches three mutations. The connection simulation does so in every state
of a request, and catches two.
