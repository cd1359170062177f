-- A change of type does not escape a deferred check, on either side of a foreign key.
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (parent_id int);
INSERT INTO parent VALUES (1);
INSERT INTO child VALUES (1);
ALTER TABLE child ADD FOREIGN KEY (parent_id) REFERENCES parent DEFERRABLE INITIALLY DEFERRED NOT VALID;
BEGIN;
INSERT INTO child VALUES (2);
ALTER TABLE child ALTER parent_id TYPE bigint USING parent_id + 10;
COMMIT;
BEGIN;
DELETE FROM parent;
ALTER TABLE parent ALTER id TYPE bigint USING id + 10;
COMMIT;
-- The constraint is still deferred afterwards.
BEGIN;
ALTER TABLE child ALTER parent_id TYPE bigint;
INSERT INTO child VALUES (3);
INSERT INTO parent VALUES (3);
COMMIT;
TABLE child;
-- A table cannot change under an open cursor.
CREATE TABLE seat (id int PRIMARY KEY, code text);
CREATE INDEX seat_code ON seat (code);
CREATE VIEW seat_view AS TABLE seat;
INSERT INTO seat VALUES (1, 'a'), (2, 'b');
BEGIN;
DECLARE seats CURSOR FOR TABLE seat_view;
SAVEPOINT start;
TRUNCATE seat;
ROLLBACK TO start;
ALTER TABLE seat ADD note text;
ROLLBACK TO start;
DROP TABLE seat CASCADE;
ROLLBACK TO start;
CREATE INDEX ON seat (code);
ROLLBACK TO start;
DROP INDEX seat_code;
ROLLBACK TO start;
REINDEX TABLE seat;
ROLLBACK TO start;
TRUNCATE child;
COMMENT ON TABLE seat IS 'Read';
FETCH ALL seats;
CLOSE seats;
DECLARE held CURSOR WITH HOLD FOR TABLE seat;
COMMIT;
TRUNCATE seat;
FETCH ALL held;
-- A wider type can give a CHECK another operator.
CREATE TABLE permission (mask int CHECK (mask << 31 < 0));
INSERT INTO permission VALUES (1);
ALTER TABLE permission ALTER mask TYPE bigint;
-- ROW_COUNT counts the rows of a new table.
CREATE FUNCTION copy_rows() RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
  CREATE TABLE copied AS SELECT generate_series(1, 3); GET DIAGNOSTICS n = ROW_COUNT; RETURN n; END $$;
SELECT copy_rows();

-- A cursor on a child does not keep its parent from being dropped.
CREATE TABLE dropped_parent (id int PRIMARY KEY);
CREATE TABLE kept_child (id int REFERENCES dropped_parent);
INSERT INTO kept_child VALUES (NULL);
BEGIN;
DECLARE children CURSOR FOR SELECT id FROM kept_child;
DROP TABLE dropped_parent CASCADE;
FETCH ALL FROM children;
COMMIT;
