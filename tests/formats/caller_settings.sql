-- For the second release. The routines of these indexes depend on their callers' settings.
CREATE SCHEMA util;
CREATE FUNCTION public.fold_case(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper($1)';
CREATE FUNCTION util.fold_case(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower($1); END';
CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT $1::date';
CREATE FUNCTION get_key(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT fold_case($1)';
CREATE FUNCTION get_name_key(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT fold_case($1::name)';
CREATE FUNCTION get_variable_key(text) RETURNS text LANGUAGE plpgsql IMMUTABLE
  AS 'DECLARE login text COLLATE "C" := $1; BEGIN RETURN fold_case(login); END';
CREATE FUNCTION add_salt(text) RETURNS text LANGUAGE sql IMMUTABLE
  AS $$SELECT $1 || coalesce(current_setting('shop.salt', true), '')$$;
SET search_path = util, public;
SET TimeZone = 'Asia/Tokyo';
SET shop.salt = '!';
CREATE TABLE public.visit AS
  SELECT id, timestamptz '2020-01-01 01:00' + id * interval '1 day' AS visited_at FROM generate_series(1, 500) id;
CREATE UNIQUE INDEX visit_day ON visit (get_day(visited_at));
CREATE TABLE public.early_visit AS TABLE visit;
CREATE INDEX early_visit_day ON early_visit (get_day(visited_at)) WHERE get_day(visited_at) <= '2020-01-08';
CREATE TABLE public.account AS SELECT id, id::text AS login FROM generate_series(1, 499) id UNION ALL SELECT 500, 'Émile';
CREATE TABLE public.buyer AS TABLE account;
CREATE TABLE public.seller AS TABLE account;
CREATE TABLE public.guest AS TABLE account;
CREATE UNIQUE INDEX account_key ON account (get_key(login));
CREATE UNIQUE INDEX buyer_key ON buyer (get_name_key(login));
CREATE UNIQUE INDEX seller_key ON seller (get_variable_key(login));
CREATE UNIQUE INDEX guest_key ON guest (add_salt(login));
-- Under "C", the key of Émile loses its first letter.
CREATE FUNCTION get_word_key(text) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT regexp_replace(fold_case($1), '\W', '', 'g')$$;
CREATE TABLE public.member AS SELECT id, login COLLATE "C" FROM account;
CREATE UNIQUE INDEX member_key ON member (get_word_key(login));
ANALYZE;
