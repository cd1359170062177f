#include "compute/reserve_classifier.h"

#include <gtest/gtest.h>

#include "compute/testing/client_messages.h"
#include "sql/session/testing/test_database.h"

namespace tusker::compute {
namespace {

using enum ReserveKind;

class ReserveClassifierTest : public testing::Test {
 protected:
  ReserveKind Classify(std::string_view input) {
    return ClassifyReserveRequest(session_.GetSession(), input);
  }

  const std::string sync_ = MakeMessage('S');
  sql::TestDatabase database_;
  DirectSession session_{database_.GetDatabase()};
};

TEST_F(ReserveClassifierTest, AdmitsOnlyStatementsThatCannotWait) {
  for (const char* text :
       {"SELECT 1", ";", "SET statement_timeout = 0; show timezone", "SELECT version(), now()"})
    EXPECT_EQ(Classify(MakeQuery(text)), kStandalone) << text;
  for (const char* text :
       {"SELECT pg_terminate_backend(1)",
        "SELECT pid, extract(epoch FROM now() - xact_start), left(query, 9), coalesce(state, '') FROM "
        "pg_catalog.pg_stat_activity WHERE state IS DISTINCT FROM 'idle' AND pid IN (1, 2) ORDER BY 2, 1",
        "SELECT count(*) FILTER (WHERE granted) FROM pg_locks l JOIN (SELECT 1 pid, 2) a USING (pid)"})
    EXPECT_EQ(Classify(MakeQuery(text)), kAdministration) << text;
  for (const char* text :
       {"SELECT FROM seat", "SELECT FROM pg_locks, seat", "SELECT FROM (seat CROSS JOIN pg_locks)",
        "SELECT FROM pg_locks JOIN seat ON true", "SELECT (TABLE seat)", "SELECT buy(1)",
        "SELECT pg_sleep(9)", "SELECT pg_advisory_lock(1)", "SELECT 1; LOCK seat", "SELECT 1 INTO seat",
        "SET CONSTRAINTS ALL IMMEDIATE", "BEGIN"})
    EXPECT_EQ(Classify(MakeQuery(text)), kNone) << text;
}

TEST_F(ReserveClassifierTest, RefusesUserObjectsWithTheNamesOfBuiltInOnes) {
  session_.Exchange(MakeQuery(R"(
      CREATE TABLE pg_seat (id int); CREATE SCHEMA audit;
      CREATE FUNCTION audit.log(text) RETURNS int LANGUAGE sql AS 'SELECT id FROM pg_seat';
      CREATE FUNCTION pg_wait() RETURNS void LANGUAGE sql AS 'SELECT pg_sleep(9)')"));
  for (const char* text : {"SELECT audit.log('sold')", "SELECT pg_wait()", "SELECT FROM pg_seat",
                           "SELECT tusker_check('pg_seat')", "SELECT pg_total_relation_size('pg_seat')"})
    EXPECT_EQ(Classify(MakeQuery(text)), kNone) << text;
  EXPECT_EQ(Classify(MakeQuery("SELECT lower('A') FROM pg_class")), kStandalone);
}

TEST_F(ReserveClassifierTest, AdmitsOnlyOneWholeRequest) {
  session_.Exchange(MakeParse("sleep", "SELECT pg_sleep(9)") + MakeParse("one", "SELECT 1") + sync_);
  const std::string select = MakeExtendedQuery("SELECT 1");
  const std::string begin = MakeMessage(pgwire::kAnsweredBeginType) + MakeQuery("BEGIN");
  for (const std::string& request : {select + sync_, MakeBind("", "one") + MakeExecute("") + sync_,
                                     begin + MakeQuery("SELECT FROM pg_locks")}) {
    EXPECT_NE(Classify(request), kNone);
    EXPECT_EQ(Classify(request + request), kNone);
    for (size_t size_bytes = 0; size_bytes < request.size(); ++size_bytes)
      EXPECT_EQ(Classify(request.substr(0, size_bytes)), kNone);
  }
  EXPECT_EQ(Classify(select + MakeBind("", "sleep") + MakeExecute("") + sync_), kNone);
  EXPECT_EQ(Classify(select + MakeExecute("other") + sync_), kNone);
  EXPECT_EQ(Classify(begin + select + sync_), kNone);
}

}  // namespace
}  // namespace tusker::compute
