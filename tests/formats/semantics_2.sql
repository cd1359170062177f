-- Commit c96bea4 ran this. Its NULLIF converts the first argument to the type of the second.
CREATE TABLE event (day date, starts timestamp, note text DEFAULT nullif('NULLIF(', ''),
  label text GENERATED ALWAYS AS (extract(hour FROM nullif(day, starts))::text) STORED,
  CHECK (nullif(day, starts) - day < interval '1 day'));
CREATE UNIQUE INDEX event_day ON event (nullif(day, starts));
CREATE INDEX event_note ON event (nullif(note, ''));
INSERT INTO event VALUES ('2027-03-01', '2027-03-02');
CREATE VIEW other_day AS SELECT nullif(day, starts) AS day, nullif(starts, timestamptz '2027-01-01 00:00Z') AS starts FROM event;
CREATE FUNCTION get_delay(day date, starts timestamp) RETURNS interval RETURN nullif(day, starts) - date '2027-02-28';
CREATE VIEW later_archived_order AS SELECT id FROM public.orders
  WHERE EXISTS (SELECT FROM archive.orders WHERE archive.orders.id = public.orders.id);
