SELECT t, t::cidr, abbrev(t::cidr), t::cidr::inet, t::cidr::text, host(t::cidr), masklen(t::cidr) FROM unnest(ARRAY['192.168.100.128/25', '192.168/24',
    '192.168.1', '192.168', '128.1', '128', '10.1.2', '10', '224', '225', '240', '10.1.2.3', '0/0', '10/32', '10.1/17', '2001:4f8:3:ba::/64',
    '2001:4f8:3:ba:2e0:81ff:fe22:d1f1', '::ffff:1.2.3.0/120', '::/0', '::1', '2001:db8::/32', '2001::/16', '2001:db8::/48', 'fe80::/10']) t;
SELECT '192.168.1.1/24'::cidr;
SELECT '10.1.2.3.4'::cidr;
SELECT '10/33'::cidr;
SELECT ''::cidr;
SELECT '::1/64'::cidr;
SELECT network('192.0.2.7/24'), '192.0.2.7/24'::inet::cidr, set_masklen('192.168.1.0/24'::cidr, 16), set_masklen('10.0.0.1/24', 8);
SELECT inet_merge('192.168.1.5/24', '192.168.2.5/24'), inet_merge('1.0.0.0', '255.0.0.0'), inet_merge('::1', '::2');
SELECT inet_merge('1.0.0.0', '::1');
CREATE TABLE ban (network cidr PRIMARY KEY, others cidr[]);
CREATE INDEX ON ban USING gist (network inet_ops);
CREATE INDEX ON ban USING gist (network);
SELECT indexdef FROM pg_indexes WHERE tablename = 'ban' ORDER BY 1;
INSERT INTO ban VALUES (network('192.0.2.7/24'), '{10/8}'), ('10.0.0.9/8'::inet, NULL), ('10.0/16', '{}'), ('::/0', '{NULL}');
INSERT INTO ban VALUES ('10');
SELECT * FROM ban ORDER BY network;
SELECT network FROM ban WHERE network >>= '192.0.2.9' OR network = '10.0.0.0/8'::inet ORDER BY 1;
SELECT network FROM ban WHERE network = $1 /* bind: 10.0.0.0/16 */;
SELECT min(network), max(network), coalesce(NULL::cidr, '::1'::inet), '10/8'::cidr + 1 FROM ban;
CREATE TABLE feed (id int, body xml, parts xml[]);
INSERT INTO feed VALUES (1, '<event id="1"/>'), (2, 'text <a>&amp;&#233;</a><b/><!-- c -->'), (3, ''), (4, '<?xml version="1.0"?><a/>'),
    (5, '<?xml version="1.0" encoding="LATIN1" standalone="yes"?><é/>'), (6, E'<?xml version=''1.1''?>\n<a/>'),
    (7, '<!-- c --><!DOCTYPE a [<!ENTITY e "x">]><a>&e;</a>'), (8, E'<?xml version="1.0"?>\n<![CDATA[<]]>');
INSERT INTO feed (id, parts) VALUES (9, ARRAY['<a b="c d"/>'::xml]);
SELECT id, body, body::text, parts, to_jsonb(body) FROM feed ORDER BY id;
SELECT '<a>'::xml;
SELECT length(repeat('<a b="1">c</a>', 200000)::xml::text), length(('<a b="' || repeat('c', 1000000) || '"/>')::xml::text);
SELECT '<a></b>'::xml;
SELECT '</content><content>'::xml;
SELECT '&undefined;'::xml;
SELECT '<a b="1" b="2"/>'::xml;
SELECT '<!DOCTYPE a><a/><b/>'::xml;
SELECT body FROM feed WHERE body = body;
SELECT body FROM feed ORDER BY body;
CREATE INDEX ON feed (body);
INSERT INTO feed (body) VALUES ('<a/>'::text);
