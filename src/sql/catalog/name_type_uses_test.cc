#include "sql/catalog/name_type_uses.h"

#include <gtest/gtest.h>

namespace tusker::sql {
namespace {

TEST(NameTypeUsesTest, FindsEachPositionOfTheType) {
  for (const char* body : {
           "SELECT lower($1::name)",
           "SELECT lower($1 :: /* comment */ NAME)",
           "SELECT lower($1::\"name\")",
           "SELECT lower($1::pg_catalog.name)",
           "SELECT lower($1::\"pg_catalog\".\"name\")",
           "SELECT lower(CAST($1 AS name))",
           "SELECT CAST($1 AS name[])",
           "SELECT CAST($1 AS name ARRAY)",
           "SELECT CAST($1 AS _name)",
           "SELECT lower(name($1))",
           "SELECT name 'a' || $1",
           "SELECT name $$a$$ || $1",
           "SELECT x FROM json_to_record($1) j (x name)",
           "SELECT 1 FROM json_to_record($1) j (x int, return name)",
           "DECLARE login name := $1; BEGIN RETURN lower(login); END",
           "DECLARE \"select\" name; BEGIN END",
           "DECLARE login CONSTANT name := $1; BEGIN END",
           "DECLARE logins _name; BEGIN END",
           "DECLARE x int; perform name; BEGIN END",
           "DECLARE x int; loop name; BEGIN END",
           "SELECT lower($1::U&\"name\")",
           "DECLARE x int; distinct name; BEGIN END",
           "DECLARE c CURSOR (login name) FOR SELECT login; BEGIN END",
           "BEGIN DECLARE set name; BEGIN END; END",
           "BEGIN EXECUTE 'SELECT $1::' || 'name'; END",
           "SELECT 'unterminated $1::name",
       })
    EXPECT_TRUE(MayUseNameType(body)) << body;
}

TEST(NameTypeUsesTest, IgnoresOtherUsesOfTheWord) {
  for (const char* body : {
           "SELECT lower(first_name)",
           "SELECT lower(name)",
           "SELECT name",
           "SELECT lower(_name) || \"name\" || name::text",
           "SELECT $1->>'name' -- The name.",
           "SELECT /* x name */ person.name AS name FROM person WHERE name = $1 AND name <> '' ORDER BY name",
           "DECLARE name text := $1; _name text; BEGIN name := trim(name); RETURN name; END",
           "BEGIN IF name IS NULL THEN RAISE 'no name'; END IF; SELECT 1 INTO name; RETURN name; END",
           "BEGIN RETURN CASE WHEN name = '' THEN name ELSE trim(both from name) END; END",
       })
    EXPECT_FALSE(MayUseNameType(body)) << body;
}

}  // namespace
}  // namespace tusker::sql
