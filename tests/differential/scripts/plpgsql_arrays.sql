-- Element assignments and appends, interleaved with every kind of read of the variable.
CREATE FUNCTION mix_array_operations(seed bigint) RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE a text[]; b text[]; k int; v text; BEGIN
  FOR step IN 1..400 LOOP seed := (seed * 48271) % 2147483647; k := seed / 16 % 24 - 3; v := CASE WHEN seed % 7 > 0 THEN repeat(step::text, (seed % 5)::int) END; CASE seed % 16
    WHEN 0 THEN a := array_append(a, v); WHEN 1 THEN a := a || a[k]; WHEN 2 THEN a[k] := a[k + 1]; WHEN 3
    THEN b := a; WHEN 4 THEN b := a || v; WHEN 5 THEN a[k] := md5(a::text); WHEN 6 THEN a := a || md5(a::text); WHEN 7
    THEN RETURN NEXT (SELECT string_agg(e, ',') FROM unnest(a) e); WHEN 8 THEN a := CASE WHEN k > 5 THEN b WHEN k > 1 THEN '{}' END; WHEN 9
    THEN a[coalesce(array_position(a, a[k]), k)] := a[k - 1]; WHEN 10 THEN RETURN NEXT a[k:k + 2]; WHEN 11
    THEN a := v || a; ELSE a[k] := v; END CASE; RETURN NEXT concat_ws(' ', step, a[k], cardinality(a), array_lower(a, 1), array_upper(a, 1)); END
  LOOP; RETURN NEXT a; RETURN NEXT b; END $$;
SELECT seed, mix_array_operations(seed) FROM generate_series(1, 5) seed;
CREATE FUNCTION set_cells(INOUT a int[], i int, j int) LANGUAGE plpgsql AS $$ BEGIN a[1][1] := 7; a[i][j] := a[1][1] + 1; END $$;
SELECT set_cells('{{1,2},{3,4}}', 2, 1);
SELECT set_cells('{{1,2},{3,4}}', 3, 1);
SELECT set_cells('{{1,2},{3,4}}', NULL, 1);
SELECT set_cells('{1,2}', 1, 1);
CREATE FUNCTION append_rounded(initial numeric[], n numeric) RETURNS text LANGUAGE plpgsql AS $$ DECLARE a numeric(4,1)[] := initial; BEGIN
  a := a || 1.26; BEGIN a := a || n; a[7] := n; EXCEPTION WHEN numeric_value_out_of_range THEN a[5] := 0; END; RETURN a; END $$;
SELECT append_rounded('{1}', 2.55), append_rounded('[0:0]={1}', 12345), append_rounded(NULL, NULL);
SELECT append_rounded('{{1}}', 1);
CREATE FUNCTION reenter_block() RETURNS SETOF int[] LANGUAGE plpgsql AS $$ BEGIN FOR i IN 2..4 LOOP DECLARE a int[]; e int; BEGIN
  RETURN NEXT a; a[1] := 1; a[i] := i; FOREACH e IN ARRAY a LOOP a[2] := 9; a := a || e; END LOOP; RETURN NEXT a; a[1] := 0; END; END LOOP; END $$;
SELECT reenter_block();
CREATE FUNCTION fill_arrays(n int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE a bigint[] := '{1}'; b text[]; BEGIN
  FOR i IN 2..n LOOP a[i] := a[i - 1] + cardinality(a); b := b || a[i]::text; END LOOP; RETURN md5(a::text || b::text); END $$;
SELECT fill_arrays(20000);
