"""Blocks of ports that concurrent test processes do not share."""

import socket
from pathlib import Path

BLOCK_SIZE = 201
# An outgoing connection can take an ephemeral port while the node that listens on it is down.
FIRST_EPHEMERAL_PORT = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
FIRST_PORT = max(1024, FIRST_EPHEMERAL_PORT - 24888)
LAST_PORT = FIRST_EPHEMERAL_PORT - 768


def is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


class PortBlock:
    """BLOCK_SIZE free ports from `first_port`, reserved by listening on the one before them."""

    def __init__(self, min_guard_port: int = FIRST_PORT, max_guard_port: int = LAST_PORT) -> None:
        for guard_port in range(min_guard_port, max_guard_port + 1, BLOCK_SIZE + 1):
            self.first_port = guard_port + 1
            try:
                self._guard = socket.create_server(("127.0.0.1", guard_port))
            except OSError:
                continue
            if all(map(is_port_free, range(self.first_port, self.first_port + BLOCK_SIZE))):
                return
            self._guard.close()
        raise RuntimeError(f"no {BLOCK_SIZE} consecutive ports are free above {min_guard_port}")

    def release(self) -> None:
        self._guard.close()
