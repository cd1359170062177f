#include <gtest/gtest.h>

#include <deque>

#include "compute/testing/client_messages.h"
#include "io/fiber.h"
#include "sql/session/testing/test_database.h"

namespace tusker::compute {
namespace {

using namespace std::string_literals;

class ProtocolSessionTest : public testing::Test {
 protected:
  ProtocolSessionTest() {
    Exchange(MakeQuery("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)"));
  }

  std::string Exchange(const std::string& input) { return SummarizeMessages(session_.Exchange(input)); }

  const std::string sync_ = MakeMessage('S');
  sql::TestDatabase database_;
  DirectSession session_{database_.GetDatabase()};
};

TEST_F(ProtocolSessionTest, SimpleQuery) {
  EXPECT_EQ(Exchange(MakeQuery("SELECT 1, NULL; BEGIN")), "T D(1|NULL) C(SELECT 1) C(BEGIN) Z(T)");
  EXPECT_EQ(Exchange(MakeQuery(" ; ")), "I Z(T)");
  EXPECT_EQ(Exchange(MakeQuery("SELEC")), "E(42601) Z(E)");
  EXPECT_EQ(Exchange(MakeQuery("END")), "C(ROLLBACK) Z(I)");
}

TEST_F(ProtocolSessionTest, ErrorSkipsToSyncAndRollsBackThePipeline) {
  EXPECT_EQ(
      Exchange(MakeExtendedQuery("INSERT INTO t VALUES (4)") + MakeExtendedQuery("INSERT INTO t VALUES (1)") +
               MakeExtendedQuery("SELECT 1") + sync_ + MakeExtendedQuery("SELECT count(*) FROM t") + sync_),
      "1 2 C(INSERT 0 1) 1 2 E(23505) Z(I) 1 2 D(3) C(SELECT 1) Z(I)");
}

TEST_F(ProtocolSessionTest, PortalsSuspendAndEndWithTheirTransaction) {
  EXPECT_EQ(Exchange(MakeParse("s", "SELECT id FROM t WHERE id >= $1 ORDER BY id") + MakeDescribe('S', "s") +
                     MakeBind("a", "s", {"1"}) + MakeBind("b", "s", {"3"}) + MakeExecute("a", 2) +
                     MakeExecute("b") + MakeExtendedQuery("DELETE FROM t") + MakeExecute("a", 2) +
                     MakeExecute("a") + sync_),
            "1 t T 2 2 D(1) D(2) s D(3) C(SELECT 1) 1 2 C(DELETE 3) D(3) C(SELECT 1) C(SELECT 0) Z(I)");
  EXPECT_EQ(Exchange(MakeExecute("a") + sync_), "E(34000) Z(I)");
}

TEST_F(ProtocolSessionTest, SuspendedModificationIsComplete) {
  EXPECT_EQ(
      Exchange(MakeParse("", "DELETE FROM t RETURNING id") + MakeBind("", "") + MakeExecute("", 1) + sync_),
      "1 2 D(1) s Z(I)");
  EXPECT_EQ(Exchange(MakeQuery("SELECT count(*) FROM t")), "T D(0) C(SELECT 1) Z(I)");
}

TEST_F(ProtocolSessionTest, FailedBlockKeepsItsModesAndItsBoundRollback) {
  EXPECT_EQ(Exchange(MakeQuery("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY; SELECT missing")),
            "C(BEGIN) E(42703) Z(E)");
  EXPECT_EQ(Exchange(MakeParse("", "ROLLBACK AND CHAIN") + MakeBind("", "") + sync_), "1 2 Z(E)");
  EXPECT_EQ(Exchange(MakeExecute("") + sync_), "C(ROLLBACK) Z(T)");
  EXPECT_EQ(Exchange(MakeQuery("SHOW transaction_isolation; DELETE FROM t")),
            "T D(read committed) C(SHOW) E(25006) Z(E)");
}

TEST_F(ProtocolSessionTest, CopyIn) {
  EXPECT_EQ(Exchange(MakeQuery("COPY t FROM STDIN; SELECT 1")), "G");
  EXPECT_EQ(Exchange(MakeMessage('d', "4\n5") + sync_ + MakeMessage('d', "0\n") + MakeMessage('c')),
            "C(COPY 2) T D(1) C(SELECT 1) Z(I)");
  EXPECT_EQ(Exchange(MakeExtendedQuery("COPY t FROM STDIN") + sync_ + MakeMessage('d', "6\n") +
                     MakeMessage('f', "stop\0"s) + MakeMessage('d', "7\n") + sync_),
            "1 2 G E(57014) Z(I)");
  EXPECT_EQ(Exchange(MakeQuery("COPY t TO STDOUT")), "H d d d d d c C(COPY 5) Z(I)");
}

TEST_F(ProtocolSessionTest, MalformedBodyIsAnErrorAndMalformedFrameIsFatal) {
  EXPECT_EQ(Exchange(MakeMessage('Q', "no terminator")), "E(08P01) Z(I)");
  EXPECT_EQ(Exchange(MakeMessage('B', "\0\0\xff\xff"s) + sync_), "E(08P01) Z(I)");
  EXPECT_EQ(Exchange(MakeParse("", "SELECT $1") + MakeBind("", "") + sync_), "1 E(08P01) Z(I)");
  EXPECT_EQ(Exchange(MakeQuery("SELECT '\xff'")), "E(22021) Z(I)");
  EXPECT_FALSE(session_.IsClosed());
  EXPECT_EQ(Exchange("?"), "E(08P01)");
  EXPECT_TRUE(session_.IsClosed());
}

TEST_F(ProtocolSessionTest, ReplacedOutputKeepsTheProtocolInStep) {
  std::string output;
  session_.Process(
      MakeQuery("SELECT 1") + MakeExtendedQuery("SELECT 2") + sync_ + MakeExtendedQuery("DELETE FROM t"),
      output);
  session_.FailRequest({.error = {sqlstate::kSystemError, "timeout"}, .commit_point = UINT64_MAX}, output);
  EXPECT_EQ(SummarizeMessages(output), "E(58000) Z(I) E(58000) Z(I) E(58000)");
  EXPECT_EQ(Exchange(MakeExtendedQuery("SELECT 3") + sync_ + MakeQuery("SELECT count(*) FROM t")),
            "Z(I) T D(3) C(SELECT 1) Z(I)");
}

TEST_F(ProtocolSessionTest, ResumptionRefusesStateWithAWrongSignature) {
  constexpr sql::StateHolder kHolder{"signing key", "tusker"};
  Exchange(MakeQuery("SET app.tenant = 'tenant_a'; PREPARE kept AS SELECT 'text_a'"));
  std::string changes;
  session_.AppendStateChanges(kHolder, changes);
  std::string reset;
  pgwire::AppendStateChange(reset, pgwire::StateKind::kReset);
  ASSERT_TRUE(changes.starts_with(reset));
  const std::string state = changes.substr(reset.size());
  const auto is_refused = [&](std::string_view entries, const sql::StateHolder& holder) {
    return DirectSession(database_.GetDatabase(), {.state = entries}, holder).IsClosed();
  };
  EXPECT_FALSE(is_refused(state, kHolder));
  EXPECT_TRUE(is_refused(state, {"another key", kHolder.user_name}));
  for (const std::string_view value : {"tenant_a", "text_a"}) {
    std::string modified_state = state;
    modified_state.at(state.find(value)) = 'x';
    EXPECT_TRUE(is_refused(modified_state, kHolder)) << value;
  }
}

TEST_F(ProtocolSessionTest, IdleSessionWithTwentyStatementsCostsAtMost512Bytes) {
  std::string prepare;
  for (int index = 0; index < 20; ++index) {
    prepare += MakeParse(fmt::format("statement_{}", index), fmt::format("SELECT id + {} FROM t", index));
  }
  Exchange(prepare + sync_);
  const memory::Accountant& accountant = database_.GetDatabase().GetAccountant();
  const int64_t used_bytes = accountant.GetUsedBytes();
  DirectSession session(database_.GetDatabase());
  session.Exchange(prepare + sync_);
  EXPECT_LE(accountant.GetUsedBytes() - used_bytes, 512);
}

TEST_F(ProtocolSessionTest, IdleSessionsDoNotFillMemoryWithUsedUnnamedStatements) {
  constexpr int64_t kCapBytes = 64 * kMiB;
  memory::Accountant& accountant = database_.GetDatabase().GetAccountant();
  accountant.SetCap(kCapBytes, kCapBytes);
  accountant.SetMaxStallNs(0);
  const std::string rerun = MakeBind("", "") + MakeExecute("") + sync_;
  std::deque<DirectSession> sessions;
  const auto wait_for_spills = [&] {
    const int64_t deadline_ns = io::GetMonotonicNs() + 10 * kSecond;
    while (accountant.GetUsedBytes(memory::Consumer::kPlans) >= kCapBytes / 3 &&
           io::GetMonotonicNs() < deadline_ns)
      io::SleepFor(kMillisecond);
  };
  for (const size_t comment_bytes : {60'000, 100'000}) {
    const std::string comment = "-- " + std::string(comment_bytes, 'x');
    for (int index = 0; index < 300; ++index) {
      DirectSession& session = sessions.emplace_back(database_.GetDatabase());
      const std::string text = fmt::format("SELECT 1 {} {}", comment, index);
      ASSERT_EQ(SummarizeMessages(session.Exchange(MakeExtendedQuery(text) + sync_)),
                "1 2 D(1) C(SELECT 1) Z(I)");
    }
    wait_for_spills();
    EXPECT_LT(accountant.GetUsedBytes(memory::Consumer::kPlans), kCapBytes / 3);
    for (DirectSession& session : sessions) {
      ASSERT_EQ(SummarizeMessages(session.Exchange(rerun)), "2 D(1) C(SELECT 1) Z(I)");
      wait_for_spills();
    }
    Exchange(MakeParse("", "SELECT 1 " + comment) + sync_);
    EXPECT_EQ(Exchange(rerun), "2 D(1) C(SELECT 1) Z(I)");
  }
  EXPECT_EQ(SummarizeMessages(sessions.front().Exchange(rerun)), "2 D(1) C(SELECT 1) Z(I)");
  Exchange(MakeExtendedQuery("SELECT 1") + sync_);
  EXPECT_EQ(Exchange(rerun), "2 D(1) C(SELECT 1) Z(I)");
}

}  // namespace
}  // namespace tusker::compute
