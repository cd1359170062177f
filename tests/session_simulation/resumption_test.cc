// Random transactions in both protocols, with crashes between any two messages.
#include <gtest/gtest.h>

#include "compute/testing/client_messages.h"
#include "sql/session/testing/test_database.h"
#include "tests/session_simulation/crashing_session.h"
#include "tests/session_simulation/mutation.h"

namespace tusker::simulation {
namespace {

using compute::MakeExtendedQuery;
using compute::MakeMessage;
using compute::MakeQuery;

constexpr int kTransactionCount = 1500;

bool Contains(std::string_view text, std::string_view part) { return text.find(part) != text.npos; }

// Like a pipelining client, it sends all of a transaction whatever the replies are.
class CheckedClient {
 public:
  explicit CheckedClient(uint64_t seed) : random_(seed) {
    Connect();
    session_->Exchange(MakeQuery("CREATE TABLE t (id int); CREATE INDEX ON t (id); CREATE SEQUENCE s"));
  }

  // Returns the first violation, or an empty string.
  std::string RunTransactions() {
    for (int id = 1; id <= kTransactionCount && violation_.empty(); ++id) {
      replies_.clear();
      if (Choose(20)) {
        CheckUnresumableState();
      } else if (Choose(10)) {
        CheckStatementAndSequence(id);
      } else {
        CheckTransaction(id);
      }
      if (id % 5 == 0 && violation_.empty()) CheckMove(id);
    }
    return violation_;
  }

 private:
  bool Choose(int one_in) { return random_() % one_in == 0; }

  void Connect() {
    session_ = std::make_unique<CrashingSession>(database_.GetDatabase(), random_);
    setting_ = 0;
    session_->Exchange(MakeQuery("SET app.id = 0") + compute::MakeParse("commit", "COMMIT") +
                       MakeMessage('S'));
  }

  void Require(bool condition, std::string_view rule) {
    if (!condition && violation_.empty()) violation_ = fmt::format("{}: {}", rule, replies_);
  }

  // Returns false if the session has ended.
  bool Send(std::string_view input, bool may_close = false) {
    const int crash_count = Choose(3) ? 1 + static_cast<int>(Choose(3)) : 0;
    const std::optional<std::string> replies = session_->Exchange(input, crash_count);
    Require(replies.has_value() || may_close, "closed");
    replies_ += replies.value_or("") + " ";
    return replies.has_value();
  }

  bool ReturnsValue(std::string_view text, int expected) {
    return Contains(session_->Exchange(MakeQuery(text)).value_or(""), fmt::format("D({})", expected));
  }

  std::string MakeRequest(std::string_view text) {
    if (text == "COMMIT" && Choose(3))
      return compute::MakeBind("", "commit") + compute::MakeExecute("") + MakeMessage('S');
    return Choose(2) ? MakeQuery(text) : MakeExtendedQuery(text) + MakeMessage('S');
  }

  void CheckTransaction(int id) {
    const std::string insert = fmt::format("INSERT INTO t VALUES ({})", id);
    const bool changes_setting = Choose(3);
    const bool is_block = !Choose(3);
    const bool should_commit = !is_block || !Choose(5);
    std::vector<std::string> parts;
    if (is_block) parts.push_back(MakeRequest("BEGIN"));
    for (const std::string& text :
         {insert, changes_setting ? fmt::format("SET app.id = {}", id) : "SELECT", insert})
      parts.push_back(is_block ? MakeRequest(text) : MakeExtendedQuery(text) + MakeMessage('H'));
    parts.push_back(is_block ? MakeRequest(should_commit ? "COMMIT" : "ROLLBACK") : MakeMessage('S'));
    std::string pipeline;
    for (size_t index = 0; index + 1 < parts.size(); ++index) {
      pipeline += parts[index];
      // Outside a block, or after an unanswered BEGIN, each unanswered statement has an unknown outcome.
      const bool may_close =
          changes_setting && (is_block ? index >= 2 && pipeline.starts_with(parts[0]) : index >= 1);
      if (!Choose(3) && !Send(std::exchange(pipeline, {}), may_close)) return Connect();
    }
    const size_t end_offset = replies_.size();
    if (!Send(pipeline + parts.back(), /*may_close=*/changes_setting && (should_commit || !pipeline.empty())))
      return Connect();
    if (!violation_.empty()) return;

    Require(std::ranges::count(replies_, 'Z') == (is_block ? std::ssize(parts) : 1), "ready count");
    Require(replies_.ends_with("Z(I) "), "open block");
    Require(
        !is_block || !pipeline.empty() || changes_setting || !Contains(replies_.substr(end_offset), "08007"),
        "unknown outcome");
    const bool is_acknowledged =
        should_commit && !Contains(replies_, "E(") && !Contains(replies_, "ROLLBACK");
    const std::string count_query = fmt::format("SELECT count(*) FROM t WHERE id = {}", id);
    Require(ReturnsValue(count_query, is_acknowledged ? 2 : 0) ||
                (should_commit && Contains(replies_, "08007") && ReturnsValue(count_query, 2)),
            "rows");
    Require(is_acknowledged || !should_commit || Contains(replies_, "40001") || Contains(replies_, "08007"),
            "silent rollback");
    if (changes_setting && ReturnsValue(count_query, 2)) setting_ = id;
    Require(ReturnsValue("SHOW app.id", setting_), "setting");
  }

  void CheckStatementAndSequence(int id) {
    Send(MakeRequest(fmt::format("PREPARE p{} AS SELECT {}", id, id)) +
         MakeQuery(fmt::format("SELECT setval('s', {})", id)));
    Send("");
    if (!violation_.empty()) return;
    Require(ReturnsValue(fmt::format("EXECUTE p{}", id), id) == Contains(replies_, "C(PREPARE)"),
            "statement");
    Require(ReturnsValue("SELECT currval('s')", id) == Contains(replies_, "C(SELECT 1)"), "currval");
    if (Choose(4))
      session_->Exchange(MakeQuery("DEALLOCATE ALL") + compute::MakeParse("commit", "COMMIT") +
                         MakeMessage('S'));
  }

  // Unlike a crash, a move keeps an unnamed statement whose Parse the client has not waited for.
  void CheckMove(int id) {
    const std::string execution = compute::MakeBind("", "") + compute::MakeExecute("") + MakeMessage('S');
    const bool is_copied = id % 2 == 0;
    session_->Exchange(compute::MakeParse("", fmt::format("SELECT {}", id)) +
                       (is_copied ? MakeMessage('S') : execution));
    Require(session_->TryMoveAsCopy(), "copy");
    // The copy must also be current afterwards.
    if (id % 3 == 0) Require(session_->ResumeOnNextCompute(), "closed");
    replies_ = session_->Exchange(execution).value_or("");
    Require(Contains(replies_, fmt::format("D({})", id)), "moved statement");
    Require(ReturnsValue("SHOW app.id", setting_), "moved setting");
  }

  void CheckUnresumableState() {
    const bool is_lock = Choose(2);
    session_->Exchange(MakeRequest(is_lock ? "SELECT pg_advisory_lock(1)" : "LISTEN jobs"));
    Require(!session_->TryMoveAsCopy(), is_lock ? "lost lock" : "lost channel");
    Require(!session_->Exchange(MakeRequest("SELECT"), /*crash_count=*/1),
            is_lock ? "lost lock" : "lost channel");
    Connect();
  }

  std::mt19937_64 random_;
  sql::TestDatabase database_;
  std::unique_ptr<CrashingSession> session_;
  std::string replies_;
  std::string violation_;
  int setting_ = 0;
};

TEST(ResumptionTest, RandomCrashesKeepEveryRule) {
  for (uint64_t seed = 1; seed <= 3; ++seed) EXPECT_EQ(CheckedClient(seed).RunTransactions(), "") << seed;
}

TEST(ResumptionTest, EveryMutationIsCaught) {
  for (const auto& [name, rule] : std::initializer_list<std::pair<const char*, const char*>>{
           {"resume_lock_holder", "lost lock"},
           {"resume_listener", "lost channel"},
           {"skip_session_mark", "setting"},
           {"move_without_unnamed_statement", "moved statement"},
           {"presume_abort", "rows"},
           {"forget_lost_block", "rows"},
           {"forget_implicit_transaction", "rows"},
           {"deny_unknown_commit", "rows"},
           {"repeat_unanswered_request", "rows"}}) {
    const Mutation mutation(name);
    const std::string violation = CheckedClient(/*seed=*/1).RunTransactions();
    EXPECT_TRUE(violation.starts_with(rule)) << name << ": " << violation;
  }
}

}  // namespace
}  // namespace tusker::simulation
