# Concurrent placements overbooked a host

Found by the independent test of the fleet.

- **Symptom.** A drain put two scheduled databases on a host with room for one, and a running sale fell from 8 units to 3. With warm caches, both switched between two hosts without end.
- **Cause.** The check for room saw only stored records, and a move parks between its check and its record. A mutex covered only two schedules.
- **Fix.** `HostChooser::PendingPlacement` enters each move, failover and write of a record into the ledger that every check reads, and replaces the mutex. A failover prefers a host with room to a standby without, if the database has a schedule.
- **Cost.** None measured.
- **Test.** `tests/integration/control_plane/test_schedule_reservations.py`.
