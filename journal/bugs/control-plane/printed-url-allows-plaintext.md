# A printed URL let the client accept a peer without TLS, or one that relays its login

**Symptom.** URLs had no `sslmode`. The gateway refuses remote plaintext, but only the client can refuse another peer that offers no TLS.

**Fix.** A URL whose address is not on loopback has `sslmode=require&channel_binding=require`, also one that an older release saved. A rename keeps the parameters.

| Parameter | Result |
| --- | --- |
| `sslmode=require` | Chosen. It needs no file on the client, except for node-postgres, which verifies anyway. |
| `sslmode=verify-full` | libpq fails without `~/.postgresql/root.crt`, so a pasted URL would not work. It is `--client-sslmode verify-full`. |
| `channel_binding=require` | It authenticates the server without an authority, so it was added after a review of the known issues. At first it was rejected, because postgres.js and asyncpg send it as a setting, and their login failed. The gateway now drops that parameter. |

With such a URL, psql 18, psycopg 2 and 3, asyncpg, Ruby's pg and postgres.js connected to a gateway with a self-signed certificate. node-postgres needed `sslrootcert`.

**Limit.** asyncpg and postgres.js implement no channel binding, so no URL authenticates the server for them without an authority on the client. Refusing their login would only keep them from the real server.

**Cost.** Behind a load balancer that ends TLS, libpq refuses the default URL, and the controllers need `--client-sslmode`.

**Tests.** `test_printed_urls.py`, `test_driver_urls.py`.
