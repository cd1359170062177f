CREATE EXTENSION hstore;
SELECT t, t::hstore FROM unnest(ARRAY['', ' ', 'a=>b', ' bb => 1 , a=>NULL, c=>"NULL", d=>nUlL,', 'a=>1,a=>2', '"a b"=>"c\"d\\"', 'a\=b=>c\,d', '""=>""',
    'a=>b=>c', 'é=>ü,z=>1', 'a,b=>c', 'a=>,', 'a"b=>c"']) t;
CREATE TABLE ticket (id int PRIMARY KEY, tags hstore NOT NULL DEFAULT '', history hstore[], CHECK (NOT tags ? 'bad'));
CREATE INDEX ON ticket USING gin (tags);
CREATE INDEX ON ticket USING gist (tags);
CREATE UNIQUE INDEX ON ticket (tags);
CREATE INDEX ON ticket ((tags -> 'row'));
SELECT indexdef FROM pg_indexes WHERE indexname LIKE 'ticket_tags%' ORDER BY 1;
INSERT INTO ticket VALUES (1, 'row=>A, seat=>7, note=>NULL', ARRAY['a=>1'::hstore]), (2, DEFAULT, NULL), (3, 'paid=>t, price=>-1.5e3, zip=>007, x=>f', '{}');
INSERT INTO ticket VALUES (4, 'seat=>7, note=>NULL, row=>A');
INSERT INTO ticket VALUES (4, 'bad=>1');
SELECT *, tags -> 'row', tags['seat'], tags -> ARRAY['seat', 'x', NULL], tags ? 'note', tags ?& ARRAY['row', 'seat', NULL], tags ?| ARRAY['row', 'x'],
    tags ?& '{}', tags @> 'row=>A', tags @> 'note=>NULL', tags <@ 'a=>1', tags = '', tags || 'row=>B, gate=>1', tags - 'row'::text,
    tags - ARRAY['row', 'x'], tags - 'row=>A, seat=>8'::hstore, %% tags, %# tags FROM ticket ORDER BY id;
SELECT akeys(tags), avals(tags), hstore_to_array(tags), hstore_to_matrix(tags), hstore_to_json(tags), hstore_to_jsonb(tags), hstore_to_json_loose(tags),
    hstore_to_jsonb_loose(tags), slice(tags, ARRAY['row', 'x']), exist(tags, 'note'), defined(tags, 'note'), delete(tags, 'row'),
    delete(tags, ARRAY['row']), delete(tags, 'row=>A'::hstore), tags::json, tags::jsonb, to_json(tags), tags::text FROM ticket ORDER BY id;
SELECT to_jsonb(ticket), hstore(ticket), hstore(ROW(1, NULL)) FROM ticket ORDER BY id;
SELECT id, key, value FROM ticket, each(tags) ORDER BY 1, 2;
SELECT skeys(tags), svals(tags), (each(tags)).key FROM ticket WHERE id = 1;
SELECT * FROM skeys('a=>1, b=>2');
SELECT hstore('a', 'b'), hstore('a', NULL), hstore(NULL, 'a'), hstore(ARRAY['a', 'b'], ARRAY['1', NULL]), hstore(ARRAY['a'], NULL),
    hstore(ARRAY['a', '1', 'b', '2']), hstore(ARRAY[['a', '1'], ['b', '2']]), ARRAY['a', '1']::hstore, hstore('{}'::text[]);
SELECT hstore(ARRAY['a']);
SELECT hstore(ARRAY[NULL, 'a']);
SELECT hstore(ARRAY['a'], ARRAY['1', '2']);
SELECT id FROM ticket WHERE tags @> $1 /* bind: seat=>7 */;
SELECT id FROM ticket WHERE tags -> 'row' = 'A';
SELECT count(DISTINCT tags) FROM ticket;
SELECT '{"a": 1}'::jsonb -> 'a', '{"a": 1}'::jsonb ? 'a', 'a' || 'b';
DROP EXTENSION hstore;
DROP EXTENSION hstore CASCADE;
SELECT * FROM ticket ORDER BY id;
