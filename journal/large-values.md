# Memory for large values

## Problem

Results live in arenas, which are charged. The `std::string` in which a function or the jsonb builder assembles a result
was not, so a value of 16 MiB could take several times that beside a cap of 56 MiB.

## Options

- **A charging allocator** gives exact lifetimes, but changes the type of every `std::string&` in the formatters.
- **Charging by the size of the arguments** misses expansion: `'[1e9999,...]'::jsonb` grows a thousandfold.
- **A high-water charge for each fiber**, raised where the code already checked `kMaxValueBytes`. Chosen. It is three times
  the largest buffer and lasts until the statement pauses or ends. Buffers up to 128 KiB cost one comparison.

Neither of the first two was built.

GMP and RE2 (since replaced: regular-expressions.md) stay uncharged. A numeric has at most about 150,000 digits, and a thread keeps four regular expressions of
at most 256 KiB each.

## Result

`tests/integration/sql/test_large_values.py` runs 15 expressions under the cap monitor. At 1 MiB they succeed at 2 units, and at
16 MiB when the database may grow. At 16 MiB and a fixed 2 units the cap held for all 15, but they took 71 s together:
a statement that waits for memory which its own arena holds is refused only after 10 s. I did not run the test before
the change.
