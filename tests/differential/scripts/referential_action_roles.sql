-- A referential action, with its BEFORE triggers and defaults, runs as the child's owner. AFTER triggers run as the caller.
CREATE ROLE canceller;
GRANT USAGE ON SCHEMA script_referential_action_roles TO canceller;
CREATE TABLE purchase (id int PRIMARY KEY);
CREATE TABLE ticket (purchase_id int REFERENCES purchase ON DELETE CASCADE ON UPDATE CASCADE);
CREATE SEQUENCE fallback;
CREATE TABLE voucher (purchase_id int DEFAULT nextval('fallback') REFERENCES purchase ON DELETE SET DEFAULT);
CREATE TABLE history (event text, is_caller bool);
CREATE TABLE open_history (event text, is_caller bool);
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_LEVEL = 'ROW' AND OLD.purchase_id = 4 THEN RAISE 'refused'; END IF;
  EXECUTE format('INSERT INTO %I VALUES ($1, current_user = ''canceller'')', TG_ARGV[0]) USING TG_WHEN || TG_LEVEL || TG_OP;
  RETURN coalesce(NEW, OLD);
END $$;
CREATE TRIGGER a BEFORE DELETE OR UPDATE ON ticket FOR EACH ROW EXECUTE FUNCTION record_change('history');
CREATE TRIGGER b BEFORE DELETE ON ticket EXECUTE FUNCTION record_change('history');
CREATE TRIGGER c AFTER DELETE ON ticket FOR EACH ROW EXECUTE FUNCTION record_change('open_history');
INSERT INTO purchase SELECT generate_series(1, 4);
INSERT INTO ticket SELECT generate_series(2, 4);
INSERT INTO voucher VALUES (2);
GRANT ALL ON purchase, open_history TO canceller;
SET ROLE canceller;
DELETE FROM purchase WHERE id = 2 RETURNING current_user;
UPDATE purchase SET id = 5 WHERE id = 3;
DO $$
BEGIN
  DELETE FROM purchase WHERE id = 4;
EXCEPTION WHEN raise_exception THEN
  ASSERT current_user = 'canceller';
END $$;
DELETE FROM purchase WHERE id = 4;
SELECT current_user;
TABLE history;
RESET ROLE;
TABLE history UNION ALL TABLE open_history;
TABLE voucher;
CREATE FUNCTION change_role() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RESET ROLE; RETURN OLD; END';
CREATE TRIGGER d BEFORE DELETE ON ticket FOR EACH ROW EXECUTE FUNCTION change_role();
SET ROLE canceller;
DELETE FROM purchase WHERE id = 5;
SELECT current_user;
RESET ROLE;
DELETE FROM purchase WHERE id = 5;
DELETE FROM ticket WHERE purchase_id = 5;
DROP TABLE purchase, open_history CASCADE;
REVOKE ALL ON SCHEMA script_referential_action_roles FROM canceller;
DROP ROLE canceller;
