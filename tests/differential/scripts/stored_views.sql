-- A view keeps its meaning through later schema changes.
CREATE SCHEMA view_archive;
CREATE TABLE orders (id int);
CREATE TABLE view_archive.orders (id int);
INSERT INTO orders VALUES (1), (2), (3);
INSERT INTO view_archive.orders VALUES (1);
CREATE VIEW archived_orders AS SELECT id FROM script_stored_views.orders WHERE EXISTS (SELECT FROM view_archive.orders WHERE view_archive.orders.id = script_stored_views.orders.id);
CREATE VIEW order_pairs (current_id, archived_id, archived_row) AS SELECT script_stored_views.orders.*, view_archive.orders.*, to_json(view_archive.orders.*)::text FROM script_stored_views.orders, view_archive.orders;
SELECT * FROM archived_orders;
SELECT * FROM order_pairs;
DELETE FROM archived_orders;
SELECT * FROM orders;
ALTER SCHEMA view_archive RENAME TO view_history;
SELECT * FROM order_pairs;
DROP SCHEMA view_history CASCADE;

-- Stars, joins and their aliases.
CREATE TABLE customer (id int, spare int, name text);
CREATE TABLE sale (id int, name text, price int);
INSERT INTO customer VALUES (1, 0, 'Ann');
INSERT INTO sale VALUES (1, 'gala', 25);
CREATE VIEW report (a, b, c, d, e) AS SELECT * FROM (customer JOIN sale USING (id)) j;
CREATE VIEW row_report AS SELECT ROW(c.*)::text AS fields, row_to_json(j)::text AS joined FROM customer c, (customer JOIN (SELECT id, price FROM sale) s USING (id)) j;
CREATE VIEW natural_report AS SELECT * FROM customer NATURAL LEFT JOIN sale;
SELECT * FROM report;
ALTER TABLE customer ADD price int DEFAULT 7, ADD card_number text DEFAULT 'secret';
SELECT * FROM report;
SELECT * FROM row_report;
SELECT * FROM natural_report;
DROP VIEW report, row_report, natural_report;
CREATE VIEW positional AS SELECT c, f FROM (customer CROSS JOIN sale) j (a, b, c, d, e, f);
ALTER TABLE customer DROP spare;
SELECT * FROM positional;
ALTER TABLE customer ADD note text;
ALTER TABLE sale RENAME id TO c;
SELECT * FROM positional;

-- The row type of a function's result.
CREATE TABLE price (id int, spare int, net int, gross int);
INSERT INTO price VALUES (1, 0, 100, 120);
CREATE FUNCTION list_prices() RETURNS SETOF price LANGUAGE sql AS 'SELECT * FROM price';
CREATE FUNCTION get_price() RETURNS price LANGUAGE sql AS 'SELECT * FROM price';
CREATE VIEW net_price AS SELECT id, net, (get_price()).net AS field, (SELECT fee FROM list_prices()) AS fee FROM list_prices(), (SELECT 5 AS fee) s;
CREATE VIEW numbered_price AS SELECT c, n, (copy).net FROM list_prices() WITH ORDINALITY f (a, b, c, d, n), (SELECT p AS copy FROM price p) s;
ALTER TABLE price RENAME net TO old_net;
ALTER TABLE price RENAME gross TO net;
ALTER TABLE price DROP spare, ADD fee int DEFAULT 9;
SELECT * FROM net_price;
SELECT * FROM numbered_price;
ALTER TABLE price DROP old_net;
ALTER TABLE price ALTER old_net TYPE bigint;
ALTER TABLE price DROP old_net CASCADE;
SELECT * FROM net_price;

-- Names that come from a function or a type.
CREATE TABLE seat (id int PRIMARY KEY, score int);
INSERT INTO seat VALUES (1, 1), (2, 2);
CREATE TYPE state AS ENUM ('free', 'sold');
CREATE FUNCTION score(id int) RETURNS int LANGUAGE sql AS 'SELECT -id';
CREATE FUNCTION list_ids() RETURNS SETOF int LANGUAGE sql AS 'SELECT 1';
CREATE VIEW best_seat AS SELECT id, score(id) FROM seat ORDER BY score LIMIT 1;
CREATE VIEW named AS SELECT list_ids, s.state, r.score, f.* FROM list_ids(), (SELECT 'sold'::state) s, ROWS FROM (score(1), list_ids()) r (score, x), jsonb_to_record('{"status": "free"}') f (status state);
ALTER FUNCTION score RENAME TO compute_score;
ALTER FUNCTION list_ids RENAME TO list_free_ids;
ALTER TYPE state RENAME TO seat_state;
SELECT * FROM best_seat;
SELECT * FROM named;
DROP TYPE seat_state;
CREATE FUNCTION get_width(size int, OUT width int) LANGUAGE sql AS 'SELECT size';
CREATE VIEW width AS SELECT * FROM get_width(3);
CREATE OR REPLACE FUNCTION get_width(INOUT size int) LANGUAGE sql AS 'SELECT size + 1';
SELECT * FROM width, get_width(1);

-- A renamed column does not change what the keys of ORDER BY mean, or make the view read-only.
CREATE VIEW seat_list (score, id) AS SELECT id, score FROM seat ORDER BY score DESC;
INSERT INTO seat_list VALUES (3, 0) RETURNING *;
SELECT array_agg(score) FROM seat_list;
CREATE VIEW seat_ids AS SELECT id FROM seat ORDER BY score;
ALTER VIEW seat_ids RENAME id TO score;
UPDATE seat_ids SET score = 4 WHERE score = 3;
SELECT array_agg(score) FROM seat_ids;
CREATE VIEW seat_union AS SELECT id FROM seat UNION SELECT 9 ORDER BY id LIMIT 9;
ALTER VIEW seat_union RENAME id TO number;
SELECT number FROM seat_union;
CREATE VIEW seat_count AS SELECT count(*) FROM seat;
CREATE VIEW seat_double AS SELECT id * 2 AS doubled FROM seat;
CREATE VIEW seat_mixed AS SELECT id, id * 2 AS doubled FROM seat;
SELECT table_name, is_updatable::text, is_insertable_into::text FROM information_schema.views WHERE table_schema = current_schema AND table_name LIKE 'seat%';
SELECT table_name, is_insertable_into::text FROM information_schema.tables WHERE table_schema = current_schema AND table_name LIKE 'seat%';
SELECT table_name, column_name, is_updatable::text FROM information_schema.columns WHERE table_schema = current_schema AND table_name LIKE 'seat%';

-- A constant of type name keeps its collation.
CREATE VIEW upper_name AS SELECT upper('é'::name);
TABLE upper_name;
