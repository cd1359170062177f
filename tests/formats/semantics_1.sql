-- Commit ce991b7 ran this. It stores column references without their schemas.
CREATE SCHEMA archive;
CREATE TABLE public.orders AS SELECT id, id * 10 AS total FROM generate_series(1, 3) id;
CREATE TABLE archive.orders AS SELECT 1 AS id, 'paid' AS reason;
CREATE VIEW archived_order AS SELECT id FROM public.orders
  WHERE EXISTS (SELECT FROM archive.orders WHERE archive.orders.id = public.orders.id);
CREATE VIEW captured_by_alias AS SELECT id FROM public.orders
  WHERE EXISTS (SELECT FROM (SELECT 1 AS id) orders WHERE orders.id = public.orders.id);
CREATE VIEW captured_row AS SELECT (SELECT to_json(public.orders.*) FROM archive.orders) FROM public.orders;
CREATE VIEW captured_in_lateral AS SELECT other_id FROM public.orders, LATERAL (SELECT public.orders.id AS other_id FROM archive.orders) l;
CREATE TABLE public.refunds AS SELECT 1 AS id;
CREATE TABLE archive.refunds AS SELECT 2 AS id;
CREATE VIEW captured_before_rename AS SELECT (SELECT public.refunds.id FROM archive.refunds) FROM public.refunds;
ALTER TABLE public.refunds RENAME TO open_refunds;
-- These have only one reading.
CREATE VIEW same_table AS SELECT id FROM orders WHERE id = (SELECT min(orders.id) FROM orders);
CREATE VIEW separate_operands AS SELECT public.orders.id FROM public.orders INTERSECT SELECT archive.orders.id FROM archive.orders;
CREATE VIEW uncorrelated_item AS SELECT orders.id FROM orders JOIN (SELECT orders.id FROM archive.orders) a USING (id);
CREATE VIEW inner_column AS SELECT id FROM orders WHERE id IN (SELECT id FROM archive.orders WHERE orders.reason = 'paid');
CREATE TABLE fee AS SELECT 1 AS id, 5 AS net, 6 AS gross;
CREATE VIEW archived_fee AS SELECT net FROM archived_order JOIN fee USING (id);

CREATE TABLE hold (id int, duration interval minute DEFAULT '15', grace interval minute DEFAULT '2 min');

-- The custom setting keeps the compute from upgrading this index by itself. Under "C", Émile's key loses its first letter.
SET shop.salt = '!';
CREATE FUNCTION get_key(text) RETURNS text LANGUAGE sql IMMUTABLE
  AS $$SELECT regexp_replace(lower($1), '\W', '', 'g') || coalesce(current_setting('shop.salt', true), '')$$;
CREATE TABLE account (login text COLLATE "C" PRIMARY KEY);
INSERT INTO account VALUES ('Émile'), ('anna'), ('zoe');
CREATE TABLE member (id int PRIMARY KEY, login text COLLATE "C", note text);
INSERT INTO member VALUES (1, 'Émile'), (2, 'anna');
CREATE UNIQUE INDEX member_key ON member (get_key(login));
CREATE TABLE profile (login text COLLATE "C" REFERENCES account ON UPDATE CASCADE);
INSERT INTO profile TABLE account;
CREATE UNIQUE INDEX ON profile (get_key(login));
CREATE TABLE guest (login text COLLATE "C");
INSERT INTO guest VALUES ('Émile'), ('mile');
CREATE UNIQUE INDEX ON guest (get_key(login));
CREATE TABLE buyer AS TABLE member;
CREATE UNIQUE INDEX ON buyer (get_key(login));

CREATE TABLE code AS SELECT 'a' || n AS value FROM generate_series(1, 300) n UNION ALL SELECT 'a';
CREATE INDEX ON code (((value ~ '$()|^\1')::int));
