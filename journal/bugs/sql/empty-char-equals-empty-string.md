# An empty `"char"` as `bpchar` equaled `''`

Found by the review of the manual against its promises.

- **Symptom.** `''::"char"::bpchar = ''` was true.
- **Cause.** Its byte is NUL, which ends a key, so [it counted as padding](small-differences-in-values.md).
- **Fix.** The cast makes the byte 0xFF, which no text has. Comparisons, hashes, keys and foreign keys use 0x01 0xFF for it. A NUL that 0.2.0 has stored keeps its key, and so its meaning.
- **Rejected.** 0A000 for the cast or for its keys, which breaks queries that work. A new key for NUL, which would strand the entries of stored rows.
- **Cost.** No key lies between those of `''` and U+0001, so the value sorts after strings that start with that character.
- **Test.** `tests/differential/scripts/empty_char.sql`.
