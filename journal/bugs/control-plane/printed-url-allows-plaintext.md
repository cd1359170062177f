# A printed URL let the client accept a peer without TLS

**Symptom.** URLs had no `sslmode`. The gateway refuses remote plaintext, but only the client can refuse another peer that offers no TLS.

**Fix.** A URL whose address is not on loopback has `sslmode=require`, also one that an older release saved. A rename keeps the parameters.

| Parameter | Result |
| --- | --- |
| `sslmode=require` | Chosen. It needs no file on the client, except for node-postgres, which verifies anyway. |
| `sslmode=verify-full` | libpq fails without `~/.postgresql/root.crt`, so a pasted URL would not work. It is `--client-sslmode verify-full`. |
| `channel_binding=require` | It authenticates the server without an authority, but postgres.js sends it as a setting, and its login fails. |

With such a URL, psql 18, psycopg 2 and 3, asyncpg, Ruby's pg and postgres.js connected to a gateway with a self-signed certificate. node-postgres needed `sslrootcert`.

**Test.** `test_printed_urls.py`.
