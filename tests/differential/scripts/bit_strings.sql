SELECT B'0101', X'1f', B'', b'1', '101'::bit(3), '101'::bit, '101'::"bit", '101'::varbit(2), '101'::bit(9), 'x0A'::varbit;
SELECT B'012';
SELECT X'1g';
SELECT '1'::bit(0);
SELECT ('x' || left(md5('queue'), 16))::bit(64)::bigint, ('x' || md5('a'))::bit(32)::int, 20::bit(8) & B'00010000';
SELECT 44::bit(3), 44::bit, (-44)::bit(12), (-44)::bit(70), 44::bigint::bit(70), B'1110'::int, B''::int;
SELECT X'1ffffffff'::int;
SELECT B'10001' & B'01101', B'10001' | B'01101', B'10001' # B'01101', ~B'10001', B'10001' || B'011', X'ffff' # X'0f0f', ~X'ff00';
SELECT B'1' & B'11';
SELECT n, B'100011011' << n, B'100011011' >> n FROM unnest(ARRAY[-2147483648, -20, -3, 0, 1, 8, 9, 2147483647]) n;
SELECT length(X'abc'), bit_length(B'1'), octet_length(B'101010101'), bit_count(B'10111'), get_bit(B'0100', 1), set_bit(B'000000000', 8, 1);
SELECT get_bit(B'01', 2);
SELECT set_bit(B'01', 0, 2);
SELECT position(B'010' IN B'000001101011'), position(B'' IN B'1'), position(B'' IN B''), position(B'11' IN B'1');
SELECT s, n, substring(B'110010111111' FROM s FOR n), substring(B'110010111111' FROM s)
FROM unnest(ARRAY[-3, 0, 1, 5, 12, 13, 2147483647]) s, unnest(ARRAY[0, 1, 7, 2147483647]) n;
SELECT substring(B'1' FROM 1 FOR -1);
SELECT overlay(B'01010101010101010' PLACING B'11111' FROM 2 FOR 3), overlay(B'0101' PLACING B'11' FROM 4), overlay(B'01' PLACING B'1' FROM 9);
SELECT overlay(B'01' PLACING B'1' FROM 0);
CREATE TABLE job (id int, states bit(8) DEFAULT B'00000001', mask varbit(20) PRIMARY KEY, history bit(2)[], flag bit DEFAULT '1',
    CHECK (states <> B'11111111'));
INSERT INTO job (id, mask) SELECT n, substring((n / 20 * 4099)::bit(20) FROM 1 FOR n % 20) FROM generate_series(0, 4999) n
ON CONFLICT DO NOTHING;
SELECT mask FROM job ORDER BY mask;
SELECT mask FROM job WHERE mask >= B'1000000' AND mask < B'10000001' ORDER BY mask DESC;
SELECT states, flag FROM job WHERE mask = $1 /* bind: 0000000 */;
INSERT INTO job (states, mask) VALUES (B'1', X'fffff');
INSERT INTO job (states, mask) VALUES (X'ff', X'fffff');
INSERT INTO job (mask) VALUES (X'ffffff');
INSERT INTO job (mask, history) VALUES (X'fffff', '{01,NULL,11}') RETURNING *;
INSERT INTO job (mask, history) VALUES (X'ffffe', '{011}');
INSERT INTO job (mask, states) VALUES (X'ffffe', 1);
SELECT bit_and(b), bit_or(b), bit_xor(b), count(DISTINCT b) FROM (VALUES (X'1f3'), (X'0f1'), (NULL), (X'1f3')) v (b);
SELECT column_name, data_type, character_maximum_length FROM information_schema.columns WHERE table_name = 'job' ORDER BY 1;
SELECT format_type(atttypid, atttypmod), pg_get_expr(adbin, adrelid) FROM pg_attribute
LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum WHERE attrelid = 'job'::regclass AND attnum > 0 ORDER BY attnum;
CREATE VIEW flags AS SELECT B'101' AS three, '11'::bit(2) AS two, '1100'::bit varying(3) AS clipped, B'1' || '01' AS joined;
SELECT * FROM flags;
SELECT format_type('bit'::regtype, -1), format_type('bit'::regtype, NULL), 'bit varying'::regtype, to_jsonb(B'01');
