-- Runs after format_1.sql.
CREATE FUNCTION mark_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.f := NEW.f || '?'; RETURN NEW; END $$;
CREATE TRIGGER mark_update BEFORE UPDATE ON all_types FOR EACH ROW EXECUTE FUNCTION mark_update();

-- Each filler forces a checkpoint, so the small updates between them become deltas in both runs.
CREATE TABLE filler (value text);
UPDATE sales.orders SET total = total + 1 WHERE id % 7 = 0;
INSERT INTO filler VALUES (repeat('x', 3500000));
UPDATE sales.orders SET total = total + 1 WHERE id % 7 = 1;
INSERT INTO filler VALUES (repeat('x', 3500000));
UPDATE sales.orders SET total = total + 1 WHERE id % 7 = 2;
INSERT INTO filler VALUES (repeat('x', 3500000));
-- Freed pages are stored without a slot.
DROP TABLE filler;
UPDATE sales.orders SET total = total + 1 WHERE id % 7 = 5;
INSERT INTO documents VALUES (repeat('y', 3500000));
