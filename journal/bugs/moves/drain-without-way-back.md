# The sessions of a drain waited for a destination that had filled up

**Found by** the review of the fix for a move without room for its sessions.

**Cause.** The sessions went on to a host with room, but a draining host counted as none.

**Fix.** The record names the host that its last move left. If no other host can run the database, it returns there, also after the destination has died. `node drain` waits until the
database serves on its new host, so that nobody shuts the source down while it may be needed.

The independent test of this fix found that the drain then repeated the failed move at once, so a database whose destination could not start it was down for 28 s of every 30. A drain now waits
while every destination has had a fault in the last minute (`test_failed_drains.py`).

It also found that a drain waited for a database that had left the host long ago, whenever that did not serve. The wait now ends 60 s after the database's last change of compute
generation (the simulator's `former_source_drains`).

**Cost.** One appended field in the record. The sessions wait for 3 s, as in any move whose load stalls.

**Test.** `test_a_drain_is_called_off_if_its_only_destination_has_filled_up`.
