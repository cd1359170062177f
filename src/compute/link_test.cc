#include <gtest/gtest.h>

#include <map>
#include <set>

#include "compute/link_server.h"
#include "compute/monitoring/session_list.h"
#include "compute/testing/client_messages.h"
#include "io/fiber.h"
#include "rpc/channel.h"
#include "sql/session/testing/test_database.h"

namespace tusker::compute {
namespace {

using pgwire::RecordKind;
using pgwire::SessionId;

constexpr uint64_t kDatabaseId = 7;
constexpr char kClusterKey[] = "key of the link test";

// The gateway's end of a link. Used on fibers of its loop.
class TestGateway {
 public:
  TestGateway(io::EventLoop& loop, const std::string& address) {
    rpc::Channel::Handlers handlers;
    handlers.on_message = [this](rpc::Channel&, const rpc::Message& message) {
      HandleBatch(message.payload);
    };
    channel_ =
        rpc::Channel::Connect(io::MakeSystemEnvironment(loop), address, kClusterKey, std::move(handlers));
    channel_->Send(pgwire::LinkHello{
        .database_id = kDatabaseId, .stores_returned_input = true, .sends_input_prefix = true});
  }

  void Open(SessionId id) {
    SendRecord({RecordKind::kOpen, id, 0, Encode(pgwire::OpenSession{.user_name = "tusker"})});
    EXPECT_EQ(Receive(id), "Z(I)");
  }

  void SendRecord(const pgwire::LinkRecord& record) {
    std::string batch;
    pgwire::AppendRecord(batch, record);
    channel_->Send(pgwire::kLinkBatch, batch);
  }

  void Send(SessionId id, std::string_view input) {
    for (Client& client = clients_[id]; !input.empty();) {
      while (client.credit_bytes == 0) changed_.Wait();
      const std::string_view part = input.substr(0, client.credit_bytes);
      client.credit_bytes -= part.size();
      input.remove_prefix(part.size());
      SendRecord({RecordKind::kData, id, 0, part});
    }
  }

  // In one batch, so that the request is still queued when its client leaves.
  void SendAndClose(SessionId id, std::string_view input) {
    std::string batch;
    pgwire::AppendRecord(batch, {RecordKind::kData, id, 0, input});
    pgwire::AppendRecord(batch, {RecordKind::kClose, id});
    channel_->Send(pgwire::kLinkBatch, batch);
  }

  // Returns the summary of the output up to a ReadyForQuery, or to the end of the session.
  std::string Receive(SessionId id) {
    Client& client = clients_[id];
    const std::string_view ready("Z\0\0\0\5", 5);
    for (size_t credited_bytes = 0;; changed_.Wait()) {
      const size_t size_bytes = client.output.size();
      if (size_bytes > credited_bytes) {
        SendRecord({RecordKind::kCredit, id,
                    static_cast<uint32_t>(size_bytes - std::exchange(credited_bytes, size_bytes))});
      }
      if (client.is_closed || (size_bytes >= 6 && client.output.compare(size_bytes - 6, 5, ready) == 0))
        break;
    }
    return SummarizeMessages(std::exchange(client.output, {}));
  }

  std::string Query(SessionId id, std::string_view text) {
    Send(id, MakeQuery(text));
    return Receive(id);
  }

  // While it does not read, it answers no ping either.
  void SetReading(bool is_reading) { channel_->SetReading(is_reading); }
  int GetRecallCount() const { return recall_count_; }
  size_t GetUnreadBytes(SessionId id) { return clients_[id].output.size(); }
  bool HasReturnedInput(SessionId id) { return !clients_[id].returned_input.empty(); }
  void WaitForReturnedInput(SessionId id, size_t size_bytes) {
    while (clients_[id].returned_input.size() < size_bytes) changed_.Wait();
  }

 private:
  struct Client {
    std::string returned_input;
    std::string output;
    size_t credit_bytes = pgwire::kInitialInputCreditBytes;
    bool is_closed = false;
  };

  void HandleBatch(std::string_view payload) {
    ByteReader batch(payload);
    while (const auto record = pgwire::ReadRecord(batch)) {
      if (record->kind == RecordKind::kPause) {
        SendRecord(*record);
        continue;
      }
      if (record->kind == RecordKind::kHandOver) {
        clients_.erase(record->session_id);
        if (clients_.empty()) channel_->Close();
        continue;
      }
      Client& client = clients_[record->session_id];
      (record->kind == RecordKind::kReturnedData ? client.returned_input : client.output) += record->payload;
      if (record->kind == RecordKind::kInputPrefix)
        SendRecord({record->kind, record->session_id, 0, client.returned_input});
      if (record->kind == RecordKind::kRecall)
        SendRecord(
            {RecordKind::kReturnedData, record->session_id, 0, std::exchange(client.returned_input, {})});
      recall_count_ += record->kind == RecordKind::kRecall ? 1 : 0;
      client.credit_bytes += record->credit_bytes;
      client.is_closed |= record->kind == RecordKind::kClose;
    }
    changed_.NotifyAll();
  }

  std::shared_ptr<rpc::Channel> channel_;
  std::map<SessionId, Client> clients_;
  io::ConditionVariable changed_;
  int recall_count_ = 0;
};

class LinkTest : public testing::Test {
 protected:
  // Runs `body` with sessions 1 and 2 open and a table t (id, v) with the row (1, 0).
  void RunWithGateway(const std::function<void(TestGateway&)>& body,
                      int64_t commit_timeout_ns = 600 * kSecond) {
    LinkServer server(scheduler_, database_.GetDatabase(), database_.GetEngine().GetPool(), GetVolume(),
                      {kDatabaseId, kClusterKey, commit_timeout_ns});
    address_ = *server.Listen("127.0.0.1:0");
    io::RunOnFiber(thread_.GetLoop(), [&] {
      TestGateway gateway(thread_.GetLoop(), address_);
      gateway.Open(1);
      gateway.Open(2);
      gateway.Query(1, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0)");
      body(gateway);
    });
  }

  static void WaitForResult(TestGateway& gateway, std::string_view text, std::string_view value) {
    while (gateway.Query(2, text) != fmt::format("T D({}) C(SELECT 1) Z(I)", value))
      io::SleepFor(kMillisecond);
  }

  volume::MemoryVolume& GetVolume() { return database_.GetEngine().GetVolume(); }

  sql::TestDatabase database_{{.max_parked_lock_waiters = 4}};
  Scheduler scheduler_{database_.GetDatabase().GetAccountant(), 4};
  io::LoopThread thread_{"gateway"};
  std::string address_;
};

TEST_F(LinkTest, OutputWaitsForTheCommitPointWithoutBlockingReaders) {
  RunWithGateway([&](TestGateway& gateway) {
    GetVolume().SetStalled(true);
    const int64_t commit_count = database_.GetEngine().GetEngine().GetStatistics().commit_count;
    gateway.Send(1, MakeQuery("UPDATE t SET v = 1 RETURNING v"));
    while (database_.GetEngine().GetEngine().GetStatistics().commit_count == commit_count)
      io::SleepFor(kMillisecond);
    EXPECT_EQ(gateway.Query(2, "SELECT v FROM t"), "T D(0) C(SELECT 1) Z(I)");
    EXPECT_EQ(gateway.GetUnreadBytes(1), 0);
    GetVolume().SetStalled(false);
    EXPECT_EQ(gateway.Receive(1), "T D(1) C(UPDATE 1) Z(I)");
  });
}

TEST_F(LinkTest, CommitTimeoutReplacesOutputAndKeepsTheSession) {
  RunWithGateway(
      [&](TestGateway& gateway) {
        GetVolume().SetStalled(true);
        EXPECT_EQ(gateway.Query(1, "UPDATE t SET v = 1 RETURNING v"), "E(08007) Z(I)");
        EXPECT_EQ(gateway.Query(2, "BEGIN; SELECT v FROM t FOR UPDATE"), "E(58000) Z(E)");
        EXPECT_EQ(gateway.Query(1, "SELECT v FROM t"), "T D(0) C(SELECT 1) Z(I)");
        GetVolume().SetStalled(false);
        EXPECT_EQ(gateway.Query(1, "SELECT v FROM t"), "T D(1) C(SELECT 1) Z(I)");
      },
      /*commit_timeout_ns=*/kMillisecond);
}

TEST_F(LinkTest, ClientThatStopsReadingGetsBoundedOutput) {
  RunWithGateway([&](TestGateway& gateway) {
    gateway.Send(1, MakeQuery("SELECT repeat('x', 100) FROM generate_series(1, 20000)"));
    while (gateway.GetUnreadBytes(1) < pgwire::kInitialOutputCreditBytes) gateway.Query(2, "SELECT 1");
    for (int round = 0; round < 20; ++round) gateway.Query(2, "SELECT 1");
    EXPECT_LE(gateway.GetUnreadBytes(1), 2 * pgwire::kInitialOutputCreditBytes);
    EXPECT_TRUE(gateway.Receive(1).ends_with("C(SELECT 20000) Z(I)"));
  });
}

TEST_F(LinkTest, LargeMessagesPassInBothDirections) {
  RunWithGateway([&](TestGateway& gateway) {
    const std::string value(5 << 20, 'x');
    gateway.Send(1,
                 MakeParse("", "SELECT $1") + MakeBind("", "", {value}) + MakeExecute("") + MakeMessage('S'));
    EXPECT_TRUE(gateway.Receive(1) == "1 2 D(" + value + ") C(SELECT 1) Z(I)");
    const memory::Accountant& accountant = database_.GetDatabase().GetAccountant();
    while (accountant.GetUsedBytes(memory::Consumer::kLinks) > kMiB) gateway.Query(1, "SELECT 1");
  });
}

TEST_F(LinkTest, HolderCommitsPastManyWaiters) {
  constexpr SessionId kEndId = 503;
  RunWithGateway([&](TestGateway& gateway) {
    gateway.Query(1, "BEGIN; UPDATE t SET v = v + 1 WHERE id = 1");
    for (SessionId id = 3; id < kEndId; ++id) gateway.Open(id);
    for (SessionId id = 3; id < kEndId; ++id)
      gateway.Send(id, MakeQuery("UPDATE t SET v = v + 1 WHERE id = 1"));
    WaitForResult(gateway, "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'", "500");
    EXPECT_EQ(gateway.Query(1, "COMMIT"), "C(COMMIT) Z(I)");
    for (SessionId id = 3; id < kEndId; ++id) EXPECT_EQ(gateway.Receive(id), "C(UPDATE 1) Z(I)");
    EXPECT_EQ(gateway.Query(1, "SELECT v FROM t"), "T D(501) C(SELECT 1) Z(I)");
  });
}

TEST_F(LinkTest, InputWaitsInTheGatewayWhileMemoryIsShort) {
  constexpr SessionId kLastId = 300;
  RunWithGateway([&](TestGateway& gateway) {
    for (SessionId id = 3; id <= kLastId; ++id) gateway.Open(id);
    gateway.Query(1, "BEGIN; UPDATE t SET v = 0");
    memory::Accountant& accountant = database_.GetDatabase().GetAccountant();
    accountant.SetAdmissionCap(0);
    const std::string query = MakeQuery(fmt::format("{:>1000}", "UPDATE t SET v = v + 1"));
    for (SessionId id = 3; id <= kLastId; ++id) {
      gateway.Send(id, query.substr(0, 900));
      gateway.Send(id, query.substr(900));
    }
    gateway.WaitForReturnedInput(kLastId, query.size());
    gateway.SendRecord({RecordKind::kClose, kLastId});
    EXPECT_EQ(gateway.Query(1, fmt::format("SELECT pg_terminate_backend({})", kLastId - 1)),
              "T D(t) C(SELECT 1) Z(T)");
    accountant.SetAdmissionCap(memory::Accountant::kUnlimited);
    gateway.Query(1, "COMMIT");
    for (SessionId id = 3; id < kLastId - 1; ++id) EXPECT_EQ(gateway.Receive(id), "C(UPDATE 1) Z(I)");
    EXPECT_EQ(gateway.Receive(kLastId - 1), "E(57P01)");
    EXPECT_EQ(gateway.Receive(kLastId), "");
    EXPECT_EQ(gateway.Query(1, "SELECT v FROM t"), fmt::format("T D({}) C(SELECT 1) Z(I)", kLastId - 4));
  });
}

TEST_F(LinkTest, SessionListShowsTheQueryOfARequestInTheGateway) {
  constexpr SessionId kLastId = 600;
  const std::string padding(900, ' ');
  const std::pair<std::string, std::string> cases[] = {
      {MakeQuery("UPDATE t SET v = v + 1" + padding), "UPDATE t SET v = v + $1"},
      {MakeMessage(pgwire::kAnsweredBeginType) + MakeQuery("BEGIN") + MakeQuery("TRUNCATE t" + padding),
       "TRUNCATE t"},
      {MakeBind("", "clear") + MakeExecute("") + MakeMessage('S'), "DELETE FROM t"}};
  RunWithGateway([&](TestGateway& gateway) {
    for (SessionId id = 3; id <= kLastId; ++id) {
      gateway.Open(id);
      gateway.Send(id, MakeParse("clear", "DELETE FROM t") + MakeMessage('S'));
      gateway.Receive(id);
    }
    gateway.Query(1, "BEGIN; UPDATE t SET v = 0");
    memory::Accountant& accountant = database_.GetDatabase().GetAccountant();
    accountant.SetAdmissionCap(0);
    // The compute keeps a request whenever it holds little input, so which ones it returns depends on timing.
    for (SessionId id = 3; id <= kLastId; ++id) gateway.Send(id, cases[id % std::size(cases)].first);
    std::set<std::string> shown_texts;
    for (int attempt = 0; attempt < 200 && shown_texts.size() < std::size(cases); ++attempt) {
      io::SleepFor(10 * kMillisecond);
      for (const auto& session : ListSessions(database_.GetDatabase(), kLastId).sessions) {
        const std::string& expected = cases[session.pid % std::size(cases)].second;
        if (gateway.HasReturnedInput(session.pid) && session.statement_text.starts_with(expected))
          shown_texts.insert(expected);
      }
    }
    EXPECT_EQ(shown_texts.size(), std::size(cases)) << testing::PrintToString(shown_texts);
    accountant.SetAdmissionCap(memory::Accountant::kUnlimited);
  });
}

TEST_F(LinkTest, SessionListShowsTheQueryOfALongMessageThatWaitsForMemory) {
  RunWithGateway([&](TestGateway& gateway) {
    memory::Accountant& accountant = database_.GetDatabase().GetAccountant();
    const std::string request = MakeQuery("DELETE FROM t" + std::string(400'000, ' '));
    // The first long message is admitted in any case.
    gateway.Send(2, request.substr(0, 10'000));
    gateway.Query(1, "BEGIN; TABLE t");
    accountant.SetAdmissionCap(0);
    gateway.Send(1, request.substr(0, pgwire::kInitialInputCreditBytes / 2));
    std::string text;
    for (int attempt = 0; attempt < 2000 && !text.starts_with("DELETE"); ++attempt) {
      io::SleepFor(5 * kMillisecond);
      for (const auto& session : ListSessions(database_.GetDatabase(), 3).sessions) {
        if (session.pid == 1 && session.wait == "Memory:Reservation") text = session.statement_text;
      }
    }
    EXPECT_TRUE(text.starts_with("DELETE FROM t")) << text;
    accountant.SetAdmissionCap(memory::Accountant::kUnlimited);
  });
}

TEST_F(LinkTest, CancelTerminateAndIdleTimeout) {
  RunWithGateway([&](TestGateway& gateway) {
    gateway.Send(1, MakeQuery("SELECT pg_sleep(600)"));
    WaitForResult(gateway, "SELECT state FROM pg_stat_activity WHERE pid = 1", "active");
    gateway.SendRecord({RecordKind::kCancel, 1});
    EXPECT_EQ(gateway.Receive(1), "T E(57014) Z(I)");
    gateway.Query(2, "SELECT pg_terminate_backend(1)");
    EXPECT_EQ(gateway.Receive(1), "E(57P01)");
    gateway.Send(2, MakeQuery("SET idle_in_transaction_session_timeout = 1; BEGIN"));
    std::string output = gateway.Receive(2);
    if (output.ends_with("Z(T)")) output += " " + gateway.Receive(2);
    EXPECT_EQ(output, "C(SET) C(BEGIN) Z(T) E(25P03)");
  });
}

TEST_F(LinkTest, ClosedLinkEndsItsSessionsAndReleasesTheirLocks) {
  RunWithGateway([&](TestGateway& gateway) {
    {
      TestGateway other(thread_.GetLoop(), address_);
      for (SessionId id = 10; id < 30; ++id) other.Open(id);
      other.Query(10, "BEGIN; SELECT pg_advisory_lock(1); UPDATE t SET v = 9");
      for (SessionId id = 11; id < 30; ++id) other.Send(id, MakeQuery("SELECT pg_advisory_lock(1)"));
      WaitForResult(gateway, "SELECT count(*) FROM pg_locks WHERE NOT granted", "19");
    }
    WaitForResult(gateway, "SELECT count(*) FROM pg_stat_activity", "2");
    EXPECT_EQ(gateway.Query(1, "SELECT v, pg_try_advisory_lock(1) FROM t FOR UPDATE NOWAIT"),
              "T D(0|t) C(SELECT 1) Z(I)");
  });
}

TEST_F(LinkTest, LapsedLeaseRollsBackTransactionsWhoseInputIsInTheGateway) {
  constexpr SessionId kFirstId = 10;
  constexpr SessionId kEndId = 400;
  RunWithGateway([&](TestGateway& gateway) {
    TestGateway hung(thread_.GetLoop(), address_);
    for (SessionId id = kFirstId; id < kEndId; ++id) {
      hung.Open(id);
      hung.Query(id, fmt::format("BEGIN; INSERT INTO t VALUES ({}, 0)", id));
    }
    gateway.Send(1, MakeQuery("BEGIN; LOCK TABLE t; COMMIT"));
    WaitForResult(gateway, "SELECT count(*) FROM pg_locks WHERE NOT granted", "1");
    memory::Accountant& accountant = database_.GetDatabase().GetAccountant();
    accountant.SetAdmissionCap(0);
    hung.SetReading(false);
    for (SessionId id = kFirstId; id < kEndId; ++id)
      hung.Send(id, MakeQuery(fmt::format("{:>1000}", "UPDATE t SET v = 1 WHERE id = 1")));
    EXPECT_EQ(gateway.Receive(1), "C(BEGIN) C(LOCK TABLE) C(COMMIT) Z(I)");
    accountant.SetAdmissionCap(memory::Accountant::kUnlimited);
    hung.SetReading(true);
    for (SessionId id = kFirstId; id < kEndId; ++id) {
      const std::string reply = hung.Receive(id);
      EXPECT_TRUE(reply == "E(40001) Z(E)" || reply == "C(UPDATE 1) Z(T)") << reply;
      EXPECT_EQ(hung.Query(id, "COMMIT"), "E(40001) Z(I)");
    }
    EXPECT_GT(hung.GetRecallCount(), 0);
    EXPECT_EQ(gateway.Query(1, "TABLE t"), "T D(1|0) C(SELECT 1) Z(I)");
  });
}

TEST_F(LinkTest, RequestOfADepartedClientRunsOnlyIfItMayCommit) {
  struct Case {
    std::string earlier_query;
    std::string input;
    bool is_run;
  };
  const std::string insert = "INSERT INTO t VALUES (nextval('s'), 0)";
  const std::string answered_begin = MakeMessage(pgwire::kAnsweredBeginType) + MakeQuery("BEGIN");
  const Case cases[] = {{"SELECT", MakeQuery(insert), true},
                        {"SELECT", MakeQuery("BEGIN; " + insert), false},
                        {"SELECT", MakeQuery("BEGIN; " + insert + "; COMMIT"), true},
                        {"SELECT", answered_begin + MakeQuery(insert) + MakeMessage('X'), false},
                        {"SELECT", answered_begin + MakeQuery(insert) + MakeQuery("END"), true},
                        {"BEGIN", MakeExtendedQuery(insert) + MakeMessage('S'), false},
                        {"BEGIN", MakeQuery("ROLLBACK") + MakeQuery(insert), true},
                        {"BEGIN; " + insert, MakeQuery("COMMIT"), true}};
  RunWithGateway([&](TestGateway& gateway) {
    gateway.Query(1, "CREATE SEQUENCE s START 2");
    SessionId id = 2;
    int run_count = 0;
    for (const Case& test_case : cases) {
      gateway.Open(++id);
      gateway.Query(id, test_case.earlier_query);
      gateway.SendAndClose(id, test_case.input);
      EXPECT_EQ(gateway.Receive(id), "");
      run_count += test_case.is_run ? 1 : 0;
      EXPECT_EQ(gateway.Query(1, "SELECT count(*), max(id), (SELECT last_value FROM s) FROM t"),
                fmt::format("T D({0}|{0}|{0}) C(SELECT 1) Z(I)", run_count + 1))
          << id;
    }
  });
}

TEST_F(LinkTest, UncreditedRecordsMayOverlapWithinALimit) {
  RunWithGateway([](TestGateway& gateway) {
    const std::string padding(4000, ' ');
    const std::string request = MakeQuery("SELECT 1" + padding);
    // The first reply leaves during the turn, as that of a failed COPY does while its data is skipped.
    gateway.SendRecord({RecordKind::kUncreditedData, 1, 0, request + MakeQuery("SELECT FROM pg_sleep(600)")});
    EXPECT_EQ(gateway.Receive(1), "T D(1) C(SELECT 1) Z(I)");
    gateway.SendRecord({RecordKind::kUncreditedData, 1, 0, request});
    const std::string count_query =
        "SELECT count(*) FROM pg_stat_activity WHERE pid = 1 AND state = 'active'";
    WaitForResult(gateway, count_query, "1");
    gateway.SendRecord({RecordKind::kCancel, 1});
    for (std::string replies; !replies.ends_with("C(SELECT 1) Z(I)");) {
      const std::string reply = gateway.Receive(1);
      ASSERT_NE(reply, "") << "the session has ended";
      replies += reply;
    }

    gateway.SendRecord({RecordKind::kUncreditedData, 1, 0, MakeQuery("SELECT FROM pg_sleep(600)" + padding)});
    WaitForResult(gateway, count_query, "1");
    for (int index = 0; index < 30; ++index) gateway.SendRecord({RecordKind::kUncreditedData, 1, 0, request});
    EXPECT_EQ(gateway.Receive(1), "");
  });
}

TEST_F(LinkTest, SavedSessionIsSignaledOnlyOnTheNextCompute) {
  std::optional<LinkServer> server;
  const auto start_server = [&] {
    server.emplace(scheduler_, database_.GetDatabase(), database_.GetEngine().GetPool(), GetVolume(),
                   LinkServerOptions{kDatabaseId, kClusterKey});
  };
  start_server();
  address_ = *server->Listen("127.0.0.1:0");
  io::RunOnFiber(thread_.GetLoop(), [&] {
    TestGateway gateway(thread_.GetLoop(), address_);
    gateway.Open(1);
    while (!server->HandOverSessions([](SessionId) { return false; }, [] { return 1; }).ok())
      io::SleepFor(kMillisecond);
    for (const bool terminates : {false, true})
      EXPECT_TRUE(absl::IsAborted(server->SignalSession(1, terminates)));
  });

  start_server();
  io::RunOnFiber(thread_.GetLoop(), [&] {
    server->LoadSessions([](int) {});
    EXPECT_TRUE(server->SignalSession(1, /*terminates=*/true).ok());
    while (server->GetDetachedSessions().GetCount() > 0) io::SleepFor(kMillisecond);
  });
}

// Nothing can release memory during a load, and the usual wait is a minute for each session.
TEST_F(LinkTest, LoadDropsSessionsWithoutMemoryAfterOneShortWait) {
  constexpr SessionId kSessionCount = 30;
  sql::Database& database = database_.GetDatabase();
  std::optional<LinkServer> server;
  const auto start_server = [&] {
    server.emplace(scheduler_, database, database_.GetEngine().GetPool(), GetVolume(),
                   LinkServerOptions{kDatabaseId, kClusterKey});
  };
  start_server();
  address_ = *server->Listen("127.0.0.1:0");
  io::RunOnFiber(thread_.GetLoop(), [&] {
    TestGateway gateway(thread_.GetLoop(), address_);
    for (SessionId id = 1; id <= kSessionCount; ++id) {
      gateway.Open(id);
      gateway.Send(id, MakeQuery(std::string(20'000, ' ')).substr(0, 10'000));
    }
    while (!server->HandOverSessions([](SessionId) { return false; }, [] { return 1; }).ok())
      io::SleepFor(kMillisecond);
  });
  ASSERT_EQ(server->GetDetachedSessions().GetCount(), kSessionCount);

  start_server();
  memory::Accountant& accountant = database.GetAccountant();
  accountant.SetCap(kGiB, kGiB);
  memory::Reservation other_state(accountant, memory::Consumer::kSessions);
  other_state.ForceGrow(kGiB);
  const int64_t start_ns = io::GetMonotonicNs();
  io::RunOnFiber(thread_.GetLoop(), [&] { server->LoadSessions([](int) {}); });
  EXPECT_LT(io::GetMonotonicNs() - start_ns, 40 * kSecond);
  EXPECT_EQ(server->GetDetachedSessions().GetCount(), 0);
}

}  // namespace
}  // namespace tusker::compute
