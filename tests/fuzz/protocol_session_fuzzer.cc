// Links: compute_testing
// Feeds client messages to a session of a database in memory. Whatever the input, the output must be well
// framed.
#include <cstdint>
#include <memory>
#include <string>

#include "common/check.h"
#include "compute/testing/client_messages.h"
#include "sql/session/testing/test_database.h"

namespace tusker::compute {
namespace {

// Input with an even first byte is a sequence of (type, length, body) with one-byte lengths, which reaches
// message bodies much sooner than raw framing does.
std::string FrameInput(std::string_view input) {
  if (input.empty() || input[0] % 2 != 0) return std::string(input);
  std::string framed;
  for (input.remove_prefix(1); input.size() >= 2;) {
    const std::string_view body = input.substr(2, static_cast<uint8_t>(input[1]));
    framed += MakeMessage(input[0], body);
    input.remove_prefix(2 + body.size());
  }
  return framed;
}

// Returns null if the database rejects the setup.
std::unique_ptr<DirectSession> OpenSession(sql::TestDatabase& database) {
  auto session = std::make_unique<DirectSession>(database.GetDatabase());
  const std::string& output = session->Exchange(
      MakeQuery("BEGIN; CREATE TABLE t (a int PRIMARY KEY, b text)") +
      MakeParse("s", "SELECT $1::int, $2::text, $3::numeric, $4::int[] FROM generate_series(1, 3)") +
      MakeParse("c", "COPY t FROM STDIN") + MakeParse("i", "INSERT INTO t VALUES ($1, $2) RETURNING *") +
      MakeBind("p", "s", {"1", "a", "2.5", "{1}"}) + MakeQuery("SET statement_timeout = 200"));
  if (SummarizeMessages(output) != "C(BEGIN) C(CREATE TABLE) Z(T) 1 1 1 2 C(SET) Z(T)") return nullptr;
  return session;
}

void RunInput(std::string_view input) {
  // Destroyed before the leak check at exit, which must not find a background thread on a fiber.
  static auto database = std::make_unique<sql::TestDatabase>();
  std::unique_ptr<DirectSession> session = OpenSession(*database);
  if (session == nullptr) {
    // An earlier input has committed. In a failed transaction, no later input would reach a statement.
    DirectSession(database->GetDatabase()).Exchange(MakeQuery("DROP TABLE t CASCADE"));
    session = OpenSession(*database);
  }
  if (session == nullptr) {
    // The last resort, because AddressSanitizer keeps the fake stacks of the old database's fibers.
    database = std::make_unique<sql::TestDatabase>();
    session = OpenSession(*database);
    TUSKER_CHECK(session != nullptr);
  }
  // An application gateway chooses the unsigned entries and the unanswered input of a resumption.
  const sql::StateHolder holder{"signing key", "tusker"};
  std::string changes;
  session->AppendStateChanges(holder, changes);
  std::string reset;
  pgwire::AppendStateChange(reset, pgwire::StateKind::kReset);
  const std::string state = changes.substr(reset.size());
  DirectSession(database->GetDatabase(), {.state = state, .unanswered_input = FrameInput(input)}, holder)
      .Exchange(MakeMessage('S'));
  DirectSession(database->GetDatabase(), {.state = state + std::string(input)}, holder)
      .Exchange(MakeQuery("SELECT lastval()"));

  std::string_view output = session->Exchange(FrameInput(input));
  while (!output.empty()) {
    const size_t size_bytes = pgwire::GetMessageSize(output, SIZE_MAX);
    TUSKER_CHECK(size_bytes > 0 && size_bytes <= output.size());
    output.remove_prefix(size_bytes);
  }
}

}  // namespace
}  // namespace tusker::compute

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  tusker::compute::RunInput({reinterpret_cast<const char*>(data), size});
  return 0;
}
