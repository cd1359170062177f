# A failed upload counted as stored, and valid S3 stores did not work

**Found by** the independent test of the external interfaces.

**Symptom.** After one unsolicited `100 Continue`, each request on that connection got the reply to the previous one. A log object whose PUT got 500 was never written again.
Stores that need SNI or `Content-MD5`, that have an IPv6 address, or that end a reply with the connection were refused. Over a 40 Mbit/s link, all downloads of a restore timed out together, for ever.

**Cause.** Our HTTP client was written for our own servers and etcd, and its timeout covered a whole transfer.

| Option | Verdict |
| --- | --- |
| Patch each mismatch | The list had no reason to be complete. |
| libcurl's easy interface on the blocking pool | Its 32 threads would bound the transfers, and a hung store would block the other remote calls. |
| libcurl's multi interface on one thread | Chosen. |
| libcurl's own SigV4 | Not tried. Ours is tested against MinIO with unusual keys, and needs the correction of the clock. |

**Fix.** `CurlClient` carries the requests, and times one out only after 30 s without progress. Uploads have `Content-MD5`. A 200 with an error body fails, an expired token is retried, and a refused time is corrected from the reply's `Date`.
`HttpClient`, which etcd and the API still use, skips interim replies, drops a connection with unread input, sends a server name, and verifies IPv6 addresses.

**Cost.** The command line, controllers and storage nodes load libcurl. Computes, agents and gateways do not.

**Test.** `test_a_store_may_use_any_valid_reply_and_policy`.
