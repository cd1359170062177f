# Changes that are built but not in the product

These commits are in the history, but their changes are not in the tree, because the whole test suite has not run on them. Cherry-pick them to continue.

| Commits | Change | What is known |
| --- | --- | --- |
| Through fe8cf580 | GIN indexes | A trigram index takes 277 MB against PostgreSQL's 17 MB, so the format needs work first. |
| c4ac3f4f | A variable that selects the other overload policies | Only for [their comparison](overload-policy.md). |
