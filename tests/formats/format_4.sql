-- This archive has storage format 3. Repeated updates leave deltas in several run files.
UPDATE sales.orders SET total = total + 1;
UPDATE sales.orders SET total = total + 1 WHERE id % 3 = 0;
-- This table fills partitions, which get base files.
CREATE TABLE filler AS SELECT id, repeat(id::text, 20000) AS body FROM generate_series(100, 1200) AS id;
