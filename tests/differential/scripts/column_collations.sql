-- Schema tools compare these with their models, and change a column that differs.
CREATE TABLE coded (plain text, code varchar(40) COLLATE "C", posix text COLLATE "POSIX", explicit text COLLATE "default", label name, tags text[] COLLATE "C", n int, span interval, months interval year to month, seconds interval day to second(2), short interval(3));
SELECT column_name, collation_catalog = current_database(), collation_schema, collation_name, interval_type, datetime_precision FROM information_schema.columns WHERE table_name = 'coded' ORDER BY ordinal_position;
CREATE INDEX coded_keys ON coded (plain, code, plain COLLATE "C", code COLLATE "POSIX", label, n);
SELECT indcollation::text FROM pg_index WHERE indexrelid = 'coded_keys'::regclass;
ALTER TABLE coded ALTER code TYPE varchar(50), ALTER plain TYPE text COLLATE "C";
SELECT column_name, collation_name FROM information_schema.columns WHERE table_name = 'coded' AND ordinal_position < 3 ORDER BY ordinal_position;
