-- A table's row keeps its fields through set operations, recursion, VALUES and conditional expressions.
CREATE TABLE section (id int PRIMARY KEY, parent_id int, title text);
INSERT INTO section VALUES (1, NULL, 'hall'), (2, 1, 'stalls'), (3, 2, 'row');
CREATE VIEW section_path AS WITH RECURSIVE tree AS (
  SELECT s AS node, s.title AS path FROM section s WHERE parent_id IS NULL
  UNION ALL SELECT s, path || '/' || s.title FROM tree JOIN section s ON s.parent_id = (tree.node).id)
  SELECT (node).id, (node).title, path FROM tree;
TABLE section_path;
ALTER TABLE section RENAME title TO name;
TABLE section_path;
WITH RECURSIVE tree AS (SELECT s AS node, 1 AS depth FROM section s UNION SELECT node, depth + 1 FROM tree WHERE depth < (node).id)
  SELECT (node).*, depth FROM tree;
WITH RECURSIVE tree AS (SELECT s AS node, 1 AS depth FROM section s
  UNION ALL SELECT (SELECT (array_agg(s ORDER BY id))[1] FROM section s), 2 FROM tree WHERE depth = 1) SELECT node::text FROM tree;
SELECT (node).name FROM (SELECT s AS node FROM section s UNION ALL SELECT NULL UNION ALL SELECT t FROM section t) nodes;
SELECT (node).* FROM (SELECT s AS node FROM section s EXCEPT SELECT t FROM section t WHERE id = 1) nodes;
SELECT (node).name FROM section s JOIN section p ON p.id = s.parent_id, LATERAL (VALUES (s), (p), (NULL)) nodes(node);
SELECT (coalesce(p, s)).name, (CASE WHEN s.id > 2 THEN s ELSE p END).id, (greatest(s, p)).id
  FROM section s LEFT JOIN section p ON p.id = s.parent_id;
SELECT (node).missing FROM (SELECT s AS node FROM section s UNION ALL SELECT t FROM section t) nodes;
