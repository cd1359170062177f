# The page copy of a sparse volume never ended

**Found by** the simulator: seed 50000007 of `random_in_upgrade`. A new member did not get its pages in 10 s, so a change of membership did not end. No page was lost.

**Cause.** A page copy asks for one leaf of the map at a time. The peer listed as many changed pages as fit a reply, wherever they were, and then dropped those beyond the leaf. In this seed each page has its own partition
and the cache holds few index blocks, so the listing outlasted the requester's timeout at every attempt.

**Fix.** The peer first lists two pages, and lists more only if both are in the requested range.

**Checks.** The first request for pages follows the seed's last fault, so the fix does not change the schedule that leads to it. A trace of each request showed the timeouts.

**Not done.** The search for the one or two pages after the range has no bound, nor has the full listing. That needs an end in the listing of every store.

**Cost.** A request with several pages lists the first two twice. Not measured.

**Test.** `PageCopyTest.ARequestForOneLeafDoesNotSearchTheRestOfASparseVolume`.
