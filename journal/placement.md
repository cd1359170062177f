# Placing and moving copies

Release 0.1.0 chose the nodes with the fewest volumes. Thirty databases on 18 nodes formed three fixed groups of six, so two on-sales either shared a whole
quorum or nothing, and a failed node was rebuilt from five peers. Bytes and load did not count, and new nodes stayed empty.

## One weight

A node counts as used up by 4,096 idle volumes, by a full disk, or by 256 units, and a copy's weight is the sum of its three shares. These rates are estimates.
Normalizing each part by the fleet's total was rejected without being built: one database's growth would change every other weight, and move copies that
had not changed. Units stand for log and page reads because a schedule states them in advance.

## Scattering

Breaking ties at random does not help once bytes count: the nodes of a group have equal loads, which differ from every other group's. Each load instead gets a
hash of the volume and the node, worth up to two idle copies. The same thirty databases then have at least 29 different sets of members.

## Rebalancing

A copy moves only if the difference between two nodes is at least twice its weight, so it never moves back. Granted units do not count, since a burst ends
before 400 GB could be copied. The first version started moving as soon as a node was added, and so changed memberships in the middle of a series of additions
and drains. It now waits until the same nodes have been up for a minute.
