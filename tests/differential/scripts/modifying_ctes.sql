-- A CTE that runs between the lock of a row and its change.
CREATE TABLE badge (id int PRIMARY KEY, serial_number int UNIQUE, scans int);
INSERT INTO badge VALUES (1, 10, 0), (2, 20, 0), (3, 30, 0);
WITH renumbered AS (UPDATE badge SET serial_number = 11 WHERE id = 1 RETURNING id)
  UPDATE badge SET scans = (SELECT id FROM renumbered) RETURNING *;
INSERT INTO badge VALUES (4, 10, 0);
INSERT INTO badge VALUES (5, 11, 0);
WITH removed AS (DELETE FROM badge WHERE id = 2 RETURNING id)
  UPDATE badge SET scans = (SELECT count(*) FROM removed) WHERE id = 2;
SELECT * FROM badge;
WITH moved AS (UPDATE badge SET id = 30 WHERE id = 3 RETURNING id)
  UPDATE badge SET scans = (SELECT id FROM moved) WHERE id = 3;
WITH renumbered AS (UPDATE badge SET serial_number = 12 WHERE id = 1 RETURNING id)
  INSERT INTO badge VALUES (1, 0, 0) ON CONFLICT (id) DO UPDATE SET scans = 9 WHERE EXISTS (SELECT FROM renumbered);
WITH removed AS (DELETE FROM badge WHERE id = 4 RETURNING scans)
  INSERT INTO badge VALUES (7, 10, 0) ON CONFLICT (serial_number) DO UPDATE SET scans = (SELECT scans FROM removed);
SELECT * FROM badge;
SELECT serial_number, id FROM badge WHERE serial_number IN (10, 11, 12, 20, 30);
-- CTEs that nothing reads run last to first.
WITH a AS (UPDATE badge SET scans = 100), b AS (UPDATE badge SET scans = 200) SELECT 1;
SELECT * FROM badge;
-- A star in the source of a multiple-column assignment.
INSERT INTO badge VALUES (1, 13, 1) ON CONFLICT (id) DO UPDATE SET (id, serial_number, scans) = ROW(excluded.*) RETURNING *;
UPDATE badge SET (serial_number, scans) = ROW(v.*, DEFAULT) FROM (VALUES (14)) v(n) WHERE id = 1 RETURNING badge.*;
UPDATE badge SET (serial_number, scans) = ROW(badge.*);
-- A function that changes the row which its caller has locked.
CREATE FUNCTION renumber(int) RETURNS int LANGUAGE sql AS 'UPDATE badge SET serial_number = serial_number + 1 WHERE id = $1 RETURNING 1';
CREATE FUNCTION renumber_quietly(int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN renumber($1); END';
UPDATE badge SET scans = renumber(id);
UPDATE badge SET scans = renumber_quietly(id);
INSERT INTO badge VALUES (1, 0, 0) ON CONFLICT (id) DO UPDATE SET scans = renumber(1);
WITH other AS (DELETE FROM badge WHERE false RETURNING id) UPDATE badge SET scans = renumber(id) + (SELECT count(*) FROM other);
SELECT * FROM badge;
-- A function sees the earlier rows of a large INSERT.
CREATE FUNCTION count_badges() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM badge); END';
INSERT INTO badge SELECT -n, -n, count_badges() FROM generate_series(1, 600) n;
SELECT sum(scans) FROM badge;
-- A new child fails if the statement goes on to remove its parent.
CREATE TABLE scan (badge_id int REFERENCES badge ON DELETE CASCADE ON UPDATE CASCADE);
WITH removed AS (DELETE FROM badge WHERE id = 1) INSERT INTO scan VALUES (1);
WITH moved AS (UPDATE badge SET id = 2 WHERE id = 1) INSERT INTO scan VALUES (1);
WITH added AS (INSERT INTO scan VALUES (1) RETURNING *) DELETE FROM badge WHERE id IN (TABLE added);
WITH removed AS (DELETE FROM badge WHERE id < 0) INSERT INTO scan VALUES (1);
SELECT * FROM scan;
