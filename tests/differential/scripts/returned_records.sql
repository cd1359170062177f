-- The fields of a returned record get no cast.
CREATE TABLE pair (a int, b text);
CREATE FUNCTION get_pair(kind int) RETURNS pair LANGUAGE plpgsql AS $$
DECLARE
  any_row record;
  pair_row pair;
BEGIN
  IF kind = 1 THEN RETURN ROW(1.6, 'a'::text); END IF;
  IF kind = 2 THEN RETURN ROW(1, 'a'::text); END IF;
  IF kind = 3 THEN RETURN ROW(1, 'a'::varchar); END IF;
  IF kind = 4 THEN RETURN ROW(NULL::bigint, NULL::text); END IF;
  IF kind = 5 THEN RETURN NULL; END IF;
  IF kind = 6 THEN SELECT 1::bigint, 'a' INTO any_row; RETURN any_row; END IF;
  IF kind = 7 THEN SELECT 1, 'a' INTO any_row; RETURN any_row; END IF;
  IF kind = 8 THEN SELECT 1.6, 2 INTO pair_row; RETURN pair_row; END IF;
  IF kind = 9 THEN SELECT * INTO any_row FROM pair; RETURN any_row; END IF;
  IF kind = 10 THEN pair_row.a := 1.6; RETURN pair_row; END IF;
  RETURN ROW(1.6::int, 2::text);
EXCEPTION WHEN others THEN
  RETURN ROW(0, 'handled'::text);
END $$;
SELECT * FROM get_pair(1);
SELECT * FROM get_pair(2);
SELECT * FROM get_pair(3);
SELECT get_pair(4);
SELECT get_pair(5)::text;
SELECT get_pair(6);
SELECT get_pair(kind)::text FROM generate_series(7, 11) kind;
CREATE FUNCTION list_pairs() RETURNS SETOF pair LANGUAGE plpgsql AS $$
BEGIN
  RETURN NEXT ROW(1, 'a'::text);
  RETURN NEXT NULL;
  RETURN NEXT ROW(1.6, 'a'::text);
EXCEPTION WHEN datatype_mismatch THEN
  RETURN NEXT ROW(0, 'handled'::text);
END $$;
SELECT * FROM list_pairs();
CREATE FUNCTION get_record() RETURNS record LANGUAGE plpgsql AS 'BEGIN RETURN ROW(1.6, 2); END';
SELECT * FROM get_record() AS (a int, b int);
SELECT * FROM get_record() AS (a numeric, b int);
SELECT get_record();
CREATE FUNCTION replace_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NEW.a = 1 THEN RETURN ROW(1.6, 'a'::text); END IF;
  NEW.b := 2.5;
  RETURN NEW;
END $$;
CREATE TRIGGER replace_row BEFORE INSERT ON pair FOR EACH ROW EXECUTE FUNCTION replace_row();
INSERT INTO pair VALUES (1);
INSERT INTO pair VALUES (2) RETURNING *;
