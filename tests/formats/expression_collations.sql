-- For the second release. It dropped the "C" collation of a constant of type name, and of a record's field.
CREATE TABLE account AS SELECT id, id::text AS login FROM generate_series(1, 499) id UNION ALL SELECT 500, 'Émile';
CREATE TABLE buyer AS TABLE account;
CREATE TABLE seller AS TABLE account;
CREATE TABLE guest AS TABLE account;
CREATE TABLE member AS TABLE account;
CREATE FUNCTION get_key(text) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT lower(coalesce($1, 'guest'::name))$$;
CREATE UNIQUE INDEX ON account (lower(coalesce(login, 'guest'::NAME)));
CREATE UNIQUE INDEX ON buyer (lower(coalesce(login, name('guest'))));
CREATE UNIQUE INDEX ON seller (get_key(login));
CREATE UNIQUE INDEX ON guest (id) WHERE lower(coalesce(login, name 'guest')) <> 'émile';
CREATE UNIQUE INDEX ON member (lower((CASE WHEN id > 0 THEN ROW(login COLLATE "C") END).f1));
ANALYZE;
