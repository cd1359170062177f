#pragma once

#include <cstdint>

#include "transaction/lock/lock_table.h"

namespace tusker::transaction {

// Enforces lock timeouts and breaks deadlocks, until the table's monitor signal is stopped. Runs on a fiber,
// and has no timer while no wait is new and none has a deadline.
void RunLockMonitor(LockTable& locks, int64_t deadlock_check_delay_ns);

}  // namespace tusker::transaction
