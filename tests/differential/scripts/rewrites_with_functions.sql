-- The functions that a rewrite calls read the table's old rows.
CREATE TABLE employee (id int PRIMARY KEY, name text UNIQUE, manager text, mentor text, note text);
INSERT INTO employee SELECT g, 'e' || g, 'e' || g / 2, 'e' || g - 1 FROM generate_series(1, 2000) g;
CREATE FUNCTION find_id(text) RETURNS int LANGUAGE sql STABLE AS 'SELECT id FROM employee WHERE name = $1';
CREATE FUNCTION find_id_volatile(text) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT id FROM employee WHERE name = $1); EXCEPTION WHEN division_by_zero THEN RETURN 0; END';
CREATE FUNCTION get_max_id() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT id FROM employee ORDER BY id DESC LIMIT 1); END';
SELECT find_id('e5'), find_id_volatile('e6');
ALTER TABLE employee ALTER manager TYPE int USING find_id(manager);
BEGIN;
INSERT INTO employee VALUES (2001, 'e0');
ALTER TABLE employee DROP note, ALTER mentor TYPE int USING find_id_volatile(mentor);
ALTER TABLE employee ADD max_id int NOT NULL DEFAULT get_max_id();
SELECT find_id('e7'), find_id_volatile('e8');
COMMIT;
SELECT count(manager), sum(manager), count(mentor), sum(mentor), sum(max_id) FROM employee;
-- The new column is NULL there.
CREATE FUNCTION is_first_unset() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT flag IS NULL FROM employee WHERE id = 1); END';
ALTER TABLE employee ADD flag bool DEFAULT is_first_unset();
SELECT flag, count(*) FROM employee GROUP BY flag;
-- A failed rewrite leaves the table writable.
BEGIN;
SAVEPOINT before_rewrite;
ALTER TABLE employee ALTER manager TYPE int USING 1 / (find_id(name) - 9);
ROLLBACK TO before_rewrite;
UPDATE employee SET manager = find_id('e3') WHERE id = 1 RETURNING *;
COMMIT;
-- A cursor that does not use an index is unaffected by its drop.
CREATE INDEX employee_mentor ON employee (mentor);
BEGIN;
DECLARE names CURSOR FOR SELECT name FROM employee WHERE id < 4 ORDER BY id;
FETCH 1 names;
DROP INDEX employee_mentor;
FETCH ALL names;
COMMIT;
