CREATE EXTENSION ltree;
CREATE TABLE genre (path ltree PRIMARY KEY, related ltree[]);
CREATE INDEX ON genre USING gist (path);
CREATE INDEX ON genre USING gist (related);
SELECT indexdef FROM pg_indexes WHERE tablename = 'genre' ORDER BY 1;
INSERT INTO genre SELECT text2ltree(t) FROM unnest(ARRAY['', 'music', 'music.jazz', 'music.jazz.bebop', 'music.Jazz_Rock', 'music.jazz0', 'music.jazz.jazz.free',
    'musical', 'music_hall.old', 'sport.ball.foot_ball', 'sport.0']) t;
SELECT path, nlevel(path), ltree2text(path), path || 'x', 'x'::text || path, path || ''::ltree, path <@ 'music.jazz', path @> 'music.jazz', '' @> path FROM genre ORDER BY path;
SELECT path FROM genre WHERE path > $1 ORDER BY path DESC /* bind: music.jazz */;
SELECT 'a..b'::ltree;
SELECT 'a.'::ltree;
SELECT 'a-b'::ltree;
SELECT repeat('a', 256)::ltree;
SELECT (repeat('a.', 65535) || 'a')::ltree;
SELECT q::lquery, array(SELECT path FROM genre WHERE path ~ q::lquery ORDER BY 1) FROM unnest(ARRAY['*', '*.jazz.*', '*{1}', '*{2,}', '*{,2}', '*{,}', '*{0}', '*{1,2}.bebop',
    'music.jazz*@', 'music.!jazz', 'music.!jazz|jazz0.*', '*.rock@%', '*.ball%', '*.ba%*', 'mus*', 'music.jazz{2}.*', 'music.jazz{,}', '!music{1,}', '*.!jazz.*',
    'music|sport.*{1}', '*.*.*{1}', 'music.jazz{0,1}']) q;
SELECT ''::lquery;
SELECT 'a{2,1}'::lquery;
SELECT '*{65536}'::lquery;
SELECT '*{}'::lquery;
SELECT 'a|'::lquery;
SELECT '!*'::lquery;
SELECT q::ltxtquery, array(SELECT path FROM genre WHERE path @ q::ltxtquery ORDER BY 1) FROM unnest(ARRAY['jazz', 'jazz & !bebop', 'JAZZ@* | sport',
    '!(music | sport)', '(jazz | ball) & (free|foot%)', 'a | b | jazz', 'a | b & c', 'a & b & c | music', '!!jazz', '!(a & b)', '((jazz))']) q;
SELECT 'a &'::ltxtquery;
SELECT '(a'::ltxtquery;
SELECT ''::ltxtquery;
SELECT subltree('a.b.c.d', 1, 2), subltree('a.b', 1, 9), subltree('a.b', 1, 1), subpath('a.b.c.d', 0, 2), subpath('a.b.c.d', 1), subpath('a.b.c.d', -2),
    subpath('a.b.c.d', 1, -1), subpath('a.b.c.d', -3, 0), subpath('a.b', -3);
SELECT subpath('a.b', 2);
SELECT subltree('a.b', 1, 0);
SELECT subpath('a.b', -9);
SELECT n, index('0.1.2.3.5.4.5.6.8.5.6.8', '5.6', n), index('a.bb', 'b'), index('a', '') FROM unnest(ARRAY[-99, -4, 0, 7, 10, 99]) n;
SELECT lca('1.2.3', '1.2.3.4.5.6'), lca('1.2.3', '1.22.3', '1.2'), lca('a', 'b'), lca('', 'a'), lca('{1.2.3,1.2.4}'), lca('{}'), lca('{a.b}');
SELECT a @> 'a.b.c'::ltree, a <@ 'a'::ltree, 'a'::ltree @> a, 'a.b.c'::ltree <@ a, a ~ 'x.*'::lquery, 'x.*'::lquery ~ a, a ? '{q,*.y}'::lquery[], 'a.b'::ltree ? '{q,a.*}',
    a @ 'y'::ltxtquery, a ?@> 'a.b.c', a ?<@ 'x', a ?~ '*.y', a ?@ 'b' FROM (VALUES ('{a.b,x.y}'::ltree[]), ('{}')) v (a);
SELECT '{a,NULL}'::ltree[] @> 'a'::ltree;
SELECT 'a'::ltree || 'b c'::text;
SELECT 'a'::lquery = 'a'::lquery;
SELECT path FROM genre WHERE path ~ '*.jazz' ORDER BY 1;
DROP EXTENSION ltree CASCADE;
