# A replaced node that was behind kept its copy

**Found by** `QuorumVolumeTest.MovesToOtherNodesUnderLoad`, once under TSan on a busy machine. 120 repeats in a release build passed.

**Cause.** The writer closed its connection right after it had told the node to delete the copy. A node that still had log to read acknowledged that on the closed socket, and dropped
the connection with the message unread. In a cluster, the controller's next inventory deleted the copy.

**Fix.** The writer keeps the connection open for 30 s, and ignores what arrives.

**Rejected.** Sending the message on a link that is not attached: its address may belong to another node by then.

**Cost.** One idle connection for those 30 s.

**Test.** `AReplacedNodeThatIsBehindDeletesItsCopy`. The first test is unchanged.
