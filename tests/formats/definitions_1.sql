-- Release 0.1.0 ran this. Its results for these patterns and zones differ from today's.
CREATE TABLE account (id int PRIMARY KEY, name text CHECK (name ~ '^[\w-.]+$'), opened_at timestamptz);
CREATE INDEX account_prefix ON account (substring(name FROM 'a|ab'));
CREATE INDEX account_local_time ON account ((opened_at AT TIME ZONE 'MSK'));
INSERT INTO account SELECT n, 'ab-' || n, timestamptz '2012-01-01 00:00+00' + n * interval '1 day' FROM generate_series(1, 300) n;
CREATE TABLE owner (id int, city text);
INSERT INTO owner VALUES (1, 'Oslo');
CREATE VIEW first_report AS SELECT * FROM (owner JOIN (SELECT id, name FROM account) a USING (id)) j;
ALTER TABLE owner ADD secret text DEFAULT 'hidden';
