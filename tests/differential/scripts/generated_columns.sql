-- A rewrite keeps the stored values of a generated column whose function has changed.
CREATE FUNCTION get_fee(price int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT price / 10';
CREATE TABLE sale (id int, price int, fee int GENERATED ALWAYS AS (get_fee(price)) STORED CHECK (fee < 15));
INSERT INTO sale VALUES (1, 100);
CREATE OR REPLACE FUNCTION get_fee(price int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT price / 5';
ALTER TABLE sale ALTER id TYPE text;
ALTER TABLE sale ADD number serial;
ALTER TABLE sale ADD new_fee int GENERATED ALWAYS AS (get_fee(price)) STORED;
ALTER TABLE sale ALTER fee TYPE numeric(5, 1);
TABLE sale;
-- The condition of a BEFORE trigger cannot read one from NEW.
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER a BEFORE UPDATE ON sale FOR EACH ROW WHEN (NEW.fee > 1) EXECUTE FUNCTION keep_row();
CREATE TRIGGER b BEFORE UPDATE ON sale FOR EACH ROW WHEN (NEW IS NOT NULL) EXECUTE FUNCTION keep_row();
CREATE TRIGGER c BEFORE UPDATE ON sale FOR EACH ROW WHEN (OLD.fee > NEW.price) EXECUTE FUNCTION keep_row();
CREATE TRIGGER d AFTER UPDATE ON sale FOR EACH ROW WHEN (NEW.fee > 1) EXECUTE FUNCTION keep_row();
-- LIKE copies the options of an identity column, and not its position.
CREATE TABLE ticket (id smallint GENERATED ALWAYS AS IDENTITY (START 1000 INCREMENT -10 MINVALUE 985 MAXVALUE 1005 CYCLE CACHE 1), note text);
INSERT INTO ticket DEFAULT VALUES;
CREATE TABLE ticket_copy (LIKE ticket INCLUDING ALL);
INSERT INTO ticket_copy (note) VALUES ('a'), ('b'), ('c') RETURNING id;
SELECT start_value, min_value, max_value, increment_by, cycle FROM pg_sequences WHERE sequencename = 'ticket_copy_id_seq' AND schemaname = current_schema;
