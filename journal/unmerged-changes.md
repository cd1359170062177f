# Changes that are built but not in the product

These commits are in the history, but their changes are not in the tree, because the whole test suite has not run on them. Cherry-pick them to continue.

| Commits | Change | What is known |
| --- | --- | --- |
| Through 9d10b42f | Copy-on-write clones, and seedings that resume | Hardly tested. |
| Through fe8cf580 | GIN indexes | A trigram index takes 277 MB against PostgreSQL's 17 MB, so the format needs work first. |
| 45629281 | Merges speed up as reads for each miss rise | Commits stalled in its one run. |
| bab2e7bb | An estimator for large hot sets | It overshoots and oscillates, and 3 of its tests fail. |
