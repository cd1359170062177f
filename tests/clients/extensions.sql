CREATE SCHEMA extensions;
CREATE EXTENSION "uuid-ossp" SCHEMA extensions;
CREATE EXTENSION pgcrypto;
CREATE EXTENSION pg_trgm;
CREATE TABLE customer (
  id uuid PRIMARY KEY DEFAULT extensions.uuid_generate_v4(),
  name text,
  token bytea DEFAULT gen_random_bytes(8),
  settings jsonb,
  created timestamptz DEFAULT now()
);
CREATE INDEX ON customer USING gin (name gin_trgm_ops);
CREATE INDEX ON customer USING gist (name gist_trgm_ops);
CREATE INDEX ON customer USING gin (settings jsonb_path_ops) WITH (fastupdate = false);
CREATE INDEX ON customer USING brin (created) WITH (pages_per_range = 16);
CREATE INDEX ON customer USING hash (token);
INSERT INTO customer (name) VALUES ('Müller');
