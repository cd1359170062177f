# A node that started empty without the data key stored and archived plaintext

**Found by** a review of the encryption, and listed as a known issue of 0.2.0.

**Cause.** A start checks the keys of the node's files. An empty node has none, and nothing compared its keys with those of the cluster.

**Fix.** Before a node without any log creates, seeds or attaches a copy, or takes a slice, it asks the volume's other members for the ids of their keys. It refuses, and logs why, if it lacks the key of most of those that answer.
That also catches a wrong key. Peers of an earlier release report no key. It also refuses while fewer than three answer: a review of the first version found that
a node which only the writer could reach was attached unchecked, and fetched everything later.

**Rejected.**

- A check in the controller. Writers create copies on a wiped node by themselves.
- Refusing for any one peer. A single node with a wrong key would then stop the first database of a cluster.
- Checking nodes that have data. Encrypting an existing cluster restarts them one at a time, and they must serve meanwhile.

**Cost.** One round trip before a node's first volume, for which it must reach three peers.

**Test.** `KeyRotationTest.AnEmptyNodeGetsNoDataUntilItHasTheKeyOfItsPeers`. In `random_with_key_rotation`, a node that joins after the change of keys now starts with the new ones, and one
without data is restarted with them once the faults end. The old schedule relied on such nodes taking plaintext.
