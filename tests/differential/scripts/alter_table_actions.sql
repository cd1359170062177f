CREATE TABLE fare (id int PRIMARY KEY, low int, high int, unit text, note text, CHECK (low < high));
CREATE INDEX ON fare ((low + high));
INSERT INTO fare VALUES (1, 150, 275, 'CHF', 'a'), (2, 10, 20, 'EUR', 'b');
-- Every USING reads the old row, and constraints see only the new one.
ALTER TABLE fare ALTER low TYPE int8 USING low * 100, ALTER high TYPE int8 USING low * 100 + high;
ALTER TABLE fare ALTER low TYPE interval USING low * interval '1 s', ALTER high TYPE interval USING high * interval '1 s';
ALTER TABLE fare DROP unit, DROP id, ALTER note TYPE varchar(20) USING note || unit || id;
SELECT * FROM fare;
ALTER TABLE fare ALTER note TYPE text, ALTER note TYPE varchar;
ALTER TABLE fare ALTER note TYPE text, DROP note;
ALTER TABLE fare ADD extra int, ALTER extra TYPE int8;
-- The constraints of a new column wait for the other columns and keys.
ALTER TABLE fare ADD a int DEFAULT 1 CHECK (a < b) REFERENCES fare (c), ADD b int DEFAULT 2, ADD c serial UNIQUE;
ALTER TABLE fare VALIDATE CONSTRAINT positive, ADD CONSTRAINT positive CHECK (a > 0) NOT VALID;
-- A concatenation is immutable if the cast to text is.
CREATE TABLE pass (n int, day date, code text GENERATED ALWAYS AS ('P' || n) STORED);
CREATE UNIQUE INDEX ON pass ((n || code));
INSERT INTO pass VALUES (1) RETURNING code;
INSERT INTO pass VALUES (1);
CREATE INDEX ON pass ((code || day));
CREATE INDEX ON pass ((ROW(n, day)));
-- Options are stored.
CREATE TABLE tuned (id int CONSTRAINT tuned_key PRIMARY KEY WITH (fillfactor = 60), n int) WITH (fillfactor = 40, toast.autovacuum_enabled = false);
CREATE TABLE tuned_copy WITH (fillfactor = 30) AS SELECT 1 AS n;
CREATE INDEX tuned_index ON tuned (n) WITH (fillfactor = 70);
ALTER TABLE tuned SET (autovacuum_enabled = false, parallel_workers = 2, fillfactor = 45), RESET (parallel_workers);
ALTER INDEX tuned_index SET (fillfactor = 75);
ALTER TABLE tuned SET (no_such_option = 1);
ALTER TABLE tuned_copy REPLICA IDENTITY FULL;
ALTER TABLE tuned REPLICA IDENTITY USING INDEX tuned_index;
ALTER TABLE tuned REPLICA IDENTITY USING INDEX tuned_key;
SELECT relname, reloptions, relreplident FROM pg_class WHERE relname LIKE 'tuned%' AND pg_table_is_visible(oid);
SELECT indisreplident, pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid = 'tuned'::regclass;
ALTER VIEW tuned SET (fillfactor = 50);
ALTER INDEX tuned SET (fillfactor = 50);
CREATE TABLE permanent (n int) ON COMMIT PRESERVE ROWS;
CREATE SCHEMA unowned AUTHORIZATION no_such_role;
-- A deferred check cannot be escaped.
CREATE TABLE child (id int CONSTRAINT child_key REFERENCES tuned DEFERRABLE INITIALLY DEFERRED);
BEGIN;
INSERT INTO child VALUES (1);
SAVEPOINT s;
ALTER TABLE child DROP CONSTRAINT child_key;
ROLLBACK TO s;
ALTER TABLE child DROP id;
ROLLBACK TO s;
INSERT INTO tuned VALUES (1);
SET CONSTRAINTS child_key IMMEDIATE;
ALTER TABLE child DROP CONSTRAINT child_key;
COMMIT;
ALTER TABLE pass ALTER code TYPE varchar USING 'x';
ALTER TABLE tuned SET (fillfactor = 5);
CREATE TABLE alike (LIKE tuned INCLUDING ALL);
SELECT indisreplident FROM pg_index WHERE indrelid = 'alike'::regclass;
