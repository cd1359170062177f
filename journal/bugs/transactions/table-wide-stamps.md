# 40001 from the stamp of a whole table

Found by the independent test of transactions. It is what remained of [evicted stamps](evicted-lock-stamps.md).

**Symptom.** A transaction whose reads had changed got 40001 on a row or advisory lock that nobody else had taken: after one other transaction had locked over 512
rows of the table, or after others had released more locks than 1/32 of the memory cap has stamps for.

**Cause.** Both kinds of stamp were kept only as a maximum for the table, or for a group of locks.

**Fix.** A temporary tree is freed only once no snapshot is older than its transaction's end, which is just how long a stamp is needed.

- The tree of a transaction's spilled locks stays listed after its end, and older transactions look their rows up in it.
- Once stamps fill a quarter of their share of memory, a background transaction moves them to a tree of its own, and rolls back. At a third, new locks wait
  for it, unless it makes no progress for a second.

**What remains.** Stamps still become maxima past 1,024 trees of either kind beside one old snapshot, if memory is short, if storage does not take the tree in
time, and if one transaction releases more advisory locks than there is room for. The release of a lock must not wait or fail, and an open snapshot must not take
memory without bound, so some limit has to stay. Dropping a stamp instead would let a lock holder miss its predecessor's commit.

**Cost.** Beside an old snapshot: redo and pages for each stamp past that quarter, and for each lock of the old transaction one lookup in each newer tree. Not
measured. Each background transaction counts in `xact_rollback`. No format change.

**Test.** `tests/isolation/test_lock_stamps.py`.
