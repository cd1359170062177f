#include "gateway/send_queue.h"

#include <gtest/gtest.h>

#include "io/system_loop.h"

namespace tusker::gateway {
namespace {

TEST(SendQueueTest, OpenTransactionsGoFirstAndDatabasesTakeTurns) {
  io::SystemLoop loop;
  std::vector<pgwire::SessionId> sent_ids;
  SendQueue queue(loop, [&](pgwire::SessionId id) {
    sent_ids.push_back(id);
    if (sent_ids.size() == 6) loop.Stop();
  });
  for (const pgwire::SessionId id : {11, 12, 13}) queue.AddSession(1, id, /*is_in_transaction=*/false);
  for (const pgwire::SessionId id : {21, 22}) queue.AddSession(2, id, /*is_in_transaction=*/false);
  queue.AddSession(1, 14, /*is_in_transaction=*/true);
  loop.Run();
  EXPECT_EQ(sent_ids, (std::vector<pgwire::SessionId>{14, 11, 21, 12, 22, 13}));
}

}  // namespace
}  // namespace tusker::gateway
