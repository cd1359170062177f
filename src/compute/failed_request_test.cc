#include <gtest/gtest.h>

#include "compute/testing/client_messages.h"
#include "sql/session/testing/test_database.h"

namespace tusker::compute {
namespace {

TEST(BlockScannerTest, FindsTheLastEffect) {
  using enum BlockEffect;
  const std::pair<std::string, BlockEffect> cases[] = {
      {"begin", kOpens},
      {"/* a /* ; */ commit; */ -- end\n;START TRANSACTION -- x", kOpens},
      {"SELECT 4/2-1; BEGIN; SELECT 1", kOpens},
      {"BEGIN; SELECT ';commit', \";commit\", E'\\';commit''\\';end', $$;commit$$, $a$$$;end$b$$a$", kOpens},
      {"SELECT '\\', $1, a$b$, $$$$, $a$a$ $a$; BEGIN", kOpens},
      {"BEGIN; ROLLBACK WORK TO s; COMMIT AND CHAIN", kOpens},
      {"BEGIN; CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT 1; END", kOpens},
      {"BEGIN; CREATE PROCEDURE p() BEGIN ATOMIC END; END", kCloses},
      {"BEGIN; COMMIT AND NO CHAIN;", kCloses},
      {"BEGIN;/**/ABORT", kCloses},
      {"beginning; SELECT begin; DO $$; BEGIN END $$ /*/;begin*/", kNone},
  };
  for (const auto& [text, expected] : cases) {
    BlockScanner scanner;
    scanner.Scan(text + '\0');
    EXPECT_EQ(scanner.GetEffect(), expected) << text;
  }
}

class FailedRequestTest : public testing::Test {
 protected:
  // Refuses the first message of `input` when `arrived_bytes` of it have arrived, and then sends the rest.
  static std::string Refuse(DirectSession& session, std::string_view input, size_t arrived_bytes) {
    std::string output;
    session.FailRequest({{sqlstate::kQueryCanceled, "canceled"}, input.substr(0, arrived_bytes)}, output);
    return SummarizeMessages(output + session.Exchange(input.substr(arrived_bytes)));
  }

  // Discards the replies to `earlier_input`, and then sends `later_input`.
  static std::string DiscardReplies(DirectSession& session, const std::string& earlier_input,
                                    std::string_view later_input) {
    std::string output;
    const size_t consumed_bytes = session.Process(earlier_input, output).consumed_bytes;
    session.FailRequest({.error = {sqlstate::kSystemError, "timeout"}, .commit_point = UINT64_MAX}, output);
    return SummarizeMessages(output +
                             session.Exchange(earlier_input.substr(consumed_bytes).append(later_input)));
  }

  std::string Exchange(const std::string& input) { return SummarizeMessages(session_.Exchange(input)); }

  const std::string sync_ = MakeMessage('S');
  sql::TestDatabase database_;
  DirectSession session_{database_.GetDatabase()};
};

TEST_F(FailedRequestTest, BlockIsOpenAfterAFailureAtAnyByte) {
  const std::string select = MakeExtendedQuery("SELECT 1");
  const auto run = [&](std::string_view name) { return MakeBind("", name) + MakeExecute("") + sync_; };
  const std::pair<std::string, bool> cases[] = {
      {MakeQuery("/* comment */ BEGIN"), true},
      {MakeQuery("SELECT 1; BEGIN; SELECT 2"), true},
      {select + MakeExtendedQuery("/* comment */ BEGIN") + select + sync_, true},
      {MakeParse("b", "BEGIN") + sync_ + run("b"), true},
      {select + sync_ + MakeParse("", "BEGIN") + sync_ + MakeDescribe('S', "") + run(""), true},
      {MakeParse("b", "BEGIN") + MakeBind("p", "b") + select + MakeExecute("p") + sync_, true},
      {MakeParse("s", "SELECT 1") + sync_ + MakeBind("", "s") + MakeExtendedQuery("BEGIN") + sync_, true},
      {MakeMessage('C', {"Sone\0", 5}) + MakeParse("one", "BEGIN") + sync_ + run("one"), true},
      {select + run("begin"), true},
      {MakeQuery("SELECT '; BEGIN' AS begin"), false},
      {MakeParse("b", "BEGIN") + run("one"), false},
      {MakeBind("", "begin") + select + sync_, false},
      {MakeParse("", "BEGIN") + sync_ + MakeParse("", "SELECT 1") + sync_ + run(""), false},
  };
  for (const auto& [input, opens_block] : cases) {
    for (size_t offset = 0, size_bytes = 0; offset < input.size(); offset += size_bytes) {
      const std::string rest = input.substr(offset);
      size_bytes = pgwire::GetMessageSize(rest, SIZE_MAX);
      // The last iteration discards replies instead.
      for (size_t arrived_bytes = pgwire::kMessageHeaderBytes; arrived_bytes <= size_bytes + 1;
           ++arrived_bytes) {
        DirectSession session(database_.GetDatabase());
        session.Exchange(MakeParse("one", "SELECT 1") + MakeParse("begin", "BEGIN") + sync_);
        std::string replies;
        if (arrived_bytes <= size_bytes) {
          session.Exchange(input.substr(0, offset));
          replies = Refuse(session, rest, arrived_bytes);
        } else {
          replies = DiscardReplies(session, input.substr(0, offset + size_bytes), rest.substr(size_bytes));
        }
        ASSERT_EQ(replies.ends_with("Z(I)"), !opens_block)
            << testing::PrintToString(input) << " at " << offset << " + " << arrived_bytes << ": " << replies;
        ASSERT_EQ(replies.substr(replies.size() - 4, 2), "Z(");
      }
    }
  }
}

TEST_F(FailedRequestTest, EndOfAQueryThatHasHadItsErrorSharesNoOutputWithTheNextRequest) {
  const std::string query = MakeQuery("SELECT 1");
  constexpr size_t kArrivedBytes = pgwire::kMessageHeaderBytes + 1;
  std::string output;
  session_.FailRequest({{sqlstate::kQueryCanceled, "canceled"}, query.substr(0, kArrivedBytes)}, output);
  EXPECT_EQ(SummarizeMessages(std::exchange(output, {})), "E(57014)");
  const auto result = session_.Process(query.substr(kArrivedBytes) + query, output);
  EXPECT_EQ(SummarizeMessages(output), "Z(I)");
  EXPECT_EQ(result.consumed_bytes, query.size() - kArrivedBytes);
  EXPECT_EQ(result.status, TurnStatus::kOutputFull);
  EXPECT_EQ(DiscardReplies(session_, query, ""), "E(58000) Z(I)");
}

TEST_F(FailedRequestTest, DiscardedWholeTransactionLeavesNoBlock) {
  EXPECT_EQ(Refuse(session_, MakeQuery("SELECT 1; BEGIN; COMMIT"), 5), "E(57014) Z(I)");
  EXPECT_EQ(Refuse(session_, MakeExtendedQuery("BEGIN") + MakeExtendedQuery("END") + sync_, 5),
            "E(57014) Z(I)");
}

TEST_F(FailedRequestTest, FailedBlockHasTheModesOfItsDiscardedBegin) {
  EXPECT_EQ(Refuse(session_, MakeQuery("BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY"), 11),
            "E(57014) Z(E)");
  EXPECT_EQ(Exchange(MakeQuery("ROLLBACK AND CHAIN; SHOW transaction_isolation; SHOW transaction_read_only")),
            "C(ROLLBACK) T D(read committed) C(SHOW) T D(on) C(SHOW) Z(T)");
}

TEST_F(FailedRequestTest, UnfinishedStatementsOfAQueryStringAreClassified) {
  EXPECT_EQ(DiscardReplies(session_, MakeQuery("BEGIN; END; SELECT generate_series(1, 20000)"), ""),
            "E(58000) Z(I)");
  EXPECT_EQ(DiscardReplies(session_, MakeQuery("SELECT 1; SELECT generate_series(1, 20000); BEGIN"), ""),
            "E(58000) Z(E)");
}

TEST_F(FailedRequestTest, ClientErrorBeforeBeginOpensNoBlock) {
  EXPECT_EQ(Exchange(MakeQuery("SELECT missing; BEGIN")), "E(42703) Z(I)");
  EXPECT_EQ(Exchange(MakeBind("", "missing") + MakeExtendedQuery("BEGIN") + sync_), "E(26000) Z(I)");
}

TEST_F(FailedRequestTest, BeginIsLostIfItIsPreparedInABlockThatTheServerHasFailed) {
  const std::string later_requests =
      MakeParse("b", "BEGIN") + sync_ + MakeQuery("END") + MakeBind("", "b") + MakeExecute("") + sync_;
  EXPECT_TRUE(Exchange(MakeQuery("BEGIN; SELECT missing") + later_requests).ends_with("E(26000) Z(I)"));
  EXPECT_TRUE(Refuse(session_, MakeQuery("BEGIN") + later_requests, 5).ends_with("E(26000) Z(E)"));
}

TEST_F(FailedRequestTest, LostBeginIsForgottenOnceTheClientHasRemovedIt) {
  const std::pair<std::string, std::string> cases[] = {
      {"", MakeQuery("SELECT 1")},
      {"", MakeParse("", "SELEC") + sync_},
      {"", MakeMessage('C', {"S\0", 2}) + sync_},
      {"b", MakeQuery("DEALLOCATE ALL")},
      {"b", MakeQuery("DISCARD ALL")},
  };
  for (const auto& [name, removal] : cases) {
    const std::string execution = MakeBind("", name) + MakeExecute("") + sync_;
    Refuse(session_, MakeParse(name, "BEGIN") + sync_, 5);
    Exchange(removal);
    EXPECT_EQ(Exchange(execution), "E(26000) Z(I)") << removal;
    Exchange(MakeQuery("ROLLBACK"));
  }
}

TEST_F(FailedRequestTest, RefusedParseDoesNotLeaveThePreviousUnnamedStatement) {
  Exchange(MakeParse("", "SELECT 1") + sync_);
  EXPECT_EQ(
      Refuse(session_, MakeParse("", "SELECT 2") + sync_ + MakeBind("", "") + MakeExecute("") + sync_, 5),
      "E(57014) Z(I) E(26000) Z(I)");
}

TEST_F(FailedRequestTest, StatementWhoseParseTheServerHasFailedCanBeBoundOrParsedAgain) {
  const auto run = [&](std::string_view name) { return MakeBind("", name) + MakeExecute("") + sync_; };
  const std::string refused = MakeParse("refused", "SELECT 1");
  EXPECT_EQ(Refuse(session_, refused + MakeParse("skipped", "SELECT 2") + sync_, refused.size()),
            "E(57014) Z(I)");
  std::string discarded = MakeParse("discarded", "SELECT 3");
  for (const char* name : {"reused", "invalid", "replaced", "closed"})
    discarded += MakeParse(name, "SELECT 4");
  EXPECT_EQ(DiscardReplies(session_, discarded + sync_, ""), "E(58000) Z(I)");
  EXPECT_EQ(Exchange(MakeQuery("SELECT count(*) FROM pg_prepared_statements; EXECUTE refused")),
            "T D(0) C(SELECT 1) E(26000) Z(I)");
  EXPECT_EQ(Exchange(run("refused") + run("skipped")), "2 D(1) C(SELECT 1) Z(I) 2 D(2) C(SELECT 1) Z(I)");
  EXPECT_EQ(Exchange(MakeDescribe('S', "discarded") + run("discarded")), "t T 2 D(3) C(SELECT 1) Z(I)");
  EXPECT_EQ(Exchange(refused + sync_), "E(42P05) Z(I)");
  EXPECT_EQ(Exchange(MakeParse("reused", "SELECT 5") + run("reused")), "1 2 D(5) C(SELECT 1) Z(I)");
  EXPECT_EQ(Exchange(MakeParse("invalid", "SELEC") + MakeParse("replaced", "SELECT 6") + sync_),
            "E(42601) Z(I)");
  EXPECT_EQ(Exchange(MakeQuery("DEALLOCATE closed")), "C(DEALLOCATE) Z(I)");
  for (const char* name : {"invalid", "replaced", "closed"}) EXPECT_EQ(Exchange(run(name)), "E(26000) Z(I)");
}

TEST_F(FailedRequestTest, FailedParsesOfASessionAreLimited) {
  std::string request;
  for (int index = 0; index < 33; ++index) request += MakeParse(std::to_string(index), "SELECT 1");
  Refuse(session_, request + sync_, MakeParse("0", "SELECT 1").size());
  EXPECT_EQ(Exchange(MakeBind("", "31") + MakeBind("", "32") + sync_), "2 E(26000) Z(I)");
}

TEST_F(FailedRequestTest, RefusedStringKeepsTheWorkBeforeItsSavepoint) {
  Exchange(MakeQuery("BEGIN; CREATE TABLE t (id int); SAVEPOINT s; INSERT INTO t VALUES (1)"));
  const std::string request = MakeQuery("RELEASE s; SAVEPOINT s; INSERT INTO t VALUES (2)");
  for (const size_t arrived_bytes : {request.size(), request.size() - 5}) {
    EXPECT_EQ(Refuse(session_, request, arrived_bytes), "C(RELEASE) C(SAVEPOINT) E(57014) Z(E)");
    EXPECT_EQ(Exchange(MakeQuery("ROLLBACK TO s; TABLE t")), "C(ROLLBACK) T D(1) C(SELECT 1) Z(T)");
  }
}

TEST_F(FailedRequestTest, SkippedSavepointOfAUsedNameLosesTheBlock) {
  for (const std::string& request :
       {MakeQuery("SAVEPOINT S"), MakeExtendedQuery("SAVEPOINT \"s\"") + sync_}) {
    Exchange(MakeQuery("BEGIN; SAVEPOINT s; CREATE TABLE t (id int)"));
    EXPECT_EQ(Refuse(session_, request, pgwire::GetMessageSize(request, SIZE_MAX)), "E(57014) Z(E)");
    EXPECT_EQ(Exchange(MakeQuery("ROLLBACK TO s") + MakeQuery("COMMIT")), "E(3B001) Z(E) E(58000) Z(I)");
  }
}

TEST_F(FailedRequestTest, PortalOfAFailedBlockReportsTheBlock) {
  Exchange(MakeQuery("BEGIN") + MakeParse("", "SELECT 1") + MakeBind("p", "") + sync_ + MakeQuery("SELEC"));
  EXPECT_EQ(Exchange(MakeExecute("p") + sync_), "E(25P02) Z(E)");
}

}  // namespace
}  // namespace tusker::compute
