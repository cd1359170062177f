-- The order of row triggers, statement triggers and referential actions, with what each trigger sees.
CREATE TABLE log (n serial, line text);
CREATE FUNCTION take_log() RETURNS text LANGUAGE sql
  AS $$WITH taken AS (DELETE FROM log RETURNING *) SELECT string_agg(line, ' / ' ORDER BY n) FROM taken$$;
CREATE TABLE p (id int PRIMARY KEY, v int);
CREATE TABLE c (id int PRIMARY KEY, p int REFERENCES p ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE g (id int PRIMARY KEY, c int REFERENCES c ON DELETE SET NULL);
CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql
  AS $$BEGIN INSERT INTO log (line) VALUES (concat_ws(' ', TG_TABLE_NAME, TG_WHEN, TG_LEVEL, TG_OP, OLD, NEW,
    (SELECT count(*) FROM c), (SELECT count(c) FROM g))); RETURN coalesce(NEW, OLD); END $$;
INSERT INTO p SELECT generate_series(1, 6);
INSERT INTO c SELECT i, (i+1)/2 FROM generate_series(1, 12) i;
INSERT INTO g SELECT i, i FROM generate_series(1, 12) i;
CREATE TRIGGER a AFTER INSERT OR UPDATE OR DELETE ON p FOR EACH ROW EXECUTE FUNCTION record_event();
CREATE TRIGGER a AFTER INSERT OR UPDATE OR DELETE ON c FOR EACH ROW EXECUTE FUNCTION record_event();
CREATE TRIGGER a AFTER INSERT OR UPDATE OR DELETE ON g FOR EACH ROW EXECUTE FUNCTION record_event();
DELETE FROM p WHERE id < 3;
SELECT take_log();
CREATE TRIGGER s AFTER INSERT OR UPDATE OR DELETE ON p EXECUTE FUNCTION record_event();
CREATE TRIGGER s AFTER INSERT OR UPDATE OR DELETE ON c EXECUTE FUNCTION record_event();
CREATE TRIGGER b BEFORE INSERT OR UPDATE OR DELETE ON c EXECUTE FUNCTION record_event();
DELETE FROM p WHERE id IN (3, 4);
SELECT take_log();
UPDATE p SET id = id + 10;
SELECT take_log();
WITH x AS (INSERT INTO p VALUES (20) RETURNING id) INSERT INTO c SELECT id, id FROM x;
SELECT take_log();
WITH x AS (INSERT INTO p VALUES (21)), y AS (UPDATE p SET v = 1 WHERE id = 20) INSERT INTO p VALUES (22);
SELECT take_log();
INSERT INTO p VALUES (22), (23) ON CONFLICT (id) DO UPDATE SET v = 5;
SELECT take_log();
CREATE TABLE tree (id int PRIMARY KEY, parent_id int REFERENCES tree ON DELETE CASCADE);
INSERT INTO tree VALUES (1, NULL), (2, 1), (3, 2);
CREATE TRIGGER a AFTER DELETE ON tree FOR EACH ROW EXECUTE FUNCTION record_event();
CREATE TRIGGER s AFTER DELETE OR TRUNCATE ON tree EXECUTE FUNCTION record_event();
CREATE TRIGGER s AFTER TRUNCATE ON g EXECUTE FUNCTION record_event();
DELETE FROM tree WHERE id = 1;
SELECT take_log();
TRUNCATE tree, g;
SELECT take_log();

-- pg_trigger_depth counts a referential action, in a trigger's condition and in a BEFORE trigger's body.
CREATE TABLE folder (id int PRIMARY KEY);
CREATE TABLE page (id int PRIMARY KEY REFERENCES folder ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE line (id int REFERENCES page ON DELETE SET NULL ON UPDATE CASCADE);
CREATE TABLE depth_log (entry text);
CREATE FUNCTION log_depth() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO depth_log VALUES (concat_ws(' ', TG_NAME, TG_TABLE_NAME, TG_OP, pg_trigger_depth()));
  RETURN coalesce(NEW, OLD);
END $$;
CREATE TRIGGER before_row BEFORE UPDATE OR DELETE ON page FOR EACH ROW EXECUTE FUNCTION log_depth();
CREATE TRIGGER before_row BEFORE UPDATE ON line FOR EACH ROW EXECUTE FUNCTION log_depth();
CREATE TRIGGER after_row AFTER UPDATE OR DELETE ON page FOR EACH ROW EXECUTE FUNCTION log_depth();
CREATE TRIGGER if_direct AFTER UPDATE OR DELETE ON page FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION log_depth();
CREATE TRIGGER if_direct_statement AFTER DELETE ON page WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION log_depth();
INSERT INTO folder VALUES (1), (2);
INSERT INTO page VALUES (1), (2);
INSERT INTO line VALUES (1), (2);
UPDATE folder SET id = 3 WHERE id = 1;
DELETE FROM folder WHERE id = 3;
DELETE FROM depth_log RETURNING *;
DELETE FROM page;
SELECT *, pg_trigger_depth() FROM depth_log;
