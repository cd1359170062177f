-- Under "C", only ASCII letters have case and character classes.
CREATE TABLE word (plain text, raw varchar COLLATE "C", folded text GENERATED ALWAYS AS (lower(raw)) STORED);
CREATE UNIQUE INDEX ON word (lower(raw));
CREATE INDEX ON word (lower(plain));
INSERT INTO word VALUES ('Été à', 'Été à'), ('été À', 'été à');
SELECT folded, lower(plain), lower(raw), upper(raw), initcap(raw), upper(plain COLLATE "POSIX"), upper(raw COLLATE "default") FROM word;
SELECT upper('é' COLLATE "C"), upper('é') COLLATE "C", upper('é' COLLATE ucs_basic), upper('é'::name);
SELECT upper($1 COLLATE "C") /* bind: aé */;
SELECT upper(plain || raw), upper(coalesce(plain, raw)), upper(CASE WHEN raw <> '' THEN plain END), upper(plain || length(raw)) FROM word;
SELECT plain FROM word WHERE lower(plain COLLATE "C") = 'Été à';
SELECT raw, raw ILIKE 'é%', raw NOT ILIKE 'é%', plain ILIKE 'é%', raw ILIKE ANY (ARRAY['é%']), 'ÉTÉ À' ILIKE ANY (SELECT raw FROM word) FROM word;
SELECT raw, plain ~ '^\w', raw ~ '^\w', raw ~* '^é', raw !~ '\mt', raw SIMILAR TO '[[:alpha:]]%', 'éÉ' COLLATE "C" ~* '(.)\1' FROM word;
SELECT regexp_replace(raw, '\W', '', 'g'), substring(raw FROM '\w+'), regexp_like(raw, '^\w'), regexp_matches(raw, '\w+', 'g') FROM word;
-- The collation follows a value through subqueries.
SELECT upper(max(raw)), upper((SELECT min(raw) FROM word)) FROM word;
SELECT upper(lag(raw) OVER (ORDER BY raw)), upper(unnest(ARRAY[raw])) FROM word;
SELECT upper(x) FROM (SELECT raw || '' FROM word GROUP BY 1 UNION SELECT 'ü') s(x);
WITH c AS (SELECT raw FROM word) SELECT upper(raw), upper(v) FROM c, (VALUES ('ü' COLLATE "C")) s(v);
CREATE VIEW raw_words AS SELECT plain COLLATE "C" AS x FROM word;
CREATE TABLE copied_words AS TABLE raw_words;
SELECT upper(x) FROM raw_words UNION ALL SELECT upper(x) FROM copied_words;
-- Another collation changes the entries of an index.
ALTER TABLE word ALTER plain TYPE text COLLATE "C";
SELECT plain FROM word WHERE lower(plain) = 'Été à';
ALTER TABLE word ADD CHECK (plain !~ '^\w');
ALTER TABLE word ALTER plain TYPE text;
WITH RECURSIVE words (word, depth) AS (SELECT 'Ä' COLLATE "C", 1 UNION ALL SELECT lower(word) || 'B', depth + 1 FROM words WHERE depth < 3) SELECT word, lower(word) FROM words;
