-- An empty "char" becomes a bpchar of one NUL byte, which prints as an empty string.
CREATE TABLE flag (code "char", padded char(3) PRIMARY KEY, unpadded bpchar);
INSERT INTO flag SELECT code, code, code FROM (VALUES (''::"char"), ('a')) given(code);
SELECT *, octet_length(unpadded), length(unpadded) FROM flag ORDER BY padded;
SELECT code::bpchar::text, code::char, concat(unpadded, 'x'), ARRAY[unpadded], flag::text FROM flag;
SELECT to_json(unpadded), to_jsonb(unpadded), row_to_json(flag), format('%L', unpadded) FROM flag;
SELECT unpadded::varchar, unpadded::name, unpadded::"char", upper(unpadded) FROM flag;
SELECT unpadded::int FROM flag WHERE code = '';
CREATE TABLE attribute (identity char(1), name text, number int, note text, PRIMARY KEY (identity, number));
CREATE INDEX ON attribute (identity, name, number);
CREATE INDEX ON attribute (name);
INSERT INTO attribute SELECT code, 'n' || g, g, 'note' FROM flag, generate_series(1, 500) g;
ANALYZE attribute;
SET enable_seqscan = off;
SELECT name, number FROM attribute WHERE identity = ''::"char"::bpchar AND name = 'n7';
SELECT identity, number, note FROM attribute WHERE name = 'n7';
SELECT identity, count(*) FROM attribute GROUP BY identity;
-- It equals no other value.
SELECT code, unpadded = '', padded = '', unpadded > '', unpadded < 'a', padded = unpadded FROM flag ORDER BY code;
SELECT unpadded = chr(1)::bpchar, unpadded IN ('', 'a'), padded::char(2) = padded FROM flag ORDER BY code;
INSERT INTO flag VALUES ('b', '', '');
SELECT code FROM flag WHERE padded = '';
SELECT code FROM flag ORDER BY padded;
SELECT count(DISTINCT unpadded) FROM flag;
SELECT count(*) FROM attribute WHERE identity = '';
CREATE TABLE flag_use (padded char(3) REFERENCES flag);
INSERT INTO flag_use VALUES (''::"char");
DELETE FROM flag WHERE code = '';
DELETE FROM flag WHERE code = 'b';
