# Regular expressions and templates

## The problem

Patterns were translated to RE2. `(http|https)(.*)` captured `http`, `\x0080` meant `\x00` and `80`, and `\Y` matched
inside a character, which stored invalid UTF-8. A match could not be interrupted, and 5,000 groups took 1,215 MiB.

## Options

- **Repair the translation.** That fixes escapes, but not captures. PostgreSQL gives each part of a pattern its longest or
  shortest share from left to right. RE2 and PCRE2 prefer the first alternative, and no rewriting turns one into the other.
- **Refuse the patterns that could differ.** That is every pattern with a group and an alternative.
- **The C library's `regexec`.** It has POSIX's rule, but no non-greedy quantifiers, no lookaround and no interruption.
- **Our own engine.** Chosen. It also gives back references and lookaround.

None of the first three was built.

## Design

One nondeterministic automaton holds every part of the pattern as a fragment that can run alone, forward or backward.
Deterministic states are built on demand and dropped together at 256 KiB. To divide a concatenation, one forward scan of
the left side and one backward scan of the right side give every offset at which they meet, so no candidate needs a scan
of its own. A transition that evaluates a lookaround depends on the offset, and is not cached.

A match may yield, and it changes the program's cache. So a program leaves the thread's cache while it is in use.

## What the generator found

The first 30,000 statements of `tests/differential/patterns.py` gave 25 differences. 21 were edges of templates, such as the
hour `012` of a negative interval. In the other four PostgreSQL finds no match although there is one: if a pattern has a back
reference, it can skip an empty match at the very end of the text. Tusker [skips it too](bugs/sql/values-at-the-edges.md).

Two million more gave 24 differences, of which 10 had one cause: `{1,1}` on a group passes its preference to the rest of the
sequence, unless the group is last. After those fixes a million statements gave no different value.

The template parser had been written from PostgreSQL's manual and tested on a list of examples. The manual leaves out rules
that decide ordinary inputs, such as a skipped space standing in for a literal. Generating a template, formatting a value with
it and parsing the text with a similar template tests those rules.

## Speed

CPU nanoseconds for each of 500,000 rows of 44 bytes, including about 50 for the scan. These are two alternating runs on a busy
machine, so only large ratios mean something.

| Expression | RE2 | Ours |
| --- | --- | --- |
| `t ~ '7.*9z'` | 180, 180 | 180, 160 |
| `regexp_match(t, '(\w+)@(\w+)\.(com\|org)')` | 620, 540 | 1,180, 1,200 |
| `regexp_replace(t, '\d+', '', 'g')` | 1,480, 1,380 | 1,060, 1,020 |

Capturing is slower because each group scans the rest of the match again. Skipping the backward scan when the forward one
finds a single offset gained nothing measurable, and was dropped.

## Letter case

Unicode case and classes come from the C library's `C.UTF-8` locale. PostgreSQL uses the same tables, and they are a mapped
file that all computes share and that is loaded at the first character outside ASCII. ICU would add a large library to each
compute. The locale is recorded in an additional column of every catalog entry. A separate entry would need a write when a
database is created, or make its first schema changes conflict.
