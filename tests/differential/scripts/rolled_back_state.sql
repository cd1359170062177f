-- What the end of a routine, an exception block and a savepoint restore.

-- A SET without LOCAL outlasts a SET clause, unless it is rolled back.
CREATE FUNCTION switch_tenant(tenant text, is_local bool, fails bool) RETURNS void LANGUAGE plpgsql SET app.tenant = 'own' AS $$
BEGIN
  PERFORM set_config('app.tenant', tenant, is_local);
  IF fails THEN RAISE 'failed'; END IF;
EXCEPTION WHEN raise_exception THEN NULL;
END $$;
CREATE FUNCTION switch_tenant_indirectly(tenant text) RETURNS void LANGUAGE sql SET app.tenant = 'outer'
  AS 'SELECT switch_tenant(tenant, false, false)';
SET app.tenant = 'a';
BEGIN;
SELECT switch_tenant('b', true, false);
SHOW app.tenant;
SELECT switch_tenant('b', false, true);
SHOW app.tenant;
SELECT switch_tenant('b', false, false);
SHOW app.tenant;
SET LOCAL app.tenant = 'c';
SELECT switch_tenant_indirectly('b');
SHOW app.tenant;
COMMIT;
SHOW app.tenant;

-- Deferred checks.
CREATE TABLE seat (section int, number int, PRIMARY KEY (section, number));
INSERT INTO seat VALUES (1, 2);
CREATE TABLE ticket (section int, number int);
INSERT INTO ticket VALUES (9, 9);
ALTER TABLE ticket ADD FOREIGN KEY (section, number) REFERENCES seat MATCH FULL DEFERRABLE INITIALLY DEFERRED NOT VALID;
BEGIN;
SAVEPOINT attempt;
INSERT INTO ticket VALUES (9, 9);
ROLLBACK TO attempt;
INSERT INTO ticket VALUES (1, NULL);
UPDATE ticket SET number = 2 WHERE section = 1;
COMMIT;
BEGIN;
INSERT INTO ticket VALUES (8, 8);
SAVEPOINT attempt;
INSERT INTO ticket VALUES (9, 9);
ROLLBACK TO attempt;
COMMIT;
BEGIN;
SAVEPOINT attempt;
INSERT INTO ticket VALUES (9, 9);
ROLLBACK TO attempt;
INSERT INTO ticket VALUES (NULL, 2);
COMMIT;
CREATE INDEX ON ticket (section, number);
INSERT INTO ticket VALUES (1, NULL);
SELECT * FROM ticket ORDER BY 1;

-- A procedure chooses the isolation level of its next transaction.
CREATE TABLE level (name text);
CREATE PROCEDURE record_level() LANGUAGE plpgsql AS $$
BEGIN
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
  INSERT INTO level VALUES (current_setting('transaction_isolation'));
  COMMIT;
  SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
  INSERT INTO level VALUES (current_setting('transaction_isolation'));
  SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
END $$;
CALL record_level();
SELECT * FROM level;

-- A block that is rolled back closes the cursors that it has opened, and no others.
CREATE FUNCTION sum_quotients() RETURNS int LANGUAGE plpgsql AS $$
DECLARE
  divisors CURSOR (divisor int) FOR SELECT divisor;
  dividends CURSOR FOR SELECT generate_series(10, 30, 10);
  fetched int; dividend int; total int := 0;
BEGIN
  OPEN dividends;
  FOR item IN 0..2 LOOP
    BEGIN
      OPEN divisors(item);
      FETCH divisors INTO fetched;
      FETCH dividends INTO dividend;
      total := total + dividend / fetched;
      CLOSE divisors;
    EXCEPTION WHEN division_by_zero THEN NULL;
    END;
  END LOOP;
  RETURN total;
END $$;
SELECT sum_quotients();
