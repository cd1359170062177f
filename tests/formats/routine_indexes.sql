-- For the second release. Its routines took no collation from their arguments, and its partial index keeps row 1's entry.
CREATE FUNCTION normalize_login(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)';
CREATE TABLE account (id int PRIMARY KEY, login text COLLATE "C");
CREATE UNIQUE INDEX account_login ON account (normalize_login(login));
INSERT INTO account SELECT g, 'user' || g FROM generate_series(2, 2000) g;
INSERT INTO account VALUES (1, 'Émile');
CREATE FUNCTION get_rank(id int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT id';
CREATE TABLE seat (id int PRIMARY KEY);
CREATE UNIQUE INDEX seat_rank ON seat (get_rank(id)) WHERE get_rank(id) > 0;
INSERT INTO seat SELECT generate_series(1, 2000);
CREATE OR REPLACE FUNCTION get_rank(id int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0';
DELETE FROM seat WHERE id = 1;
CREATE OR REPLACE FUNCTION get_rank(id int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT id';
ANALYZE;
