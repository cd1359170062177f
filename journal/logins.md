# The cost of a TLS login

## Problem

A login cost the gateway 3.1 ms, and 20,000 of them took over 20 s. On the development machines, OpenSSL's configuration makes clients send a key share for P-384,
which OpenSSL 3.0 computes with generic code: 0.85 ms an operation, against 0.036 for X25519. An OpenSSL server takes the first share that it supports, whatever its own order is.

## Key exchange

| Option | Result |
| --- | --- |
| Put X25519 first in the server's list | No effect in TLS 1.3, for that reason. |
| Accept only X25519 and P-256 | Fast, but a client that is restricted to P-384 could no longer connect. |
| **Shorten the list for each client that supports one of the two** | As fast, and refuses nobody. |

A client whose first share is slow pays one more round trip, for the HelloRetryRequest. `--tls-groups` turns the rule off and sets the list, for an administrator
who must have P-384, or who wants the hybrid groups of a newer OpenSSL.

## Resumption

| Ticket keys | Why not, or why |
| --- | --- |
| Random, in each process | A ticket would fail on the other gateways of its port, and after the crash that causes a reconnect storm. |
| From the cluster key | An application gateway has none. A ticket would also survive a change of the certificate, and the client would then bind SCRAM to the old one. |
| **From the private key and the certificate** | Whoever has that key can impersonate the server anyway. |

These keys last as long as the certificate, so only TLS 1.3 gets tickets. Its resumption makes a new key exchange, while a ticket of TLS 1.2 holds the traffic's secret.
A resumed session still runs SCRAM. libpq never offers a ticket, so resumption helps only other drivers.

## Measurements

The gateway's CPU time in ms for one connection, in three runs of 100, one connection at a time, with a P-256 certificate. The machine had a load average of 90, and every
message woke a thread with cold caches, so all figures are higher than in a storm.

| Client | Before | After |
| --- | --- | --- |
| libpq 15, without TLS | 0.35, 0.39, 0.37 | 0.52, 0.46, 0.49 (unchanged code, so this is the noise) |
| libpq 15, offering P-384 first | 3.74, 3.66, 4.06 | 2.24, 1.70, 1.67 |
| P-256, up to the SASL offer | 0.73, 1.07, 1.06 | 1.00, 1.10, 0.83 |
| The same, offering its last ticket | 0.82, 0.74, 0.77 (none was issued) | 0.76, 0.77, 0.71 |

With a P-256 certificate, the gain of resumption is within the noise: it saves only the signature. It matters for RSA keys.
