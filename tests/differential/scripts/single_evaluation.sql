-- The subquery of a multiple-column assignment runs once for each row, or once if it is not correlated.
CREATE SEQUENCE calls;
CREATE TABLE hold (id int PRIMARY KEY, seat_id bigint, label varchar(8), prices numeric(5, 1)[], doubled bigint GENERATED ALWAYS AS (2 * seat_id) STORED);
INSERT INTO hold SELECT generate_series(1, 3);
UPDATE hold SET (seat_id, label) = (SELECT n, 'seat ' || n FROM nextval('calls') n) RETURNING *;
UPDATE hold SET (label, seat_id) = (SELECT 'seat ' || n, n FROM (SELECT nextval('calls') + 0 * hold.id AS n) s) RETURNING *;
UPDATE hold SET (seat_id, prices[2]) = (SELECT nextval('calls'), id / 3.0), (prices[1], label) = (SELECT seat_id, label || '!') RETURNING *;
UPDATE hold SET (seat_id, label) = (SELECT 1, 'none' WHERE id = 2) RETURNING *;
UPDATE hold SET (seat_id, label) = (SELECT id, label FROM hold);
UPDATE hold SET (seat_id, label) = (SELECT 1, 'far too long');
UPDATE hold SET (seat_id, label) = (SELECT 1, 'a', 2);
UPDATE hold SET (seat_id, label) = (SELECT true, 'a');
UPDATE hold SET (seat_id, label) = (SELECT 1 / (id - id), 'a') WHERE id = 9;
UPDATE hold SET (seat_id) = (SELECT 7), (label, id) = (SELECT ROW(id, 'a'), id + 10) WHERE id = 3 RETURNING *;
UPDATE hold SET (seat_id, label) = (SELECT $1::int + id, $2) WHERE id = 1 RETURNING * /* bind: 5 | bound */;
INSERT INTO hold (id, seat_id) VALUES (1, 100), (2, 200), (4, 400)
  ON CONFLICT (id) DO UPDATE SET (seat_id, label) = (SELECT excluded.seat_id + nextval('calls'), hold.label || currval('calls')) WHERE hold.id < 2 RETURNING *;
WITH changed AS (UPDATE hold h SET (seat_id, label) = (SELECT max(o.id) + g, count(*) FROM hold o WHERE o.id < h.id) FROM generate_series(5, 5) g RETURNING h.*)
  SELECT * FROM changed ORDER BY id;
CREATE VIEW early_hold AS SELECT id AS number, seat_id AS seat, label FROM hold WHERE id < 3;
UPDATE early_hold SET (seat, label) = (SELECT number * 3, seat) RETURNING *;
CREATE FUNCTION move_hold(hold_id int) RETURNS bigint BEGIN ATOMIC UPDATE hold SET (seat_id, label) = (SELECT nextval('calls') + id, label) WHERE id = hold_id RETURNING seat_id; END;
ALTER TABLE hold RENAME label TO caption;
SELECT move_hold(1), currval('calls');
-- So does an operand that another construct uses several times.
ALTER SEQUENCE calls RESTART;
SELECT nextval('calls') IN (0, 1, id), currval('calls') FROM hold WHERE id = 1;
SELECT NULLIF(nextval('calls'), 0), COALESCE(nextval('calls'), 0), GREATEST(nextval('calls'), 0), currval('calls');
SELECT CASE nextval('calls') WHEN 0 THEN 'a' WHEN -1 THEN 'b' ELSE 'c' END, currval('calls');
SELECT (nextval('calls'), nextval('calls')) < (6, 100), currval('calls');
SELECT (nextval('calls'), 1) IS DISTINCT FROM (8, 1), (nextval('calls'), NULL) IS NULL, nextval('calls') IS NOT DISTINCT FROM 10, currval('calls');
SELECT (11, 12) = (SELECT nextval('calls'), nextval('calls')), currval('calls');
SELECT nextval('calls') = ANY (ARRAY[1, 13]), (nextval('calls') > 0) IS NOT TRUE, currval('calls');
SELECT n, n FROM (SELECT nextval('calls') AS n) s WHERE n > 0 AND n < 100;
CREATE VIEW next_call AS SELECT nextval('calls') AS n;
SELECT n + n, n BETWEEN 0 AND 17 FROM next_call, hold WHERE id < 3;
CREATE FUNCTION add_to_itself(x bigint) RETURNS bigint IMMUTABLE RETURN x + x;
SELECT add_to_itself(nextval('calls')), currval('calls');
SELECT nextval('calls') AS n FROM hold ORDER BY n DESC LIMIT 2;
SELECT count(*), currval('calls') FROM (SELECT nextval('calls') % 1 AS n FROM hold GROUP BY n HAVING count(*) > 0) s;
SELECT * FROM (SELECT nextval('calls') AS n) a FULL JOIN (SELECT 0 AS n) b USING (n) ORDER BY n;
SELECT id FROM hold ORDER BY id LIMIT nextval('calls') % 2 + 1;
CREATE TABLE ticket (id bigint PRIMARY KEY DEFAULT nextval('calls') CHECK (id > 0), other_id bigint DEFAULT nextval('calls'));
INSERT INTO ticket VALUES (DEFAULT, DEFAULT), (DEFAULT, DEFAULT) ON CONFLICT (id) DO UPDATE SET other_id = DEFAULT RETURNING id, id, other_id - id > 0;
SELECT currval('calls');
