"""Clients whose messages need many windows of credit, and wait in the gateway at a small size."""

import hashlib
import time
from collections.abc import Callable

from history.workload import INSERT_RECEIPT, Client

LONG_MESSAGE_CLIENT_COUNT = 3
# Four times the longest must fit at 1 unit.
MIN_LENGTH_LOG2, MAX_LENGTH_LOG2 = 11, 21
INTERVAL_SECONDS = 0.25


class LongMessageClient(Client):
    """A message that runs twice violates the receipts' key, and one that was altered has another hash."""

    def _choose_transaction(self) -> tuple[str, Callable[[], None]]:
        return "long-message", self._send_message

    def _send_message(self) -> None:
        transaction = self._transaction
        length = int(2 ** self._random.uniform(MIN_LENGTH_LOG2, MAX_LENGTH_LOG2))
        text = self._random.randbytes(length // 2).hex()
        time.sleep(-time.monotonic() % INTERVAL_SECONDS)  # These clients send together.
        transaction.has_receipt = True
        transaction.commit_request_time = time.monotonic()
        [(digest,)] = self._session.execute(INSERT_RECEIPT.format("%s") + " returning md5(%s::text)",
                                            [transaction.id, transaction.id, text])
        transaction.outcome = "acknowledged"
        transaction.message_digests = (hashlib.md5(text.encode()).hexdigest(), digest)
