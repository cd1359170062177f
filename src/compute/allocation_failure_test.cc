// Fails each allocation of a request in turn. What outlives the request must be as if it had not been sent.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <vector>

#include "compute/testing/client_messages.h"
#include "io/fiber.h"
#include "io/fiber_set.h"
#include "memory/account.h"
#include "resizing/allocation_guard.h"
#include "resizing/memory_monitor.h"
#include "sql/session/temporary_schema_reaper.h"
#include "sql/session/testing/test_database.h"

namespace tusker::compute {
namespace {

enum class Fault : uint8_t {
  kExhaustion,  // From one reservation to the end of the request, no memory is free.
  kCancel,      // A cancel request arrives at an allocation that the guard may refuse.
};

struct Scenario {
  std::string name;
  std::string setup;    // SQL. It runs in the request's transaction, before a savepoint.
  std::string request;  // Messages.
  std::string check;    // SQL, beside the check of the tables.
};

constexpr std::string_view kSchema = R"(
  CREATE TABLE parent (id int PRIMARY KEY, body text);
  CREATE TABLE child (id int PRIMARY KEY, parent_id int REFERENCES parent DEFERRABLE INITIALLY DEFERRED,
                      code text UNIQUE DEFERRABLE INITIALLY DEFERRED);
  CREATE INDEX ON child (parent_id);
  INSERT INTO parent SELECT n, repeat(md5(n::text), 2200) FROM generate_series(1, 3) n;
  INSERT INTO child SELECT n, 1 + n % 3, n FROM generate_series(1, 20) n)";
constexpr std::string_view kTableCheck = R"(
  SELECT count(*), sum(id * length(body)), min(md5(body)) FROM parent;
  SELECT count(*), sum(id * parent_id), max(code) FROM child;
  SELECT count(*) FROM child WHERE parent_id = 1)";

std::vector<Scenario> ListScenarios() {
  const std::string sync = MakeMessage('S');
  const std::string long_text(70'000, 'x');
  const std::string add_children = "INSERT INTO child SELECT n, 9, n FROM generate_series(100, 3000) n";
  const std::string add_parent = "INSERT INTO parent VALUES (9, '')";
  const std::string wide_query = "SELECT id, body || body FROM parent ORDER BY -id";
  std::string savepoints;
  for (int index = 0; index < 12; ++index)
    savepoints +=
        fmt::format("SAVEPOINT p{0}; SET my.level = {0}; UPDATE child SET code = -id - {0};", index);
  return {
      {"WideRows", "", MakeQuery(wide_query)},
      {"Operators", "", MakeQuery(R"(
          WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 2000)
          SELECT count(DISTINCT a.n), length(string_agg(b.body, '')), max(a.position)
          FROM (SELECT n, rank() OVER (ORDER BY -n) AS position FROM r) a LEFT JOIN parent b ON b.id = a.n)")},
      {"Update", "", MakeQuery("UPDATE parent SET body = body || 'x' RETURNING body")},
      {"Upsert", "", MakeQuery(R"(
          INSERT INTO parent SELECT id + 1, body FROM parent
          ON CONFLICT (id) DO UPDATE SET body = excluded.body || parent.body)")},
      {"QueueDeferredChecks", add_parent, MakeQuery(add_children)},
      {"KeepDeferredViolation", "INSERT INTO child VALUES (50, 8, 'a');" + add_parent,
       MakeQuery(add_children)},
      {"RunDeferredChecks", add_parent + ";" + add_children, MakeQuery("SET CONSTRAINTS ALL IMMEDIATE")},
      {"Commit", add_parent + ";" + add_children, MakeQuery("COMMIT")},
      {"DeleteParents", "", MakeQuery("WITH d AS (DELETE FROM child RETURNING 1) DELETE FROM parent")},
      {"Savepoints", "SET my.level = -1", MakeQuery(savepoints + "ROLLBACK TO p5; RELEASE p2"),
       "SHOW my.level"},
      {"Setting", "SET my.level = -1", MakeQuery("SET my.level = '" + long_text.substr(0, 900) + "'"),
       "SHOW my.level"},
      {"Declare", "", MakeQuery("DECLARE c CURSOR WITH HOLD FOR " + wide_query), "FETCH ALL c"},
      {"FetchScrollCursor", "DECLARE c SCROLL CURSOR FOR " + wide_query + "; FETCH 1 c",
       MakeQuery("MOVE ABSOLUTE 1 c; FETCH ALL c; FETCH BACKWARD 2 c"), "MOVE ABSOLUTE 0 c; FETCH ALL c"},
      {"CommitHeldCursor",
       "DECLARE c CURSOR WITH HOLD FOR SELECT body, random() < 2 FROM parent;" + add_parent,
       MakeQuery("COMMIT"), "FETCH ALL c"},
      {"ExtendedProtocol", "",
       MakeParse("", "UPDATE parent SET body = $1 RETURNING body") + MakeDescribe('S', "") +
           MakeBind("p", "", {long_text}) + MakeDescribe('P', "p") + MakeExecute("p", 1) + MakeExecute("p") +
           sync},
      {"Prepare", "PREPARE a AS SELECT 1", MakeQuery("PREPARE b AS SELECT length('" + long_text + "')"),
       "EXECUTE a; SELECT name FROM pg_prepared_statements ORDER BY 1"},
      {"CopyIn", "",
       MakeQuery("COPY parent FROM STDIN") + MakeMessage('d', "7\t" + long_text) +
           MakeMessage('d', "\n8\t" + long_text + "\n") + MakeMessage('c')},
      {"CopyOut", "", MakeQuery("COPY parent TO STDOUT (FORMAT csv)")},
      {"Notify", "LISTEN a; NOTIFY a, 'first'",
       MakeQuery("SELECT count(pg_notify('a', n || repeat('x', 7000))::text) FROM generate_series(1, 20) n")},
      {"Locks", "", MakeQuery("SELECT count(pg_advisory_xact_lock(n)::text) FROM generate_series(1, 5000) n"),
       "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"},
      {"Routines", R"(
          CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
          DECLARE r record;
          BEGIN
            FOR r IN SELECT body FROM parent WHERE id = 1 LOOP
              BEGIN
                INSERT INTO child VALUES (1, 1, length(r.body || NEW.body));
              EXCEPTION WHEN unique_violation THEN
                INSERT INTO child VALUES (NEW.id + 50, NEW.id, -NEW.id);
                RAISE NOTICE '%', NEW.body;
              END;
            END LOOP;
            RETURN NEW;
          END $$;
          CREATE TRIGGER note AFTER UPDATE ON parent FOR EACH ROW EXECUTE FUNCTION note())",
       MakeQuery("UPDATE parent SET body = body || 'x' WHERE id = 2")},
      {"SchemaChanges", "", MakeQuery(R"(
          CREATE INDEX ON parent (md5(body)); ALTER TABLE parent ADD total int DEFAULT floor(random());
          CREATE VIEW v AS SELECT * FROM parent; CREATE TEMP TABLE copy AS SELECT * FROM v)"),
       "SELECT count(*) FROM pg_class WHERE relname IN ('v', 'copy', 'parent_md5_idx'); SELECT * FROM "
       "parent"},
  };
}

// One run of a scenario, in a database of its own. Runs on a fiber.
class Trial {
 public:
  explicit Trial(const Scenario& scenario) : scenario_(scenario) {
    accountant_.SetMaxStallNs(0);
    accountant_.SetCap(kGiB, kGiB);
    accountant_.SetMeasureHandler([this](int64_t bytes) { CountAllocation(bytes); });
    EXPECT_THAT(RunSql(kSchema), testing::Not(testing::HasSubstr("E(")));
    EXPECT_THAT(RunSql("BEGIN;" + scenario.setup + "; SAVEPOINT s"), testing::EndsWith("Z(T)"));
  }

  // Returns nothing if the request has fewer than `fault_index` + 1 allocations.
  std::optional<std::string> RunRequest(Fault fault, int fault_index) {
    memory::Account account;
    std::optional<memory::AccountScope> scope;
    // The guard needs a scope. With one, exhaustion would first wait for other statements to end.
    if (fault == Fault::kCancel) scope.emplace(accountant_, account, /*start_ns=*/0);
    fault_ = fault;
    remaining_count_ = fault_index + 1;
    fiber_ = io::Fiber::GetCurrent();
    accountant_.SetMeasureInterval(0);
    resizing::SetGuardedAccountant(fault == Fault::kCancel ? &accountant_ : nullptr);
    resizing::internal::unchecked_bytes = resizing::internal::kCheckIntervalBytes;
    const std::string& output = session_->Exchange(scenario_.request);
    resizing::SetGuardedAccountant(nullptr);
    fiber_ = nullptr;
    ballast_.Shrink(ballast_.GetBytes());
    return remaining_count_ > 0 ? std::nullopt : std::optional(SummarizeMessages(output));
  }

  std::string Exchange(std::string_view input) { return SummarizeMessages(session_->Exchange(input)); }
  std::string RunSql(std::string_view text) { return Exchange(MakeQuery(text)); }

  // Ends the transaction and the session. The cursor of a failed FETCH may be closed.
  std::string DescribeState(bool may_lack_cursor, std::string& cursor_state) {
    RunSql("BEGIN; SAVEPOINT before_check");
    const std::string check = RunSql(scenario_.check);
    if (!may_lack_cursor || check != "E(34000) Z(E)") cursor_state = check;
    RunSql("ROLLBACK TO before_check");
    std::string state = RunSql(kTableCheck);
    state += RunSql("COMMIT");
    state += RunSql(kTableCheck);
    session_.reset();
    // Its session, which drops the temporary schema, has parser memory too.
    database_.GetDatabase().GetTemporarySchemaReaper().WaitUntilIdle();
    database_.GetDatabase().ReleaseIdleMemory();
    return fmt::format("{}; {} bytes for operators, {} for the parser", state,
                       accountant_.GetUsedBytes(memory::Consumer::kOperators),
                       accountant_.GetUsedBytes(memory::Consumer::kParser));
  }

 private:
  void CountAllocation(int64_t bytes) {
    if (fiber_ == nullptr || io::Fiber::GetCurrent() != fiber_) return;
    accountant_.SetMeasureInterval(0);
    resizing::internal::unchecked_bytes = resizing::internal::kCheckIntervalBytes;
    if (bytes == 0 || (fault_ == Fault::kCancel && (bytes < 64 * kKiB || held_lock_count > 0))) return;
    if (--remaining_count_ != 0) return;
    if (fault_ == Fault::kExhaustion) {
      ballast_.ForceGrow(kGiB);
    } else {
      database_.GetDatabase().CancelStatement(session_->GetSession().GetProcessId());
    }
  }

  const Scenario& scenario_;
  std::atomic<io::Fiber*> fiber_ = nullptr;  // While the request runs.
  Fault fault_ = Fault::kExhaustion;
  int remaining_count_ = 0;
  sql::TestDatabase database_;
  memory::Accountant& accountant_ = database_.GetEngine().GetAccountant();
  memory::Reservation ballast_{accountant_, memory::Consumer::kRuntime};
  std::optional<DirectSession> session_{std::in_place, database_.GetDatabase()};
};

struct Outcome {
  std::string output;
  std::string state;
  std::string check;
};

Outcome RunWithoutFault(const Scenario& scenario, std::string_view request) {
  Trial trial(scenario);
  Outcome outcome{trial.Exchange(request)};
  outcome.state = trial.DescribeState(/*may_lack_cursor=*/false, outcome.check);
  return outcome;
}

void FailEachAllocation(const Scenario& scenario, Fault fault, int& failure_count) {
  const Outcome completed = RunWithoutFault(scenario, scenario.request);
  ASSERT_THAT(completed.output, testing::Not(testing::ContainsRegex("(^| )E\\(")));
  const bool is_commit = completed.output.ends_with("Z(I)");
  const Outcome skipped = RunWithoutFault(scenario, is_commit ? MakeQuery("ROLLBACK") : "");
  const std::string error = fault == Fault::kCancel ? "E(57014)" : "E(53200)";
  for (int index = 0; !testing::Test::HasFailure(); ++index) {
    SCOPED_TRACE(fmt::format("allocation {} with {}", index, error));
    Trial trial(scenario);
    const std::optional<std::string> output = trial.RunRequest(fault, index);
    if (!output) return;
    const bool has_failed = *output != completed.output;
    if (has_failed) {
      ++failure_count;
      const size_t error_offset = output->find(error);
      ASSERT_NE(error_offset, std::string::npos)
          << output->substr(output->size() - std::min<size_t>(output->size(), 99));
      EXPECT_TRUE(completed.output.starts_with(output->substr(0, error_offset)));
      ASSERT_THAT(output->substr(error_offset), testing::AnyOf(error + " Z(E)", error + " Z(I)"));
      const std::string recovery = output->ends_with("Z(I)") ? "" : is_commit ? "ROLLBACK" : "ROLLBACK TO s";
      EXPECT_THAT(trial.RunSql(recovery), testing::Not(testing::HasSubstr("E(")));
    }
    const Outcome& expected = has_failed ? skipped : completed;
    std::string check = expected.check;
    EXPECT_EQ(trial.DescribeState(/*may_lack_cursor=*/has_failed, check), expected.state);
    EXPECT_TRUE(check == expected.check) << check.substr(0, 200);
  }
}

TEST(LeadingBeginTest, OpensItsBlockWhicheverAllocationFails) {
  std::string text = "BEGIN; SELECT count(*) FROM (VALUES (0)";
  for (int index = 0; index < 3000; ++index) text += ", (1)";
  const Scenario scenario{.request = MakeQuery(text + ") list")};
  int failure_count = 0;
  io::LoopThread thread("worker");
  io::RunOnFiber(thread.GetLoop(), [&] {
    for (int index = 0;; ++index) {
      Trial trial(scenario);
      trial.RunSql("ROLLBACK");
      const std::optional<std::string> output = trial.RunRequest(Fault::kCancel, index);
      if (!output) break;
      failure_count += output->ends_with("E(57014) Z(E)") ? 1 : 0;
      EXPECT_THAT(*output,
                  testing::AllOf(testing::StartsWith("C(BEGIN) "), testing::Not(testing::EndsWith("Z(I)"))));
    }
    Trial trial(scenario);
    trial.RunSql("ROLLBACK");
    EXPECT_EQ(trial.RunSql("BEGIN; SELEC"), "E(42601) Z(I)");
  });
  if (resizing::MeasureProcessMemoryBytes() > 0) {  // Sanitizer builds have no allocation hooks.
    EXPECT_GT(failure_count, 0);
  }
}

class AllocationFailureTest : public testing::TestWithParam<Scenario> {};

TEST_P(AllocationFailureTest, LeavesTheSessionAndTheTablesIntact) {
  int failure_count = 0;
  io::LoopThread thread("worker");
  io::RunOnFiber(thread.GetLoop(), [&] {
    for (const Fault fault : {Fault::kExhaustion, Fault::kCancel})
      FailEachAllocation(GetParam(), fault, failure_count);
  });
  EXPECT_GT(failure_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Requests, AllocationFailureTest, testing::ValuesIn(ListScenarios()),
                         [](const testing::TestParamInfo<Scenario>& info) { return info.param.name; });

}  // namespace
}  // namespace tusker::compute
