#include "sql/parser/literal_scanner.h"

#include <gtest/gtest.h>

#include <string>

namespace tusker::sql {
namespace {

// Shows a literal as ? and the number of its kind.
std::string GetReadableKey(std::string_view text) {
  ScannedStatement scanned;
  if (!ScanLiterals(text, scanned)) return "refused";
  std::string& key = scanned.key;
  for (size_t offset = key.find('\0'); offset != std::string::npos; offset = key.find('\0')) {
    key[offset] = '?';
    key[offset + 1] += '0';
  }
  return key;
}

TEST(LiteralScannerTest, PutsTheTypeOfEachLiteralInTheKey) {
  EXPECT_EQ(GetReadableKey("SELECT 2147483647, -2147483649, 9223372036854775809, .5, 1e-3, 'a''b';"),
            "SELECT ?1, -?2, ?3, ?3, ?3, ?4;");
}

TEST(LiteralScannerTest, KeepsEverythingElseInTheKey) {
  for (const std::string_view text :
       {"select a1, b$2, \"x'1\" -- it's 1\n", "select /* 1 /* ' */ 2 */ a", R"(select E'\'1', x'1f', U&'1')",
        "select $a$ '1' $$ $a$", "select -2147483648, -9223372036854775808"}) {
    EXPECT_EQ(GetReadableKey(text), text);
  }
}

TEST(LiteralScannerTest, RefusesTextWhoseLiteralsItCannotSeparate) {
  for (const std::string_view text : {"", "BEGIN", "SELECT $1", "SELECT 1; SELECT 2", "SELECT 'a'\n'b'",
                                      "SELECT 'a", "SELECT 1a", "SELECT 1..2", "SELECT 1 /*"}) {
    EXPECT_EQ(GetReadableKey(text), "refused") << text;
  }
  EXPECT_EQ(GetReadableKey(std::string_view("SELECT \0\1", 9)), "refused");
}

}  // namespace
}  // namespace tusker::sql
