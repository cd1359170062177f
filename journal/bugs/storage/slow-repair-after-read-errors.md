# Commits were refused for seconds after read errors had ended

**Found by** the independent test of the read error fixes: 4 to 8 s without commits, after the page files of all six nodes had been unreadable.

**Cause.** Each checkpoint during the fault marked every page that it could not read as damaged, and none succeeds until all those are repaired. The repair fetched one run of consecutive pages at a time. On real
processes that was 50 to 300 pages a second. With the redo memory full, it also slept 20 ms after each, however few pages it had fetched.

**Fix.** A checkpoint that cannot read the file's header either marks at most one page. The repair fetches 16 runs at once, and its sleep is in proportion to the pages, so the bound on their rate is unchanged.

**Rejected.** Clearing the mark when the page can be read again would leave a weak sector in use.

**Cost.** One read of the header for each range of 512 pages with damage. The repair after errors that come and go still takes time in proportion to the marked pages.

**Test.** `DiskOutageTest.RepairsEndSoonAfterReadErrors`. Over 12 seeds, the repair ended 156 to 422 simulated ms after the fault, against 168 to 2,064 before.
