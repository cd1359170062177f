-- PL/pgSQL. The statements that are DO blocks check themselves with ASSERT, or are expected to fail.
CREATE TABLE items (id int PRIMARY KEY, name varchar(5) NOT NULL, price numeric(6,2) CHECK (price > 0));
INSERT INTO items SELECT n, 'i' || n, n FROM generate_series(1, 5) n;
CREATE TABLE log (line text);

-- Variables.
CREATE FUNCTION variables(first int, int) RETURNS text LANGUAGE plpgsql AS $$
<<top>>
DECLARE
  second ALIAS FOR $2;
  amount items.price%TYPE := 1.239;
  copy amount%TYPE DEFAULT amount * 2;
  "Quoted" CONSTANT text NOT NULL = 'q';
  list int[] := '{1,2}';
  stamp timestamp(0) with time zone := '2027-01-01 10:00:00.6+00';
  x int := '7';
BEGIN
  list[4] := first + second; /* a comment; */
  DECLARE x text := x || '!'; first int := 0;
  BEGIN
    top.x := 2.5 + variables.first; -- another
    RETURN concat_ws(' ', amount, copy, "Quoted", list, stamp, x, top.x, first, FOUND);
  END;
END top $$;
SELECT variables(1, 2);
DO $$ DECLARE x varchar(2); BEGIN x := 'abc'; END $$;
DO $$ DECLARE x int; BEGIN x := 'abc'::text; END $$;
DO $$ DECLARE x int NOT NULL := 1; BEGIN x := NULL; END $$;
DO $$ DECLARE x int NOT NULL; BEGIN END $$;
DO $$ DECLARE x CONSTANT int := 1; BEGIN x := 2; END $$;
DO $$ DECLARE x int; x int; BEGIN END $$;
DO $$ DECLARE x missing; BEGIN END $$;
DO $$ BEGIN x := 1; END $$;
DO $$ BEGIN IF true THEN NULL; END; END $$;
DO $$ BEGIN PERFORM 1 +; END $$;
DO $$ BEGIN EXIT; END $$;
DO $$ <<a>> BEGIN CONTINUE a; END $$;
DO $$ <<a>> BEGIN END b $$;
DO $$ BEGIN RETURN 1; END $$;
DO $$ BEGIN IF false THEN PERFORM missing FROM nowhere; END IF; END $$;
DO $$ DECLARE id int := 1; BEGIN PERFORM FROM items WHERE id = 1; END $$;
DO $$ #variable_conflict use_column
DECLARE id int := 1; BEGIN ASSERT (SELECT count(*) FROM items WHERE id = 1) = 1; END $$;
DO $$ #variable_conflict use_variable
DECLARE id int := 1; BEGIN ASSERT (SELECT count(*) FROM items WHERE id = 1) = 5; END $$;
CREATE VIEW item_ids AS SELECT id AS item_id FROM items;
DO $$ DECLARE id int := 2; n int := count(*) FROM item_ids WHERE item_id > id; BEGIN ASSERT n = 3; END $$;
DO $$ DECLARE n int; BEGIN n := id FROM items; END $$;
DO $$ BEGIN ASSERT 1 = 2, 'no'; END $$;

-- Control flow.
CREATE FUNCTION flow(n int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE result text := ''; element int; part int[];
BEGIN
  IF (CASE WHEN n > 2 THEN true END) THEN result := 'big'; ELSIF n = 2 THEN result := 'two'; ELSE result := 'small'; END IF;
  CASE n WHEN 1, 2 THEN result := result || 'a'; WHEN 3 THEN NULL; ELSE result := result || 'b'; END CASE;
  CASE (SELECT max(id) FROM items) WHEN n THEN result := result || 'max'; ELSE END CASE;
  FOR i IN 1..n LOOP result := result || i; END LOOP;
  result := result || FOUND;
  FOR i IN REVERSE 10..n + 1 BY 3 LOOP result := result || ',' || i; END LOOP;
  <<rows>> FOR i IN 1 .. 3 LOOP
    FOR j IN 1..3 LOOP
      CONTINUE rows WHEN j > i;
      EXIT rows WHEN i * j = 6;
      result := result || ' ' || i || j;
    END LOOP;
  END LOOP rows;
  WHILE n < 4 LOOP n := n + 1; CONTINUE WHEN n = 3; result := result || 'w'; END LOOP;
  <<block>> BEGIN LOOP EXIT block; END LOOP; result := 'unreachable'; END;
  FOREACH element IN ARRAY ARRAY[[1, 2], [NULL, 4]] LOOP result := concat(result, element); END LOOP;
  FOREACH part SLICE 1 IN ARRAY ARRAY[[1, 2], [3, 4]] LOOP result := result || part::text; END LOOP;
  RETURN result;
END $$;
SELECT flow(n) FROM generate_series(0, 5) n;
SELECT flow(NULL);
DO $$ BEGIN CASE WHEN false THEN NULL; END CASE; END $$;
DO $$ BEGIN FOR i IN 1..2 BY 0 LOOP END LOOP; END $$;
DO $$ DECLARE n int := 0; BEGIN FOR i IN 2147483646..2147483647 LOOP n := n + 1; END LOOP; ASSERT n = 2; END $$;
CREATE FUNCTION fibonacci(n int) RETURNS bigint LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN IF n < 2 THEN RETURN n; END IF; RETURN fibonacci(n - 1) + fibonacci(n - 2); END $$;
SELECT fibonacci(15);
CREATE FUNCTION no_return() RETURNS int LANGUAGE plpgsql AS 'BEGIN END';
SELECT no_return();
CREATE FUNCTION nothing() RETURNS void LANGUAGE plpgsql AS 'BEGIN RETURN; END';
SELECT nothing(), nothing() IS NULL;

-- Queries and records.
CREATE FUNCTION queries() RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE item items%ROWTYPE; other items; any_row record; a int := 1; b text; changed bigint;
BEGIN
  RETURN NEXT item IS NULL;
  SELECT * INTO item FROM items WHERE id = 2;
  item.price := 3.456;
  other := item;
  other.id := 20;
  RETURN NEXT item::text || other::text || FOUND || (item IS DISTINCT FROM other) || row_to_json(other);
  INSERT INTO items VALUES (other.*) RETURNING id, name INTO a, b;
  other.id := 21;
  INSERT INTO items SELECT (other).*;
  RETURN NEXT a || b;
  SELECT INTO a, b id FROM items WHERE id = 99;
  RETURN NEXT concat(a, b, FOUND);
  SELECT 1 AS x, 'y' AS y INTO any_row;
  any_row.x := '5';
  RETURN NEXT any_row.x + 1 || any_row.y;
  FOR i IN 1..2 LOOP
    IF i = 1 THEN SELECT 1.5 AS x INTO any_row; ELSE SELECT 'z' AS y, date '2027-01-01' AS x INTO any_row; END IF;
    RETURN NEXT to_jsonb(any_row);
  END LOOP;
  any_row := ROW(1, 'a');
  RETURN NEXT any_row.f1;
  DELETE FROM items WHERE id >= 20;
  GET DIAGNOSTICS changed = ROW_COUNT;
  RETURN NEXT changed || ' ' || FOUND;
  PERFORM FROM items WHERE false;
  RETURN NEXT FOUND;
  FOR a, b IN SELECT id, name FROM items ORDER BY id LOOP
    INSERT INTO items VALUES (a + 100, b);
    RETURN NEXT a || b;
    EXIT WHEN a = 3;
  END LOOP;
  FOR item IN DELETE FROM items WHERE id > 100 RETURNING * LOOP RETURN NEXT item.id; END LOOP;
  FOR a IN SELECT 1 WHERE false LOOP END LOOP;
  RETURN NEXT concat(a, FOUND);
END $$;
SELECT * FROM queries() WITH ORDINALITY;
DO $$ DECLARE a int; BEGIN SELECT id INTO STRICT a FROM items; END $$;
DO $$ DECLARE a int; BEGIN SELECT id INTO STRICT a FROM items WHERE false; END $$;
DO $$ DECLARE a int; BEGIN UPDATE items SET price = 1 RETURNING id INTO a; END $$;
DO $$ DECLARE a int; BEGIN UPDATE items SET price = 1 INTO a; END $$;
DO $$ DECLARE a text := 'a'; b text := 'b'; BEGIN SELECT b, a INTO a, b; ASSERT a || b = 'ba'; END $$;
DO $$ BEGIN SELECT 1; END $$;
DO $$ DECLARE r record; BEGIN PERFORM r.x; END $$;
DO $$ DECLARE r items; BEGIN PERFORM r.x; END $$;
DO $$ DECLARE r record; BEGIN SELECT 1 AS a INTO r; r.x := 1; END $$;

-- Results.
CREATE FUNCTION list_items(top int) RETURNS TABLE (item_id int, label text) LANGUAGE plpgsql AS $$
BEGIN
  RETURN QUERY SELECT id, name::text FROM items WHERE id <= top;
  IF NOT FOUND THEN RETURN; END IF;
  item_id := 0; RETURN NEXT;
  RETURN QUERY EXECUTE 'SELECT $1, $2' USING -1, 'dynamic';
END $$;
SELECT * FROM list_items(2);
SELECT list_items(0);
CREATE FUNCTION doubled() RETURNS SETOF items LANGUAGE plpgsql AS $$
DECLARE item items; BEGIN FOR item IN TABLE items LOOP item.price := item.price * 2; RETURN NEXT item; END LOOP; END $$;
SELECT * FROM doubled();
CREATE FUNCTION split(INOUT n int, OUT half numeric) LANGUAGE plpgsql AS 'BEGIN half := n / 2.0; n := -n; END';
SELECT *, split(1), (split(2)).half FROM split(3);
CREATE FUNCTION mismatch() RETURNS SETOF items LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT 1, 2; END';
SELECT * FROM mismatch();
CREATE FUNCTION larger(a anyelement, b anyelement) RETURNS anyelement LANGUAGE plpgsql AS $$
DECLARE result a%TYPE := a; BEGIN IF b > a THEN result := b; END IF; RETURN result; END $$;
SELECT larger(1, 2), larger('b'::text, 'a'), larger(1.5, 1.25);

-- Exceptions.
CREATE FUNCTION try_insert(new_id int, new_price numeric) RETURNS text LANGUAGE plpgsql AS $$
DECLARE step int := 0; violated text; relation text;
BEGIN
  INSERT INTO log VALUES ('kept ' || new_id);
  BEGIN
    INSERT INTO log VALUES ('tried ' || new_id);
    PERFORM set_config('app.step', 'inner', true);
    step := 1;
    INSERT INTO items VALUES (new_id, 'new', 10 / new_price);
    RETURN 'inserted';
  EXCEPTION
    WHEN unique_violation OR SQLSTATE '22012' THEN RETURN concat_ws(' ', SQLSTATE, step, nullif(current_setting('app.step', true), ''));
    WHEN integrity_constraint_violation THEN
      GET STACKED DIAGNOSTICS violated = CONSTRAINT_NAME, relation := TABLE_NAME;
      RETURN violated || relation;
  END;
END $$;
SELECT try_insert(1, 1), try_insert(7, 0), try_insert(8, -1), try_insert(6, 1);
SELECT try_insert(9, 0.00001);
DELETE FROM log RETURNING *;
CREATE FUNCTION describe_error(command text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE detail text; hint text;
BEGIN
  BEGIN EXECUTE format('DO %L', 'BEGIN ' || command || '; END'); EXCEPTION WHEN OTHERS THEN RAISE; END;
  RETURN 'no error';
EXCEPTION WHEN OTHERS THEN
  GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL, hint = PG_EXCEPTION_HINT;
  RETURN concat_ws('|', SQLSTATE, SQLERRM, detail, hint);
END $$;
SELECT describe_error($$RAISE 'a % b %% % %', 1.50, NULL, ARRAY[true]$$), describe_error('RAISE division_by_zero'),
  describe_error($$RAISE EXCEPTION SQLSTATE 'TK001' USING DETAIL = 'd' || 1, HINT := 'h'$$),
  describe_error($$RAISE USING ERRCODE = 'unique_violation', MESSAGE = E'm\n'$$), describe_error($$RAISE WARNING 'w'$$),
  describe_error($$RAISE E'it''s' USING ERRCODE = '22000'$$);
SELECT describe_error('ASSERT false');
DO $$ BEGIN ASSERT false; EXCEPTION WHEN assert_failure THEN NULL; END $$;
DO $$ BEGIN RAISE '% %', 1; END $$;
DO $$ BEGIN RAISE; END $$;
DO $$ BEGIN RAISE 'a' USING MESSAGE = 'b'; END $$;
DO $$ BEGIN RAISE 'a' USING HINT = NULL; END $$;
DO $$ BEGIN EXCEPTION WHEN no_such_condition THEN NULL; END $$;
DO $$ DECLARE x int := 1 / 0; BEGIN EXCEPTION WHEN OTHERS THEN NULL; END $$;
SET statement_timeout = '50ms';
DO $$ BEGIN LOOP BEGIN LOOP END LOOP; EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP; END $$;
SET statement_timeout = '60s';

-- Dynamic SQL and schema changes.
DO $$ BEGIN CREATE TYPE mood AS ENUM ('ok'); EXCEPTION WHEN duplicate_object THEN NULL; END $$;
DO $$ BEGIN CREATE TYPE mood AS ENUM ('ok'); EXCEPTION WHEN duplicate_object THEN NULL; END $$;
DO $$
DECLARE total int; r record; top int := 2; setting text;
BEGIN
  FOR i IN 1..2 LOOP
    CREATE TABLE scratch AS SELECT id FROM items WHERE id <= top + i;
    EXECUTE format('ALTER TABLE %I ADD v serial; CREATE INDEX ON scratch (v)', 'scratch');
    ASSERT nextval('scratch_v_seq') = top + i + 1;
    EXECUTE 'SELECT sum(v) FROM scratch WHERE id > $1' INTO total USING i;
    INSERT INTO log VALUES (total);
    DROP TABLE scratch;
  END LOOP;
  BEGIN CREATE TABLE scratch (); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END;
  ASSERT to_regclass('scratch') IS NULL;
  FOR r IN EXECUTE 'SELECT * FROM items WHERE id < $1' USING 3 LOOP
    EXECUTE 'INSERT INTO log VALUES ($1)' USING r.name;
  END LOOP;
  SET LOCAL lock_timeout = '1s';
  SHOW lock_timeout INTO setting;
  INSERT INTO log VALUES (setting);
  EXECUTE '';
END $$;
DELETE FROM log RETURNING *;
DO $$ BEGIN EXECUTE NULL; END $$;
DO $$ BEGIN EXECUTE 'COMMIT'; END $$;
DO $$ BEGIN SAVEPOINT s; END $$;
DO $$ BEGIN CREATE INDEX CONCURRENTLY ON items (name); END $$;
CREATE FUNCTION add_index() RETURNS int LANGUAGE plpgsql AS 'BEGIN CREATE INDEX ON items (name); RETURN 50; END';
INSERT INTO items VALUES (add_index(), 'x');

-- Cursors.
CREATE FUNCTION cursors() RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE
  bound SCROLL CURSOR (low int, high int) FOR SELECT id, name FROM items WHERE id BETWEEN low AND high ORDER BY id;
  unbound refcursor; a int; b text; moved int;
BEGIN
  FOR r IN bound(high := 2, low := 1) LOOP RETURN NEXT r.name; END LOOP;
  OPEN bound(2, 5);
  FETCH bound INTO a, b; RETURN NEXT a || b;
  FETCH LAST FROM bound INTO a; RETURN NEXT a;
  FETCH PRIOR FROM bound INTO a; RETURN NEXT a;
  FETCH RELATIVE -2 FROM bound INTO a; RETURN NEXT a;
  MOVE FORWARD ALL IN bound; GET DIAGNOSTICS moved = ROW_COUNT; RETURN NEXT moved;
  FETCH NEXT FROM bound INTO a; RETURN NEXT concat(a, FOUND);
  CLOSE bound;
  OPEN unbound FOR EXECUTE 'SELECT generate_series(1, $1)' USING 2;
  LOOP FETCH unbound INTO a; EXIT WHEN NOT FOUND; RETURN NEXT a; END LOOP;
END $$;
SELECT * FROM cursors() WITH ORDINALITY;
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN OPEN c; OPEN c; END $$;
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN CLOSE c; END $$;

-- Procedures and transaction control.
CREATE PROCEDURE swap(INOUT a int, INOUT b int, OUT total int) LANGUAGE plpgsql AS $$
BEGIN SELECT b, a, a + b INTO a, b, total; END $$;
CALL swap(1, 2, NULL);
DO $$ DECLARE x int := 1; y int := 2; z int; BEGIN CALL swap(x, total => z, b => y); ASSERT (x, y, z) = (2, 1, 3); END $$;
DO $$ BEGIN CALL swap(1, 2, 3); END $$;
CREATE PROCEDURE batches(fails boolean) LANGUAGE plpgsql AS $$
DECLARE r record;
BEGIN
  FOR r IN SELECT id FROM items ORDER BY id LOOP
    INSERT INTO log VALUES (r.id);
    IF r.id % 2 = 0 THEN COMMIT; ELSE ROLLBACK AND CHAIN; END IF;
  END LOOP;
  INSERT INTO log VALUES ('end');
  IF fails THEN RAISE 'failed'; END IF;
END $$;
CALL batches(true);
DO $$ BEGIN CALL batches(false); COMMIT; END $$;
DELETE FROM log RETURNING *;
BEGIN;
CALL batches(false);
ROLLBACK;
DO $$ BEGIN COMMIT; EXCEPTION WHEN division_by_zero THEN END $$;
CREATE FUNCTION commits() RETURNS void LANGUAGE plpgsql AS 'BEGIN CALL batches(false); END';
SELECT commits();
SELECT * FROM log;
SELECT * FROM items;
