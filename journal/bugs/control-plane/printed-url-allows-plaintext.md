# A printed URL let the client accept a peer without TLS, or one that relays its login

**Symptom.** URLs had no `sslmode`. The gateway refuses remote plaintext, but only the client can refuse another peer that offers no TLS.

**Fix.** A URL whose address is not on loopback has `sslmode=require`, also one that an older release saved. A new one also has `channel_binding=require` if each of its addresses is that of a gateway, and all gateways have registered with channel binding. A rename keeps the parameters.

| Parameter | Result |
| --- | --- |
| `sslmode=require` | Chosen. It needs no file on the client, except for node-postgres, which verifies anyway. |
| `sslmode=verify-full` | libpq fails without `~/.postgresql/root.crt`, so a pasted URL would not work. It is `--client-sslmode verify-full`. |
| `channel_binding=require` | It authenticates the server without an authority, so it was added after a review of the known issues. At first it was rejected, because postgres.js and asyncpg send it as a setting, and their login failed. The gateway now drops that parameter. |

With such a URL, psql 18, psycopg 2 and 3, asyncpg, Ruby's pg and postgres.js connected to a gateway with a self-signed certificate. node-postgres needed `sslrootcert`.

**Limit.** asyncpg and postgres.js implement no channel binding, so no URL authenticates the server for them without an authority on the client. Refusing their login would only keep them from the real server.

**Attempt that failed.** The first version always added the parameter. An independent test showed that such a URL failed with an Ed25519 certificate, through a proxy that ends TLS, and for two drivers through a gateway of 0.2.0.
The controller cannot see what is at another address, so a URL with a load balancer's has no channel binding.

**Tests.** `test_printed_urls.py`, `test_driver_urls.py`.
