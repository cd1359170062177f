CREATE TABLE claim (a int, b int, c int, d int, e int, state varchar(9), is_void bool, amount numeric);
CREATE UNIQUE INDEX ON claim (a) WHERE (state)::text = ANY ((ARRAY['open'::varchar, 'paid'::varchar])::text[]);
CREATE UNIQUE INDEX ON claim (b) WHERE is_void = false AND amount > 0;
CREATE UNIQUE INDEX ON claim (c) WHERE state <> ALL (ARRAY['void', 'lost']);
CREATE UNIQUE INDEX ON claim (d) WHERE NOT is_void OR is_void IS NULL;
CREATE UNIQUE INDEX ON claim (e) WHERE lower(state) IN ('open', 'paid');
INSERT INTO claim VALUES (1, 1, 1, 1, 1, 'open', false, 1);
-- ON CONFLICT infers each index whose predicate its WHERE implies.
INSERT INTO claim (a, state) VALUES (1, 'paid') ON CONFLICT (a) WHERE state IN ('paid', 'open') DO NOTHING;
INSERT INTO claim (a, state) VALUES (1, 'paid') ON CONFLICT (a) WHERE state = 'paid' DO NOTHING;
INSERT INTO claim (a, state) VALUES (1, 'paid') ON CONFLICT (a) WHERE state = 'void' DO NOTHING;
INSERT INTO claim (a, state) VALUES (1, 'paid') ON CONFLICT (a) DO NOTHING;
INSERT INTO claim (a, state) VALUES (1, 'paid') ON CONFLICT (a) WHERE state = $1 DO NOTHING /* bind: paid */;
INSERT INTO claim (a, state) VALUES (1, 'paid') ON CONFLICT (a) WHERE state = $1 DO NOTHING /* bind: void */;
INSERT INTO claim (a, state) VALUES (1, 'paid') ON CONFLICT (a) WHERE state IN ($1::varchar, $2::varchar)
  DO UPDATE SET amount = 2 RETURNING * /* bind: paid | open */;
INSERT INTO claim (b, is_void, amount) VALUES (1, false, 5) ON CONFLICT (b) WHERE amount >= 1 AND NOT is_void DO NOTHING;
INSERT INTO claim (b, is_void, amount) VALUES (1, false, 5) ON CONFLICT (b) WHERE amount >= 0 AND NOT is_void DO NOTHING;
INSERT INTO claim (c, state) VALUES (1, 'new') ON CONFLICT (c) WHERE state NOT IN ('lost', 'void') DO NOTHING;
INSERT INTO claim (c, state) VALUES (1, 'new') ON CONFLICT (c) WHERE state NOT IN ('lost', 'old') DO NOTHING;
INSERT INTO claim (d) VALUES (1) ON CONFLICT (d) WHERE is_void IS NULL OR is_void = false DO NOTHING;
INSERT INTO claim (d) VALUES (1) ON CONFLICT (d) WHERE is_void DO NOTHING;
INSERT INTO claim (e, state) VALUES (1, 'PAID') ON CONFLICT (e) WHERE lower(state) = ANY ('{open,paid}') DO NOTHING;
SELECT * FROM claim;
-- Foreign keys find their children through partial indexes, and through indexes on some of their columns.
CREATE TABLE cart (event_id int, id int UNIQUE, PRIMARY KEY (event_id, id));
CREATE TABLE item (id int PRIMARY KEY, event_id int, cart_id int, gift_cart_id int REFERENCES cart (id) ON DELETE SET NULL,
  FOREIGN KEY (event_id, cart_id) REFERENCES cart ON DELETE CASCADE);
CREATE INDEX ON item (cart_id) WHERE cart_id IS NOT NULL;
CREATE INDEX ON item (gift_cart_id) WHERE id IS NULL;
CREATE INDEX ON item (gift_cart_id) WHERE gift_cart_id > 1;
INSERT INTO cart VALUES (1, 1), (1, 2), (2, 3);
INSERT INTO item VALUES (1, 1, 1, 3), (2, NULL, 1, 1), (3, 2, 3, 2), (4, 1, 2, NULL);
DELETE FROM cart WHERE id < 3;
SELECT * FROM item;
