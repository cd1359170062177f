-- A statement's shortcuts, beside routines that read and write the same tables.

-- Large inserts.
CREATE TABLE sale (id int PRIMARY KEY, is_vip bool);
CREATE FUNCTION limit_vip_sales() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NOT NEW.is_vip THEN RETURN NEW; END IF;
  RETURN CASE WHEN (SELECT count(*) FROM sale WHERE is_vip) < 10 THEN NEW END;
END $$;
CREATE TRIGGER limit_vip_sales BEFORE INSERT ON sale FOR EACH ROW EXECUTE FUNCTION limit_vip_sales();
INSERT INTO sale SELECT g, g % 10 = 0 FROM generate_series(1, 1000) g;
SELECT count(*) FROM sale WHERE is_vip;
CREATE TABLE entry (id int PRIMARY KEY);
CREATE FUNCTION count_entries() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM entry); END';
ALTER TABLE entry ADD CONSTRAINT few CHECK (count_entries() < 100);
INSERT INTO entry SELECT generate_series(1, 600);
ALTER TABLE entry DROP CONSTRAINT few;
CREATE FUNCTION reject_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'too many'; END $$;
CREATE TRIGGER reject_row AFTER INSERT ON entry FOR EACH ROW WHEN (count_entries() > 100) EXECUTE FUNCTION reject_row();
INSERT INTO entry SELECT generate_series(1, 600);
SELECT count(*) FROM entry;

-- Lookups of a parent that a trigger rewrites.
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (parent_id int REFERENCES parent);
INSERT INTO parent VALUES (1), (2);
CREATE FUNCTION migrate_parent() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NEW.parent_id = 2 THEN ALTER TABLE parent ADD COLUMN position serial; DELETE FROM parent WHERE id = 2; END IF;
  RETURN NEW;
END $$;
CREATE TRIGGER migrate_parent BEFORE INSERT ON child FOR EACH ROW EXECUTE FUNCTION migrate_parent();
INSERT INTO child VALUES (1), (2);
SELECT count(*) FROM child;
DROP TRIGGER migrate_parent ON child;

-- AFTER triggers and foreign keys take turns, by row and then by name.
CREATE FUNCTION create_parent() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN INSERT INTO parent VALUES (NEW.parent_id + TG_ARGV[0]::int); RETURN NULL; END';
CREATE TRIGGER "A_create_parent" AFTER INSERT ON child FOR EACH ROW EXECUTE FUNCTION create_parent(0);
INSERT INTO child VALUES (10), (11);
DROP TRIGGER "A_create_parent" ON child;
CREATE TRIGGER create_next_parent AFTER INSERT ON child FOR EACH ROW EXECUTE FUNCTION create_parent(1);
INSERT INTO child VALUES (11), (12), (13);
INSERT INTO child VALUES (20);
SELECT * FROM child ORDER BY 1;

-- The modifications of one statement share its statement triggers.
CREATE TABLE posting (amount int);
CREATE TABLE log (n serial, line text);
CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql
  AS $$BEGIN INSERT INTO log (line) VALUES (concat_ws(' ', TG_WHEN, TG_LEVEL, NEW.amount)); RETURN NEW; END $$;
CREATE TRIGGER a BEFORE INSERT ON posting EXECUTE FUNCTION record_event();
CREATE TRIGGER b AFTER INSERT ON posting EXECUTE FUNCTION record_event();
CREATE TRIGGER c AFTER INSERT ON posting FOR EACH ROW EXECUTE FUNCTION record_event();
WITH debit AS (INSERT INTO posting VALUES (-5)) INSERT INTO posting VALUES (5);
SELECT string_agg(line, ', ' ORDER BY n) FROM log;

-- Stable calls follow a setting that the statement changes.
SELECT set_config('app.tenant', tenant, true), current_setting('app.tenant'),
  'b' = ANY (string_to_array(repeat(current_setting('app.tenant') || ',', 40), ','))
FROM unnest(ARRAY['a', 'b', 'c']) tenant;
CREATE TABLE audit (ignored text, tenant text DEFAULT current_setting('app.tenant'));
INSERT INTO audit (ignored) SELECT set_config('app.tenant', tenant, true) FROM unnest(ARRAY['a', 'b']) tenant RETURNING *;
BEGIN;
SET LOCAL app.tenant = 'first';
DECLARE tenants CURSOR FOR SELECT current_setting('app.tenant') FROM generate_series(1, 2);
FETCH tenants;
SET LOCAL app.tenant = 'second';
FETCH tenants;
COMMIT;

-- A rewrite inside a scan of another table.
CREATE FUNCTION widen_amount() RETURNS void LANGUAGE plpgsql AS 'BEGIN ALTER TABLE posting ALTER amount TYPE numeric; END';
SELECT widen_amount() FROM parent WHERE id < 2;
