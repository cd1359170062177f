# Fuzzing: the leak check, coverage, and long runs

## Was the leak report false?

The protocol fuzzer reported a 24-byte leak, and `scripts/test.sh` then got `-detect_leaks=0`. With the check after each input
back on, four of five seeds reported 24 bytes again. The block is the closure of the timer in `ConditionVariable::WaitAndUnlock`.

The report is false. `SystemLoop::RunTimers` owns the closure, on the thread's own stack, while the closure resumes a fiber.
LeakSanitizer then takes the fiber's stack for the thread's, and does not scan the real one. A probe that ran the leak check on
such a fiber got the 24 bytes every time, and got nothing after the fiber's next park. The first probe got nothing at all: a stale
copy of the pointer was still on the fiber's stack, and it had to clear that first.

The flag turns off only libFuzzer's check after each input. Leaks of one 24-byte block were planted:

| Location | Check after each input | `-detect_leaks=0` |
| --- | --- | --- |
| The redo reader | Fails | Fails |
| The handler of Close messages | Stopped by the false report | Fails |
| A task of the timeout thread | Fails | Fails |
| The purge fiber, through `scripts/test.sh fuzz`, with the change below | Not run | Fails |
| None | Fails in 4 of 5 seeds | Passes |

So the stage is as strict, but no longer names the input that leaked. The check at exit could still meet the purge thread on a
fiber, so the fuzzer now destroys its database first.

## Two fuzzers reached little

| Fuzzer | Before | After | Cause |
| --- | --- | --- | --- |
| SQL, 20,000 inputs | 318 edges | 6,839 | Random bytes almost never parse. It now starts from the lines of `tests/differential/scripts`. |
| Protocol, started from those statements | 7,106 edges in 78,000 inputs | 21,253 in 21,000 | After one COMMIT, the setup's CREATE TABLE failed for the rest of the run, and every input met a failed transaction. The setup is now checked. |

The first repair made a new database after each commit, and reached the 2 GiB cap in 709 s with 38 MB of live heap. AddressSanitizer
keeps the fake stack of a destroyed fiber, because `~Fiber` does not tell it that the fiber has ended. Without fake stacks, the process
stayed at 43 MB. The fuzzer now drops the table instead.

## What they found

The seeded SQL fuzzer hung or crashed within seconds, in each of eight runs. `SELECT U&'\'` raises its error while libpg_query
has an error callback installed. The jump out left that callback, in a dead stack frame, in the thread's `error_context_stack`. The
thread's next syntax error looped forever or called a stale address. Any client could do this to a compute. The adapter now resets the list.

## Long runs

15 minutes each, under ASan and UBSan with the flags of `scripts/test.sh`, at idle priority on a busy machine with 32 cores. The SQL
and protocol fuzzers had the fix above. The others were built from 3eaf96c.

| Fuzzer | Inputs | Edges | Peak RSS (MB) | Failures |
| --- | --- | --- | --- | --- |
| `control_message` | 10,670,005 | 2,001 | 525 | None |
| `copy` | 4,027,840 | 513 | 485 | None |
| `handshake` | 5,318,447 | 297 | 512 | None |
| `journal` | 5,119,395 | 1,250 | 478 | None |
| `protocol_session`, from single statements | 68,975 | 21,076 | 550 | None |
| `protocol_session`, from statements with their tables, four runs | 125,159 | 27,318 at most | 621 | None |
| `redo` | 19,058,253 | 187 | 442 | None |
| `sql`, seeded | 3,010,740 | 8,112 | 525 | None |
| `storage_message` | 60,884,183 | 2,469 | 571 | None |
| `template_function` | 1,156,362 | 3,762 | 1,032 | None. Two inputs took 12 and 22 s: a `format` width of 115,111,111. |
| `value_format` | 7,323,714 | 3,174 | 428 | None |

The protocol fuzzer runs only 35 to 150 inputs a second, so its runs are shallow. In `scripts/test.sh` it has no seeds.
