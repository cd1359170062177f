-- An empty "char" becomes a bpchar of one NUL byte, which prints as an empty string.
CREATE TABLE flag (code "char", padded char(3) PRIMARY KEY, unpadded bpchar);
INSERT INTO flag SELECT code, code, code FROM (VALUES (''::"char"), ('a')) given(code);
SELECT *, octet_length(unpadded), length(unpadded), unpadded = '' FROM flag ORDER BY padded;
SELECT code::bpchar::text, code::char, concat(unpadded, 'x'), ARRAY[unpadded], flag::text FROM flag;
SELECT to_json(unpadded), to_jsonb(unpadded), row_to_json(flag), format('%L', unpadded) FROM flag;
SELECT unpadded::varchar, unpadded::name, unpadded::"char", upper(unpadded) FROM flag;
