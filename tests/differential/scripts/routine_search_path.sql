-- A routine resolves its names with the search path that is in effect while its body runs.
CREATE SCHEMA path_billing;
CREATE SCHEMA path_tenant;
CREATE SEQUENCE invoice_number;
CREATE SEQUENCE path_billing.invoice_number START 1000;
CREATE SEQUENCE path_tenant.invoice_number START 2000;
CREATE TABLE path_billing.product (id int, price numeric);
INSERT INTO path_billing.product VALUES (1, 250);
CREATE TYPE path_billing.state AS ENUM ('open', 'paid');
CREATE TYPE state AS ENUM ('paid', 'open');

CREATE FUNCTION issue_invoice() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path = path_billing, pg_temp AS $$
BEGIN RETURN nextval('invoice_number'); END $$;
SELECT issue_invoice(), issue_invoice(), nextval('invoice_number');
CREATE FUNCTION get_price() RETURNS text LANGUAGE plpgsql SET search_path = path_billing, pg_temp AS $$
DECLARE amount product.price%TYPE; item product%ROWTYPE; status state := 'open';
BEGIN SELECT price INTO amount FROM product; SELECT * INTO item FROM product; RETURN concat_ws(' ', amount, item.price, status < 'paid'); END $$;
SELECT get_price();
CREATE TEMP TABLE product (price numeric(1, -3), id int);
SELECT get_price();
DROP TABLE pg_temp.product;

CREATE TABLE invoice (number bigint);
CREATE FUNCTION set_number() RETURNS trigger LANGUAGE plpgsql SET search_path = path_billing AS $$
DECLARE status state := 'open'; BEGIN IF status < 'paid' THEN NEW.number := nextval('invoice_number'); END IF; RETURN NEW; END $$;
CREATE TRIGGER set_number BEFORE INSERT ON invoice FOR EACH ROW EXECUTE FUNCTION set_number();
INSERT INTO invoice VALUES (0) RETURNING number;
CREATE FUNCTION list_numbers() RETURNS SETOF bigint LANGUAGE plpgsql SET search_path = path_tenant AS $$
BEGIN RETURN NEXT nextval('invoice_number'); END $$;
SELECT * FROM list_numbers();
CREATE PROCEDURE take_number(INOUT number bigint) LANGUAGE plpgsql SET search_path = path_tenant AS $$
BEGIN number := nextval('invoice_number'); END $$;
CALL take_number(NULL);

CREATE FUNCTION take_tenant_number(tenant text) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN PERFORM set_config('search_path', tenant, true); RETURN nextval('invoice_number'); END $$;
SELECT take_tenant_number('path_tenant');
SELECT take_tenant_number('path_billing');

-- A default does not see the functions of the writer's search path.
CREATE TABLE rate (id int, value numeric DEFAULT round(1.25::numeric(5, 2), 1::smallint), name text, CHECK (length(name::varchar) < 5));
CREATE UNIQUE INDEX ON rate (lower(name::varchar));
CREATE FUNCTION round(numeric, smallint) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT trunc($1, $2)';
CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT 'captured'$$;
INSERT INTO rate (id, name) VALUES (1, 'A') RETURNING value;
UPDATE rate SET value = DEFAULT RETURNING value;
INSERT INTO rate (id, name) VALUES (2, 'a') ON CONFLICT (pg_catalog.lower(name::varchar)) DO NOTHING;
DROP SCHEMA path_billing, path_tenant CASCADE;
