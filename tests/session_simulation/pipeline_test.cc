// Random pipelines that are cut at any message, with Flush, early replies, lock waits, timeouts, a lost
// quorum, a hung gateway and up to two crashes. The replies, the saved rows and the session's state must keep
// the rules of docs/sessions.md.
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>
#include <span>

#include "compute/testing/client_messages.h"
#include "sql/session/testing/test_database.h"
#include "tests/session_simulation/crashing_session.h"
#include "tests/session_simulation/mutation.h"

namespace tusker::simulation {
namespace {

using compute::MakeMessage;
using compute::MakeQuery;

constexpr uint64_t kSeedCount = 5;
constexpr int kScriptCount = 4000;
constexpr std::string_view kSchema = R"(
    CREATE TABLE t (id int PRIMARY KEY);
    CREATE FUNCTION enter(id int) RETURNS text LANGUAGE sql AS $$
      SELECT set_config('app.id', id::text, false) || set_config('application_name', id::text, false) $$;
    CREATE PROCEDURE save(id int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO t VALUES (id); COMMIT; PERFORM FROM t LIMIT 1; END $$)";

enum class Kind : uint8_t {
  kBegin,
  kCommit,
  kRollback,
  kSavepoint,
  kRelease,
  kRollbackTo,
  kReset,
  // The rest are ordinary statements.
  kSetLocal,
  kChange,  // Sets app.id and application_name to its id, in a request of its own.
  // The rest insert their id.
  kInsert,
  kLockedInsert,
  kChangingInsert,  // It is also a kChange.
  kCall,            // It commits by itself.
};

struct Statement {
  Kind kind;
  int id = 0;
  int transaction_id = 0;  // Its rows are saved together, or not at all. Zero: no such rule.
};
using Request = std::vector<Statement>;

struct Reply {
  std::vector<std::string> tags;
  std::vector<std::string> sqlstates;
  char status = 0;  // Zero if the session ended first.
};

std::string FormatStatement(const Statement& statement) {
  static const std::map<Kind, std::string_view> kFormats = {
      {Kind::kBegin, "BEGIN"},
      {Kind::kCommit, "COMMIT"},
      {Kind::kRollback, "ROLLBACK"},
      {Kind::kSavepoint, "SAVEPOINT s{}"},
      {Kind::kRelease, "RELEASE s{}"},
      {Kind::kRollbackTo, "ROLLBACK TO s{}"},
      {Kind::kReset, "RESET ALL"},
      {Kind::kSetLocal, "SET LOCAL application_name = 'local'"},
      {Kind::kChange, "SELECT enter({})"},
      {Kind::kInsert, "INSERT INTO t VALUES ({})"},
      {Kind::kLockedInsert, "INSERT INTO t SELECT {} FROM pg_advisory_xact_lock(1)"},
      {Kind::kChangingInsert, "INSERT INTO t VALUES ({}) RETURNING enter(id)"},
      {Kind::kCall, "CALL save({})"}};
  return fmt::format(fmt::runtime(kFormats.at(statement.kind)), statement.id);
}

class PipelineClient {
 public:
  explicit PipelineClient(uint64_t seed, bool has_lapses = false) : random_(seed), has_lapses_(has_lapses) {
    sql::RunSql(observer_, kSchema);
  }

  // Returns the first violation, or an empty string.
  std::string RunScripts() {
    for (int index = 0; index < kScriptCount && violation_.empty(); ++index) {
      if (session_ == nullptr) {
        session_ = std::make_unique<CrashingSession>(database_.GetDatabase(), random_);
        session_->TakeOutput();
        setting_ = reported_name_ = "";
      }
      GenerateRequests();
      const bool is_open = RunRequests();
      ParseReplies();
      const std::set<int> saved_ids = TakeSavedIds();
      CheckOutcomes(saved_ids);
      CheckCommits();
      CheckAtomicity(saved_ids);
      is_open ? CheckSessionState(saved_ids) : CheckEnding();
      if (!is_open || Choose(3)) session_.reset();
    }
    return violation_;
  }

  int GetLockWaitCount() const { return lock_wait_count_; }

 private:
  bool Choose(int one_in) { return random_() % one_in == 0; }

  void Require(bool condition, std::string_view rule) {
    if (condition || !violation_.empty()) return;
    violation_ = fmt::format("{}: {}\n{}", rule, compute::SummarizeMessages(output_), trace_);
  }

  void AddWrites(std::vector<Statement>& statements, int transaction_id) {
    for (int count = 1 + static_cast<int>(Choose(2)); count > 0; --count) {
      const Kind kind = Choose(8) ? Kind::kChangingInsert : Choose(6) ? Kind::kLockedInsert : Kind::kInsert;
      statements.push_back({kind, ++last_id_, transaction_id});
    }
  }

  void AddBlock(std::vector<Statement>& statements) {
    const int transaction_id = ++last_id_;
    statements.push_back({Kind::kBegin});
    if (Choose(4)) statements.push_back({Kind::kSetLocal});
    AddWrites(statements, transaction_id);
    if (Choose(3)) {
      const bool is_abandoned = Choose(2);
      statements.push_back({Kind::kSavepoint, transaction_id});
      AddWrites(statements, is_abandoned ? 0 : transaction_id);
      if (is_abandoned) statements.push_back({Kind::kRollbackTo, transaction_id});
      statements.push_back({Kind::kRelease, transaction_id});
    }
    if (Choose(2)) AddWrites(statements, transaction_id);
    statements.push_back({Choose(8) ? Kind::kRollback : Kind::kCommit});
  }

  void GenerateRequests() {
    requests_.clear();
    for (int count = 1 + static_cast<int>(random_() % 3); count > 0; --count) {
      std::vector<Statement> statements;
      if (Choose(6)) {
        requests_.push_back({{Choose(2) ? Kind::kCall : Kind::kChange, ++last_id_}});
        continue;
      }
      Choose(3) ? AddWrites(statements, 0) : AddBlock(statements);
      const int split_one_in = 1 + static_cast<int>(random_() % 3);
      for (const Statement& statement : statements) {
        if (requests_.empty() || requests_.back()[0].kind == Kind::kCall ||
            requests_.back()[0].kind == Kind::kChange || Choose(split_one_in))
          requests_.emplace_back();
        requests_.back().push_back(statement);
      }
    }
    requests_.push_back({{Kind::kRollback}});
    if (Choose(6)) requests_.push_back({{Kind::kReset}});
  }

  // Each part is sent whole.
  std::deque<std::string> EncodeRequests() {
    std::deque<std::string> parts;
    trace_.clear();
    is_mixed_.clear();
    for (const Request& request : requests_) {
      std::string text;
      for (const Statement& statement : request) text += FormatStatement(statement) + ";";
      const bool needs_sync = !is_mixed_.empty() && is_mixed_.back();
      const bool is_simple = !needs_sync && Choose(2);
      const bool is_mixed =
          !needs_sync && !is_simple && request.size() > 1 && &request != &requests_.back() && Choose(3);
      is_mixed_.push_back(is_mixed);
      trace_ += fmt::format("{} {}\n", is_simple ? "Query" : is_mixed ? "Mixed" : "Sync", text);
      if (is_simple) {
        parts.push_back(MakeQuery(text));
        continue;
      }
      for (const Statement& statement : std::span(request).first(request.size() - (is_mixed ? 1 : 0))) {
        parts.push_back(compute::MakeParse("", FormatStatement(statement)));
        parts.push_back(compute::MakeBind("", ""));
        // The documented end of a session with a BEGIN that is bound and has not run is tested elsewhere.
        if (statement.kind != Kind::kBegin) parts.push_back(Choose(8) ? MakeMessage('H') : "");
        parts.back() += compute::MakeExecute("");
        if (Choose(4)) parts.push_back(MakeMessage('H'));
      }
      parts.push_back(is_mixed ? MakeQuery(FormatStatement(request.back())) : MakeMessage('S'));
    }
    return parts;
  }

  void ReleaseLock() {
    sql::RunSql(observer_, "SELECT pg_advisory_unlock_all()");
    if (!session_->IsWaitingForLock()) return;
    session_->FinishLockWait();
    ++lock_wait_count_;
  }

  void RequireNoTableLock() {
    Require(sql::RunSql(observer_, "SELECT 'locked' FROM pg_locks WHERE relation = 't'::regclass").empty(),
            "kept lock");
  }

  // Returns false if the session has ended.
  bool RunRequests() {
    std::deque<std::string> parts = EncodeRequests();
    if (Choose(2)) sql::RunSql(observer_, "SELECT pg_advisory_lock(1)");
    int crash_count = static_cast<int>(random_() % 3);
    const bool has_timeouts = Choose(4);
    const bool loses_quorum = Choose(4);
    has_only_one_fault_ = crash_count == 1 && !has_timeouts && !loses_quorum && !has_lapses_;
    const size_t max_part_count = Choose(3) ? 2 : Choose(2) ? 10 : 100;
    const int deliver_one_in = Choose(2) ? 2 : 10;
    const int crash_one_in = Choose(2) ? 6 : 25;
    bool is_open = true;
    while (is_open && (!parts.empty() || session_->HasWork() || session_->GetUndeliveredCount() > 0)) {
      if (crash_count > 0 && Choose(crash_one_in)) {
        --crash_count;
        trace_ += "crash ";
        is_open = session_->ResumeOnNextCompute();
      } else if (has_lapses_ && Choose(12)) {
        trace_ += "lapse ";
        session_->LapseLease();
        is_open = !session_->IsClosed();
        RequireNoTableLock();
      } else if (session_->GetUndeliveredCount() > 0 && Choose(deliver_one_in)) {
        trace_ += "deliver ";
        session_->DeliverReplies(1);
      } else if (!parts.empty() && Choose(session_->HasWork() ? 4 : 2)) {
        std::string input;
        for (size_t count = 1 + random_() % max_part_count; count > 0 && !parts.empty();
             --count, parts.pop_front())
          input += parts.front();
        trace_ += fmt::format("send({} left) ", parts.size());
        session_->SendInput(input);
      } else if (session_->IsWaitingForLock()) {
        if (Choose(3)) ReleaseLock();
      } else if (session_->HasWork()) {
        const CrashingSession::TurnFaults faults{has_timeouts && Choose(4), loses_quorum && Choose(3),
                                                 Choose(2)};
        trace_ += fmt::format("turn({:d}{:d}) ", faults.expires_request, faults.discards_output);
        session_->RunTurn(faults);
        is_open = !session_->IsClosed();
      }
    }
    session_->DeliverReplies(session_->GetUndeliveredCount());
    ReleaseLock();
    output_ = session_->TakeOutput();
    return is_open;
  }

  // After an error for an extended message, everything up to the next Sync is one request.
  void MergeSkippedRequest() {
    const auto index = std::ssize(replies_) - 1;
    if (index >= std::ssize(requests_) || !is_mixed_[index] ||
        replies_.back().tags.size() + 1 >= requests_[index].size())
      return;
    std::ranges::copy(requests_[index + 1], std::back_inserter(requests_[index]));
    requests_.erase(requests_.begin() + index + 1);
    is_mixed_.erase(is_mixed_.begin() + index);
  }

  void ParseReplies() {
    replies_.assign(1, {});
    for (std::string_view rest = output_; !rest.empty();) {
      const std::string_view message = rest.substr(0, pgwire::GetMessageSize(rest, SIZE_MAX));
      rest.remove_prefix(message.size());
      pgwire::MessageReader body(message.substr(pgwire::kMessageHeaderBytes));
      if (message[0] == 'C') replies_.back().tags.emplace_back(body.ReadString());
      if (message[0] == 'E') {
        replies_.back().sqlstates.push_back(compute::SummarizeMessages(message).substr(2, 5));
        MergeSkippedRequest();
      }
      if (message[0] == 'S' && body.ReadString() == "application_name") reported_name_ = body.ReadString();
      if (message[0] != 'Z') continue;
      replies_.back().status = body.ReadByte();
      replies_.emplace_back();
    }
    Require(replies_.size() <= requests_.size() + 1, "ready count");
    replies_.resize(requests_.size());
    for (const Reply& reply : replies_)
      Require(reply.status == 0 || reply.sqlstates.size() <= 1, "two errors");
  }

  std::set<int> TakeSavedIds() {
    std::set<int> ids;
    for (const auto row :
         absl::StrSplit(sql::RunSql(observer_, "DELETE FROM t RETURNING id"), '\n', absl::SkipEmpty()))
      ids.insert(std::stoi(std::string(row)));
    return ids;
  }

  // An acknowledged write is saved. One that was refused or rolled back is not, unless the client got 08007.
  void CheckOutcomes(const std::set<int>& saved_ids) {
    std::vector<int> pending_ids;
    size_t savepoint_index = 0;
    const auto settle = [&](bool is_saved, size_t first_index = 0) {
      for (; pending_ids.size() > first_index; pending_ids.pop_back())
        Require(saved_ids.contains(pending_ids.back()) == is_saved,
                is_saved ? "lost write" : "false failure");
    };
    for (size_t index = 0; index < requests_.size() && replies_[index].status != 0; ++index) {
      const Request& request = requests_[index];
      const Reply& reply = replies_[index];
      for (size_t position = 0; position < request.size(); ++position) {
        const Statement& statement = request[position];
        if (position >= reply.tags.size()) {
          Require(statement.kind < Kind::kInsert || !saved_ids.contains(statement.id) ||
                      reply.sqlstates == std::vector<std::string>{"08007"},
                  "false failure");
        } else if (statement.kind >= Kind::kInsert) {
          pending_ids.push_back(statement.id);
        } else if (statement.kind == Kind::kCommit || statement.kind == Kind::kRollback) {
          settle(reply.tags[position] == "COMMIT");
        } else if (statement.kind == Kind::kSavepoint) {
          savepoint_index = pending_ids.size();
        } else if (statement.kind == Kind::kRollbackTo) {
          settle(false, savepoint_index);
        }
      }
      if (reply.sqlstates == std::vector<std::string>{"08007"}) pending_ids.clear();
      if (reply.status == 'I') settle(reply.sqlstates.empty());
    }
  }

  // A COMMIT has the tag ROLLBACK only after an error that a driver would have raised, and not handled with a
  // savepoint.
  void CheckCommits() {
    bool has_raised_error = false;
    bool has_savepoint = false;
    for (size_t index = 0; index < requests_.size(); ++index) {
      const Request& request = requests_[index];
      const Reply& reply = replies_[index];
      for (size_t position = 0; position < std::min(request.size(), reply.tags.size()); ++position) {
        const Kind kind = request[position].kind;
        Require(kind != Kind::kCommit || reply.tags[position] == "COMMIT" || has_raised_error,
                "silent rollback");
        if (kind == Kind::kBegin) has_raised_error = false;
        if (kind == Kind::kBegin || kind == Kind::kSavepoint) has_savepoint = kind == Kind::kSavepoint;
      }
      const bool is_cleanup = std::ranges::all_of(request, [](const Statement& statement) {
        return statement.kind == Kind::kRollbackTo || statement.kind == Kind::kRelease;
      });
      // A savepoint of an earlier block does not count.
      has_savepoint &=
          reply.sqlstates.empty() || std::ranges::count(request, Kind::kBegin, &Statement::kind) == 0;
      if (is_cleanup && has_savepoint && request[0].kind == Kind::kRollbackTo) has_raised_error = false;
      has_raised_error |= !is_cleanup && !reply.sqlstates.empty();
    }
  }

  void CheckAtomicity(const std::set<int>& saved_ids) {
    std::map<int, bool> outcomes;
    for (const Request& request : requests_) {
      for (const Statement& statement : request) {
        if (statement.transaction_id == 0) continue;
        const bool is_saved = saved_ids.contains(statement.id);
        Require(outcomes.emplace(statement.transaction_id, is_saved).first->second == is_saved,
                "partial transaction");
      }
    }
  }

  // Whether the saved rows prove that the request at `index` has run, although its reply was lost.
  bool PrecedesSavedWork(size_t index, const std::set<int>& saved_ids) const {
    for (; has_only_one_fault_ && index < requests_.size() && !replies_[index].sqlstates.empty(); ++index) {
      if (std::ranges::any_of(requests_[index], [&](const Statement& statement) {
            return statement.kind >= Kind::kInsert && saved_ids.contains(statement.id);
          }))
        return true;
    }
    return false;
  }

  void CheckSessionState(const std::set<int>& saved_ids) {
    Require(replies_.back().status != 0, "ready count");
    for (size_t index = 0; index < requests_.size(); ++index) {
      for (const Statement& statement : requests_[index]) {
        if (statement.kind == Kind::kChange
                ? replies_[index].sqlstates.empty() || PrecedesSavedWork(index, saved_ids)
                : statement.kind == Kind::kChangingInsert && saved_ids.contains(statement.id))
          setting_ = std::to_string(statement.id);
        // A pooler does not look at its result.
        if (statement.kind == Kind::kReset && replies_[index].status == 'I') setting_.clear();
      }
    }
    Require(reported_name_ == setting_ || replies_.back().status != 'I', "unreported setting");
    session_->Exchange(MakeQuery("ROLLBACK"));
    const std::string replies =
        session_
            ->Exchange(MakeQuery(
                "SELECT coalesce(current_setting('app.id', true), ''), current_setting('application_name')"))
            .value_or("");
    Require(replies.find(fmt::format("D({}|{})", setting_, setting_)) != std::string::npos, "setting");
    reported_name_ = setting_;
    session_->TakeOutput();
  }

  void CheckEnding() {
    if (output_.find("a second failed ROLLBACK TO") != std::string::npos) return;
    Require(std::ranges::any_of(requests_,
                                [](const Request& request) {
                                  return std::ranges::any_of(request, [](const Statement& statement) {
                                    return statement.kind == Kind::kChange ||
                                           statement.kind == Kind::kChangingInsert ||
                                           statement.kind == Kind::kReset;
                                  });
                                }),
            "closed");
  }

  std::mt19937_64 random_;
  const bool has_lapses_;
  sql::TestDatabase database_{{.max_parked_lock_waiters = 0}};
  sql::LocalSession observer_{database_.GetDatabase(), "tusker"};
  std::unique_ptr<CrashingSession> session_;
  std::vector<Request> requests_;
  // For each request: whether its last statement is a Query, which follows the others without a Sync.
  std::vector<bool> is_mixed_;
  std::vector<Reply> replies_;
  std::string output_;
  std::string trace_;
  std::string violation_;
  std::string setting_;        // That the saved work has left.
  std::string reported_name_;  // The last ParameterStatus.
  bool has_only_one_fault_ = false;
  int last_id_ = 0;
  int lock_wait_count_ = 0;
};

TEST(PipelineTest, RandomFaultsKeepEveryRule) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    PipelineClient client(seed);
    EXPECT_EQ(client.RunScripts(), "") << seed;
    EXPECT_GT(client.GetLockWaitCount(), 0);
  }
}

TEST(PipelineTest, LapsedLeasesKeepEveryRule) {
  for (uint64_t seed = 1; seed <= 2; ++seed)
    EXPECT_EQ(PipelineClient(seed, /*has_lapses=*/true).RunScripts(), "") << seed;
}

TEST(PipelineTest, EveryMutationOfARevocationIsCaught) {
  for (const char* name :
       {"leave_revoked_block", "forget_revoked_implicit_transaction", "keep_revoked_savepoints"}) {
    const Mutation mutation(name);
    EXPECT_NE(PipelineClient(/*seed=*/1, /*has_lapses=*/true).RunScripts(), "") << name;
  }
}

TEST(PipelineTest, EveryMutationIsCaught) {
  for (const char* name : {"skip_session_mark", "confirm_undelivered_replies", "commit_lost_block_silently",
                           "concatenate_state_changes", "forget_skipped_begin", "omit_reverted_settings",
                           "batch_query_with_extended_replies"}) {
    const Mutation mutation(name);
    std::string violation;
    for (uint64_t seed = 1; seed <= kSeedCount && violation.empty(); ++seed)
      violation = PipelineClient(seed).RunScripts();
    EXPECT_NE(violation, "") << name;
  }
}

}  // namespace
}  // namespace tusker::simulation
