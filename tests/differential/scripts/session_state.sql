-- A WITH HOLD cursor calls its functions as it is read, and the rest at the commit.
CREATE SEQUENCE number;
CREATE TABLE visit (id int PRIMARY KEY);
CREATE FUNCTION record_visit(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO visit VALUES (id) RETURNING id';
BEGIN;
DECLARE numbers NO SCROLL CURSOR WITH HOLD FOR SELECT nextval('number') FROM generate_series(1, 4);
DECLARE visits SCROLL CURSOR WITH HOLD FOR SELECT record_visit(g) FROM generate_series(1, 3) g;
SELECT nextval('number'), (SELECT count(*) FROM visit);
FETCH 2 numbers;
SELECT nextval('number');
COMMIT;
SELECT nextval('number'), (SELECT count(*) FROM visit);
FETCH ALL numbers;
CLOSE ALL;
BEGIN;
DECLARE unread CURSOR WITH HOLD FOR SELECT record_visit(10);
CLOSE unread;
COMMIT;
-- Its error fails the commit.
BEGIN;
INSERT INTO visit VALUES (20);
SAVEPOINT step;
DECLARE failing CURSOR WITH HOLD FOR SELECT record_visit(g) FROM generate_series(0, 1) g;
COMMIT;
TABLE visit;
FETCH failing;
-- A chained transaction does not inherit what a rolled-back savepoint has set.
BEGIN READ WRITE;
SAVEPOINT step;
SET TRANSACTION READ ONLY;
ROLLBACK AND CHAIN;
SHOW transaction_read_only;
COMMIT;
-- pg_dump restricts views, so that it runs no code of one that has replaced a table.
CREATE VIEW visit_view AS TABLE visit;
PREPARE read_view AS SELECT count(*) FROM visit_view;
EXECUTE read_view;
SET restrict_nonsystem_relation_kind = 'foreign-table, VIEW';
SELECT count(*) FROM visit_view;
INSERT INTO visit_view VALUES (30);
CREATE TABLE copied AS TABLE visit_view;
SELECT count(*) FROM visit;
SELECT count(*) FROM pg_views WHERE viewname = 'visit_view' AND schemaname = current_schema AND definition LIKE '%visit%';
RESET restrict_nonsystem_relation_kind;
EXECUTE read_view;
-- A routine cannot end the transaction through EXECUTE, or in a loop over the rows of a write.
CREATE PROCEDURE record_and_commit() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO visit VALUES (40); COMMIT; END $$;
DO $$ BEGIN EXECUTE 'CALL record_and_commit()'; END $$;
DO $$ DECLARE r record; BEGIN FOR r IN UPDATE visit SET id = id + 100 RETURNING id LOOP ROLLBACK; END LOOP; END $$;
DO $$ DECLARE r record; BEGIN FOR r IN DELETE FROM visit RETURNING id LOOP CALL record_and_commit(); END LOOP; END $$;
DO $$ DECLARE r record; BEGIN
  EXECUTE 'SELECT 1'; FOR r IN UPDATE visit SET id = -id RETURNING id LOOP END LOOP; FOR r IN TABLE visit LOOP COMMIT; END LOOP; END $$;
TABLE visit;
-- The catalog has the declared number of dimensions.
CREATE TABLE grid (cells int[][], line int[], plain int, retyped int[]);
ALTER TABLE grid ALTER retyped TYPE int[][][];
SELECT attname, attndims FROM pg_attribute WHERE attrelid = 'grid'::regclass AND attnum > 0;
