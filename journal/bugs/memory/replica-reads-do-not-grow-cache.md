# Reads on a replica never grew the cache

Found by the independent test of applications.

**Symptom.** Random reads of a 90 MB table through the read-only URL stayed at 1 unit, and most fetched a page from storage.

**Cause.** A replica has the writer's size, and only the writer's pool estimated a working set. A replica with a full pool also evicted every page that the writer did not list.

**Fix.** A replica samples its own pool, and sends the estimate with each request for the writer's cache listing. The largest counts toward the writer's demand. A replica with a working set keeps the pages that its reads use.
The script that showed the bug now ends at 6 units and 0.01 pages for each read.

**Cost.** The writer grows with its replicas, as it does for their CPU, and is billed for that. The listing request has one appended field.

**Test.** `tests/integration/memory/test_working_set.py`.
