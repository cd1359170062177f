# Restoring the fleet's state

## The problem

No restore of etcd had been run. Reading the controller with an old snapshot in mind showed four faults, two of which deleted data:

| In the snapshot, the database is | What the restored controller did |
| --- | --- |
| Dropped, and was undropped later | Purged it when the old grace period ended. |
| Being created | Purged it at once, as an interrupted creation. |
| Missing | Told its agent and the gateways to forget it. No command could bring it back. |
| On its earlier host | Stopped the current writer, and could assign a generation that a cut-off host already held. |

## Options

| Source of the newer state | Why not, or why |
| --- | --- |
| The storage nodes' volume names, members and promises, as they were | No password, bounds or schedules, and no way to tell a dropped database from a live one of the same name. |
| The agents' assignments and the gateways' routes | They have everything but dropped databases. They are caches on disks that nobody replicates, and carry no version. |
| A file for each database on its storage nodes | Two fsyncs on six nodes for each change, outside the group commit. |
| **An opaque, versioned entry in the volume's journal record** | It lives and dies with the data, and costs one journal record. Chosen. |

Only the last was built. The entry is rewritten with every checkpoint, so prewarm statements are left out above 4 KiB.

A version is the wall-clock time, except for a change to a record that the leader has not yet compared with storage: that adds 1. With
the time, an operator's `db resize` on a stale record would outrank, and erase, the password change that followed the backup.

Storage promises cannot reveal a generation that was assigned but never opened. A jump by a constant after each restore would repeat when
one snapshot is restored twice, and needs the restore to be detected. Every new generation is at least the time in milliseconds instead.

An empty etcd knows no storage node. Following the members of one node's volumes does not find them all: with twelve nodes, least-loaded
placement makes two disjoint groups of six. Agents therefore name their storage nodes when they register, and the leader asks those before
it answers. Gateways get no list that removes routes until the agents have had time to do so.

## What the tests found besides

- Draining a storage node never ended while it held a dropped database, which has no writer to change its membership. The controller now
  opens such a volume itself.
- A paused controller held each agent's handshake for 10 s, and the new leader declares a host dead after 2.5 s. It also used up the
  command line's whole timeout. Both now give up on it after 1 or 2 s.
- A move did not prewarm a database whose pool was filled by inserts, because the hot page list was saved only after misses, and
  never by the move itself.
- With etcd's leader paused, three requests in a row could time out, which was more than the 5 s of retries. They now last 10 s.
- A wiped node never got back the copy of a dropped database, so `node replace` did not return. The controller now opens that volume too.

## Usage

One etcd key for each database and hour would be 2.5 million keys for 3,000 databases over 35 days, and 50 writes a second. One key for each
hour would have every host rewrite the whole fleet's values. A key now holds one meter's values for a sixteenth of the names in one hour,
which is 16 writes for each host's report. These figures are arithmetic; the alternatives were not built.
