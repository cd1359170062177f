CREATE TYPE ticket_state AS ENUM ('free', 'held', 'sold');
CREATE TABLE tickets (
    id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, tenant name NOT NULL, state ticket_state NOT NULL,
    price numeric CHECK (price > 0), tax numeric GENERATED ALWAYS AS (price * 0.2) STORED, details jsonb, note text);
CREATE TABLE audit (ticket_id int REFERENCES tickets ON DELETE CASCADE, state ticket_state);
CREATE FUNCTION fold_name(value name) RETURNS text IMMUTABLE RETURN lower(value) || '!';
CREATE UNIQUE INDEX tickets_by_tenant ON tickets (fold_name(tenant), id);
CREATE FUNCTION record_state() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN INSERT INTO audit VALUES (NEW.id, NEW.state); RETURN NEW; END $$;
CREATE TRIGGER audit_state AFTER UPDATE OF state ON tickets FOR EACH ROW EXECUTE FUNCTION record_state();
CREATE VIEW totals AS SELECT fold_name(tenant), state, count(*), sum(tax) FROM tickets GROUP BY 1, 2;
INSERT INTO tickets (tenant, state, price, details, note)
    SELECT 'Ténant' || n % 3, 'free', n % 50 + 1, jsonb_build_object('row', n / 20), repeat('seat', 100)
    FROM generate_series(1, :row_count) n;
UPDATE tickets SET note = repeat('long', 5000) WHERE id = 5;
UPDATE tickets SET state = 'held' WHERE id % 10 = 0;
