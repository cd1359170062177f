-- Row and statement triggers.
CREATE TABLE log (n serial, line text);
CREATE FUNCTION take_log() RETURNS text LANGUAGE sql
  AS $$WITH taken AS (DELETE FROM log RETURNING *) SELECT string_agg(line, E'\n' ORDER BY n) FROM taken$$;
CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO log (line) VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_SCHEMA, TG_TABLE_NAME,
    TG_RELID::regclass, TG_NARGS, TG_ARGV[0], OLD, NEW, NEW.id));
  RETURN coalesce(NEW, OLD);
END $$;
CREATE TABLE orders (id int PRIMARY KEY, unused int, state varchar(6) DEFAULT 'new', total numeric(6,2) NOT NULL,
  doubled numeric GENERATED ALWAYS AS (total * 2) STORED);
ALTER TABLE orders DROP COLUMN unused;
CREATE INDEX ON orders (state);
CREATE TRIGGER row_before BEFORE INSERT OR UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION record_event('a', 2);
CREATE TRIGGER row_after AFTER INSERT OR UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE PROCEDURE record_event();
CREATE TRIGGER statement_before BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON orders EXECUTE FUNCTION record_event();
CREATE TRIGGER statement_after AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON orders EXECUTE FUNCTION record_event();
INSERT INTO orders (id, total) VALUES (1, 10), (2, 20);
UPDATE orders SET total = total + 1 WHERE id = 1;
UPDATE orders SET total = 0 WHERE false;
DELETE FROM orders WHERE id = 2;
SELECT take_log();
INSERT INTO orders (id, total) VALUES (1, 5), (3, 30) ON CONFLICT (id) DO UPDATE SET total = excluded.total, state = excluded.state;
INSERT INTO orders (id, total) VALUES (1, 6) ON CONFLICT DO NOTHING;
WITH moved AS (DELETE FROM orders WHERE id = 3 RETURNING id) SELECT 1;
TRUNCATE orders;
SELECT take_log();
ALTER TABLE orders DISABLE TRIGGER USER, ENABLE ALWAYS TRIGGER row_after;
INSERT INTO orders (id, total) VALUES (1, 10);
SELECT take_log();
ALTER TABLE orders DISABLE TRIGGER row_after;
ALTER TABLE orders DISABLE TRIGGER missing;

-- BEFORE ROW triggers change or cancel rows, in the order of their names.
CREATE FUNCTION adjust() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP = 'DELETE' THEN RETURN CASE WHEN OLD.id = 1 THEN NULL ELSE OLD END; END IF;
  IF NEW.total < 0 THEN RETURN NULL; END IF;
  NEW.total := coalesce(NEW.total, (SELECT count(*) FROM orders)) + 0.126;
  NEW.state := left(NEW.state, 4) || TG_ARGV[0];
  IF NEW.id = 99 THEN NEW.id := 4; END IF;
  RETURN NEW;
END $$;
CREATE TRIGGER b BEFORE INSERT OR UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION adjust('b');
CREATE TRIGGER a BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION adjust('a');
INSERT INTO orders (id, total) VALUES (2, NULL), (3, -1), (99, NULL) RETURNING *;
UPDATE orders SET total = 5 - total RETURNING *;
SELECT * FROM orders WHERE state = 'newab';
INSERT INTO orders (id, total) VALUES (99, 1) ON CONFLICT (id) DO UPDATE SET state = excluded.state RETURNING *;
INSERT INTO orders (id, total) VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET total = -1 RETURNING *;
INSERT INTO orders (id) SELECT generate_series(101, 700);
SELECT sum(total) FROM orders;
DELETE FROM orders;
SELECT * FROM orders;
CREATE OR REPLACE TRIGGER a BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION adjust('too long');
INSERT INTO orders (id, total) VALUES (5, 1);
DROP TRIGGER a ON orders;
DROP TRIGGER a ON orders;
DROP TRIGGER IF EXISTS a ON orders;
DROP TRIGGER IF EXISTS a ON missing;
DROP FUNCTION adjust;
DROP FUNCTION adjust CASCADE;

-- UPDATE OF and WHEN.
CREATE TRIGGER of_state AFTER UPDATE OF state ON orders FOR EACH ROW EXECUTE FUNCTION record_event();
CREATE TRIGGER if_changed AFTER UPDATE ON orders FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION record_event();
CREATE TRIGGER if_larger BEFORE UPDATE ON orders FOR EACH ROW WHEN (NEW.total > OLD.total) EXECUTE FUNCTION record_event();
UPDATE orders SET state = state;
UPDATE orders SET total = 1;
ALTER TABLE orders RENAME total TO amount;
ALTER TRIGGER if_larger ON orders RENAME TO if_greater;
UPDATE orders SET amount = 2;
SELECT take_log();
ALTER TABLE orders ALTER state TYPE text;
ALTER TABLE orders DROP state;
COMMENT ON TRIGGER of_state ON orders IS 'Audits.';
SELECT tgname, tgtype, tgenabled, tgnargs, tgargs, tgattr, tgfoid::regproc, obj_description(oid, 'pg_trigger'),
  pg_get_triggerdef(oid), pg_get_triggerdef(oid, true) FROM pg_trigger WHERE tgrelid = 'orders'::regclass;
SELECT trigger_name::text, event_manipulation::text, action_order::int, action_timing::text, action_statement::text
  FROM information_schema.triggers WHERE trigger_schema = 'script_triggers';
ALTER TABLE orders DROP state CASCADE;
CREATE TRIGGER bad AFTER INSERT ON orders FOR EACH ROW WHEN (OLD.id = 1) EXECUTE FUNCTION record_event();
CREATE TRIGGER bad AFTER UPDATE ON orders WHEN (NEW.id = 1) EXECUTE FUNCTION record_event();
CREATE TRIGGER bad AFTER UPDATE OF missing ON orders EXECUTE FUNCTION record_event();
CREATE TRIGGER bad AFTER TRUNCATE ON orders FOR EACH ROW EXECUTE FUNCTION record_event();
CREATE TRIGGER bad AFTER UPDATE ON orders EXECUTE FUNCTION take_log();
CREATE TRIGGER bad AFTER UPDATE ON orders EXECUTE FUNCTION missing();
CREATE TRIGGER if_greater AFTER UPDATE ON orders EXECUTE FUNCTION record_event();
SELECT record_event();

-- Referential actions fire the child's triggers. A counter that a trigger keeps, and errors.
CREATE TABLE events (id int PRIMARY KEY, sold int DEFAULT 0 CHECK (sold <= 3));
CREATE TABLE tickets (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE ON UPDATE CASCADE, event_id int);
CREATE FUNCTION count_ticket() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  UPDATE events SET sold = sold + CASE TG_OP WHEN 'INSERT' THEN 1 ELSE -1 END WHERE id = coalesce(NEW.event_id, OLD.event_id);
  RETURN NULL;
END $$;
CREATE TRIGGER count_ticket AFTER INSERT OR DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION count_ticket();
CREATE TRIGGER moved BEFORE UPDATE OF order_id ON tickets FOR EACH ROW EXECUTE FUNCTION record_event();
CREATE TRIGGER removed AFTER DELETE ON tickets EXECUTE FUNCTION record_event();
ALTER TABLE orders DISABLE TRIGGER USER;
INSERT INTO events VALUES (1);
INSERT INTO orders VALUES (2, 2);
INSERT INTO tickets VALUES (1, 1, 1), (2, 2, 1);
INSERT INTO tickets VALUES (3, 1, 1), (4, 1, 1);
UPDATE orders SET id = 7 WHERE id = 1;
SELECT * FROM events;
DELETE FROM orders;
SELECT take_log(), * FROM events;

-- Triggers that change their own table.
CREATE TABLE nodes (id int PRIMARY KEY, depth int);
CREATE INDEX ON nodes (depth);
CREATE FUNCTION add_child() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO nodes VALUES (NEW.id + 1, pg_trigger_depth()); RETURN NULL; END $$;
CREATE TRIGGER add_child AFTER INSERT ON nodes FOR EACH ROW WHEN (pg_trigger_depth() < 3) EXECUTE FUNCTION add_child();
INSERT INTO nodes VALUES (1, 0);
SELECT * FROM nodes;
CREATE OR REPLACE TRIGGER add_child AFTER INSERT ON nodes FOR EACH ROW EXECUTE FUNCTION add_child();
INSERT INTO nodes VALUES (100, 0);
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE nodes SET depth = 9 WHERE id = OLD.id + TG_ARGV[0]::int; RETURN OLD; END $$;
CREATE TRIGGER touch BEFORE DELETE ON nodes FOR EACH ROW EXECUTE FUNCTION touch(0);
DELETE FROM nodes WHERE id = 1;
CREATE OR REPLACE TRIGGER touch BEFORE DELETE ON nodes FOR EACH ROW EXECUTE FUNCTION touch(1);
DELETE FROM nodes;
DELETE FROM nodes WHERE id = 1;
SELECT * FROM nodes;
CREATE FUNCTION wrong_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN ROW(1); END';
CREATE TRIGGER wrong_row BEFORE UPDATE ON nodes FOR EACH ROW EXECUTE FUNCTION wrong_row();
UPDATE nodes SET depth = 1;
CREATE TABLE steps (id int PRIMARY KEY, total int);
INSERT INTO steps VALUES (1, 0), (2, 0);
CREATE TABLE step_log (id int);
CREATE FUNCTION log_step() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO step_log VALUES (OLD.id); RETURN NEW; END';
CREATE TRIGGER log_step BEFORE UPDATE ON steps FOR EACH ROW EXECUTE FUNCTION log_step();
UPDATE steps SET total = total + 1 FROM (VALUES (1), (2), (1), (2)) AS repeated (id) WHERE repeated.id = steps.id;
CREATE FUNCTION touch_other() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE steps SET total = 9 WHERE id <> OLD.id; RETURN OLD; END';
CREATE TRIGGER touch_other BEFORE DELETE OR UPDATE OF id ON steps FOR EACH ROW EXECUTE FUNCTION touch_other();
UPDATE steps SET id = steps.id FROM (VALUES (1), (2)) AS chosen (id) WHERE chosen.id = steps.id;
DELETE FROM steps USING (VALUES (1), (2)) AS chosen (id) WHERE chosen.id = steps.id;
WITH chosen AS MATERIALIZED (SELECT generate_series(1, 2) AS id) DELETE FROM steps WHERE id IN (TABLE chosen);
DO 'BEGIN DELETE FROM steps USING (VALUES (1), (2)) AS chosen (id) WHERE chosen.id = steps.id; END';
SELECT * FROM steps;

-- A BEFORE trigger's write of its own row counts even if it changes no value.
CREATE TABLE touched (id int PRIMARY KEY, note text);
INSERT INTO touched VALUES (1, 'a'), (2, 'b');
CREATE FUNCTION touch_first() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  UPDATE touched SET note = note WHERE id = 1;
  RETURN coalesce(NEW, OLD);
END $$;
CREATE TRIGGER touch_first BEFORE UPDATE OR DELETE ON touched FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION touch_first();
UPDATE touched SET note = 'c' WHERE id = 1;
DELETE FROM touched WHERE id = 1;
UPDATE touched SET note = 'c' WHERE id = 2;

-- An SQL function's final statement must still match its result type after DDL, even if it gives no row.
CREATE FUNCTION find_touched() RETURNS touched LANGUAGE sql BEGIN ATOMIC SELECT * FROM touched WHERE false; END;
CREATE FUNCTION list_touched() RETURNS SETOF touched LANGUAGE sql AS 'SELECT id, note FROM touched WHERE false';
CREATE FUNCTION query_touched() RETURNS SETOF touched LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT 1, note FROM touched WHERE false; END';
ALTER TABLE touched ADD extra int;
SELECT * FROM find_touched();
SELECT * FROM list_touched();
SELECT * FROM query_touched();
