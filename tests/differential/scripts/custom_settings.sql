-- A custom setting stays defined, with an empty value, after its value has ended.
SELECT current_setting('app.never', true);
BEGIN;
SET LOCAL app.local = 'a';
COMMIT;
SHOW app.local;
SELECT set_config('app.implicit', 'a', true);
SELECT current_setting('app.implicit');
BEGIN;
SET app.rolled_back = 'a';
ROLLBACK;
SHOW app.rolled_back;
BEGIN;
SAVEPOINT s;
SET app.saved = 'a';
ROLLBACK TO s;
SHOW app.saved;
SET app.failed = 'a';
SELECT 1 / 0;
COMMIT;
SELECT current_setting('app.saved'), current_setting('app.failed');
DO $$
BEGIN
  BEGIN
    PERFORM set_config('app.handled', 'a', false);
    RAISE 'undo';
  EXCEPTION WHEN others THEN
    ASSERT current_setting('app.handled') = '';
  END;
END $$;
CREATE FUNCTION fail() RETURNS int LANGUAGE plpgsql SET app.own = 'a' AS $$BEGIN SET app.nested = 'a'; RAISE 'undo'; END$$;
SELECT fail();
SELECT current_setting('app.own', true), current_setting('app.nested', true);
SET app.reset = 'a';
RESET ALL;
SHOW app.reset;
SET app.discarded = 'a';
DISCARD ALL;
SELECT current_setting('app.discarded'), current_setting('app.local'), current_setting('app.never', true);
