-- All members' facts in one warehouse. Part names are unique across members, so keys need no maker.
-- Routing goes into bom, and `sold` is not needed where bom can be searched by part.
DROP SCHEMA public CASCADE;
CREATE SCHEMA public;
CREATE TABLE part (id text NOT NULL, maker text NOT NULL);
CREATE TABLE product (id text NOT NULL, maker text NOT NULL);
CREATE TABLE bom (assembly text NOT NULL, part text NOT NULL, supplier text NOT NULL, maker text NOT NULL);
CREATE TABLE substitute (part text NOT NULL, other text NOT NULL, supplier text NOT NULL, maker text NOT NULL);
CREATE TABLE certificate (part text NOT NULL, standard text NOT NULL, expires int NOT NULL);
CREATE TABLE approval (part text NOT NULL, expires int NOT NULL);
CREATE TABLE waiver (part text NOT NULL, expires int NOT NULL);

-- Sampling underestimates these, and the recursions then size their hash tables far too large.
ALTER TABLE bom ALTER assembly SET (n_distinct = -0.35), ALTER part SET (n_distinct = -0.5);

-- The differences between members' rules, as data.
CREATE TABLE accepted (maker text NOT NULL, standard text NOT NULL);
CREATE TABLE substituting (maker text NOT NULL);

-- The functions are inlined by the planner. OFFSET 0 keeps each as an index lookup for each row:
-- the planner can't estimate a recursion's size, and must not be tempted to scan.
CREATE FUNCTION components(of_part text, of_maker text) RETURNS TABLE (part text, maker text)
LANGUAGE sql STABLE AS $$
  SELECT b.part, b.supplier FROM bom b WHERE b.assembly = of_part
  UNION ALL
  SELECT s.other, s.supplier
  FROM bom b, LATERAL (SELECT s.other, s.supplier FROM substitute s WHERE s.part = b.part AND s.maker = of_maker OFFSET 0) s
  WHERE (of_maker IN (SELECT maker FROM substituting)) IS TRUE AND b.assembly = of_part AND b.supplier <> of_maker
  OFFSET 0
$$;

CREATE FUNCTION users(of_part text) RETURNS TABLE (part text, maker text)
LANGUAGE sql STABLE AS $$
  SELECT b.assembly, b.maker FROM bom b WHERE b.part = of_part
  UNION ALL
  SELECT b.assembly, b.maker
  FROM substitute s, LATERAL (SELECT b.assembly, b.maker FROM bom b WHERE b.part = s.part AND b.maker = s.maker OFFSET 0) b
  WHERE s.other = of_part
  OFFSET 0
$$;

CREATE FUNCTION sources(of_part text, of_maker text) RETURNS TABLE (part text, maker text)
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE source AS (
    SELECT * FROM components(of_part, of_maker)
    UNION
    SELECT c.* FROM source s, components(s.part, s.maker) c)
  SELECT * FROM source
$$;

-- Every component is a listed part, by a foreign key, so this need not look in `part`.
CREATE FUNCTION status(of_part text, of_maker text) RETURNS TABLE (status text)
LANGUAGE sql STABLE AS $$
  SELECT CASE
    WHEN EXISTS (SELECT FROM certificate c WHERE c.part = of_part AND c.expires >= 20270101
                 AND (c.standard = 'AS9100' OR EXISTS (
                   SELECT FROM accepted a WHERE a.maker = of_maker AND a.standard = c.standard OFFSET 0))
                 OFFSET 0)
      OR EXISTS (SELECT FROM approval a WHERE a.part = of_part AND a.expires >= 20270101 OFFSET 0)
      OR EXISTS (SELECT FROM waiver w WHERE w.part = of_part AND w.expires >= 20270101 OFFSET 0)
    THEN 'certified' ELSE 'uncertified' END
  OFFSET 0
$$;

-- Walks the products' sources once, then back from the uncertified ones within that subgraph.
-- The arrays hide a wild estimate, which would stop the planner from hashing the subgraph.
CREATE FUNCTION tainted(of_maker text) RETURNS TABLE (part text)
LANGUAGE sql STABLE AS $$
  WITH RECURSIVE reached AS (
    SELECT id AS part, maker FROM product WHERE maker = of_maker
    UNION
    SELECT c.* FROM reached r, components(r.part, r.maker) c),
  tainted AS (
    SELECT u.part FROM reached r, status(r.part, r.maker) s, users(r.part) u
    WHERE s.status = 'uncertified' AND (u.part IN (SELECT unnest(ARRAY(SELECT part FROM reached)))) IS TRUE
    UNION
    SELECT u.part FROM tainted t, users(t.part) u
    WHERE (u.part IN (SELECT unnest(ARRAY(SELECT part FROM reached)))) IS TRUE)
  SELECT * FROM tainted
$$;
