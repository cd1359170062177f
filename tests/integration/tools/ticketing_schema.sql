-- A ticketing database that uses every kind of object that Tusker supports.
CREATE SCHEMA billing;
CREATE TYPE seat_state AS ENUM ('free', 'held', 'sold');
CREATE SEQUENCE billing.invoice_numbers START 1000 INCREMENT 10;

CREATE TABLE event (
  id serial PRIMARY KEY,
  slug varchar(40) NOT NULL UNIQUE,
  title text NOT NULL DEFAULT 'untitled',
  removed_column int,
  starts_at timestamptz NOT NULL DEFAULT now(),
  doors time,
  duration interval,
  tags text[] DEFAULT '{}',
  settings jsonb,
  sold_count int NOT NULL DEFAULT 0,
  CONSTRAINT sold_count_is_positive CHECK (sold_count >= 0)
) WITH (fillfactor = 90);
ALTER TABLE event DROP removed_column;
CREATE INDEX event_slug_prefix ON event (slug varchar_pattern_ops);
CREATE UNIQUE INDEX event_title ON event (lower(title), starts_at DESC);

CREATE TABLE seat (
  event_id int REFERENCES event ON DELETE CASCADE,
  number int,
  "Row Label" char(2),
  state seat_state NOT NULL DEFAULT 'free',
  PRIMARY KEY (event_id, number)
);
CREATE INDEX seat_free ON seat (event_id) INCLUDE (number) WHERE state = 'free';

CREATE TABLE billing.invoice (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  number bigint DEFAULT nextval('billing.invoice_numbers'),
  token uuid,
  event_id int,
  seat_number int,
  net numeric(10, 2),
  gross numeric GENERATED ALWAYS AS (net * 2) STORED,
  paid_on date,
  pdf bytea,
  FOREIGN KEY (event_id, seat_number) REFERENCES seat DEFERRABLE INITIALLY DEFERRED
);
CREATE TABLE audit_log (message text, weight float8, is_urgent bool, raw json);

CREATE VIEW availability (event, free_count) AS
  SELECT slug, count(*) FILTER (WHERE state = 'free') FROM event JOIN seat ON event_id = event.id GROUP BY slug;
CREATE VIEW sold_out AS SELECT * FROM availability WHERE free_count = 0;
CREATE VIEW event_size AS SELECT e.*, count(number) FROM event e LEFT JOIN seat ON event_id = e.id GROUP BY e.id;
ALTER TABLE event ADD state text DEFAULT 'open';

COMMENT ON TABLE event IS 'What''s on';
COMMENT ON COLUMN seat.state IS 'Held seats expire';
COMMENT ON INDEX seat_free IS 'For claims';

INSERT INTO event (slug, title, starts_at, doors, duration, tags, settings)
  SELECT 'event-' || n, E'Fête\t\\ "' || n || E'"\n', '2027-05-01 19:00+02'::timestamptz + n * interval '1 day', '18:30',
    '2 hours', ARRAY['music', 'a b', NULL], jsonb_build_object('limit', n) FROM generate_series(1, 5) n;
INSERT INTO seat SELECT e, n, chr(65 + n % 26) FROM generate_series(1, 5) e, generate_series(1, 1000) n;
INSERT INTO audit_log VALUES ('', 0.1, true, '{"a":  1}'), (NULL, 'NaN', NULL, NULL), ('\.', 1e-300, false, '[]');
ALTER TABLE audit_log ADD CONSTRAINT has_message CHECK (message IS NOT NULL) NOT VALID;
UPDATE seat SET state = 'sold' WHERE event_id = 5;
UPDATE event SET sold_count = 1000 WHERE id = 5;
INSERT INTO billing.invoice (token, event_id, seat_number, net, paid_on, pdf)
  SELECT md5(number::text)::uuid, 5, number, number / 7.0, '2027-04-01', '\x00255c' FROM seat WHERE event_id = 5
  ORDER BY number;
