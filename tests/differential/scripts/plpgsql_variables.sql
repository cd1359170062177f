-- What the variables of a routine know: types, nested fields, collations and row counts.
CREATE FUNCTION add_values(a anyelement, b anyelement) RETURNS anyelement LANGUAGE plpgsql AS $$
DECLARE result ALIAS FOR $0; BEGIN result := a + b; RETURN result; END $$;
SELECT add_values(1, 2), add_values(1.5, 2.5);
CREATE FUNCTION wrap_value(a anyelement) RETURNS anyarray LANGUAGE plpgsql AS $$ BEGIN $0 := ARRAY[a]; RETURN $0; END $$;
SELECT wrap_value(1);

CREATE TABLE ticket (id int, price int);
INSERT INTO ticket VALUES (1, 25);
CREATE FUNCTION find_ticket(OUT item ticket, OUT quantity int) LANGUAGE sql AS 'SELECT ROW(1, 25), 2';
CREATE FUNCTION sum_prices() RETURNS int LANGUAGE plpgsql AS $$
DECLARE item record; copy record; total int := 0;
BEGIN
  FOR item IN SELECT ticket, 2 AS quantity FROM ticket LOOP total := total + (item.ticket).price * item.quantity; END LOOP;
  copy := item;
  copy.ticket := ROW(2, 100);
  total := total + (copy.ticket).price;
  copy := find_ticket();
  RETURN total + (copy.item).price;
END $$;
SELECT sum_prices(), ((find_ticket()).item).price, (item).price FROM find_ticket();
DO $$ DECLARE r record; BEGIN r := ROW(1); FOR i IN 1..100 LOOP r := ROW(r); END LOOP; END $$;

CREATE FUNCTION stage_rows() RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE first_count bigint; second_count bigint;
BEGIN
  CREATE TEMP TABLE staged ON COMMIT DROP AS SELECT generate_series(1, 3);
  GET DIAGNOSTICS first_count = ROW_COUNT;
  EXECUTE 'CREATE TEMP TABLE copied ON COMMIT DROP AS TABLE staged';
  GET DIAGNOSTICS second_count = ROW_COUNT;
  RETURN first_count * 10 + second_count;
END $$;
SELECT stage_rows();

CREATE FUNCTION list_numbers() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT 1.6; END';
SELECT list_numbers();
CREATE FUNCTION list_counts() RETURNS TABLE (id int, total int) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT 1, 2::bigint WHERE false; END';
SELECT * FROM list_counts();
CREATE FUNCTION list_rounded() RETURNS SETOF int LANGUAGE sql AS 'SELECT 1.6';
SELECT list_rounded();

SET plpgsql.extra_errors = 'too_many_rows';
DO $$DECLARE n int; BEGIN SELECT g INTO n FROM generate_series(1, 3) g; END$$;
DO $$DECLARE n int; BEGIN SELECT 1, 2 INTO n; DECLARE n int; BEGIN END; END$$;
SET plpgsql.extra_errors = 'all';
DO $$DECLARE n int; BEGIN SELECT 1, 2 INTO n; END$$;
DO $$DECLARE t ticket; BEGIN SELECT 1 INTO t; END$$;
DO $$DECLARE n int; BEGIN DECLARE n int; BEGIN END; END$$;
CREATE FUNCTION shadow_parameter(n int) RETURNS int LANGUAGE plpgsql AS 'DECLARE n int; BEGIN RETURN n; END';
DO $$DECLARE n int; BEGIN FOR n IN 1..2 LOOP END LOOP; CASE 1 WHEN 1 THEN SELECT 1 INTO n; END CASE; END$$;
RESET plpgsql.extra_errors;
SET plpgsql.variable_conflict = use_variable;
CREATE FUNCTION get_price(price int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT price FROM ticket); END';
SELECT get_price(7);
SET plpgsql.variable_conflict = use_column;
DO $$DECLARE price int := 7; BEGIN ASSERT (SELECT price FROM ticket) = 25; END$$;
RESET plpgsql.variable_conflict;

SET TIME ZONE 'UTC';
PREPARE is_on_sale(timestamptz) AS SELECT $1 >= '2027-03-01 10:00';
SET TIME ZONE 'Asia/Tokyo';
EXECUTE is_on_sale('2027-03-01 05:00+00');
CREATE TABLE unrelated (id int);
EXECUTE is_on_sale('2027-03-01 05:00+00');

-- A field that is an anonymous record takes the shape of the row that is assigned.
CREATE FUNCTION replace_nested_rows() RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE r record;
BEGIN
  SELECT 7 AS id, ROW(1, 2) AS x INTO r;
  r.x := ROW(1.6, 2.4);
  RETURN NEXT r::text;
  r.x := ROW('a'::text, 'b'::text, 'c'::text);
  r.id := 8;
  RETURN NEXT r::text;
  r.x := NULL;
  RETURN NEXT r::text;
END $$;
SELECT replace_nested_rows();
