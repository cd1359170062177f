"""Faults of one node's resolver, network paths, disk and threads."""

import contextlib
import ctypes
import os
import signal
import re
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

LINK_PAUSE_RECORD = b"\x06" + bytes(12)  # See src/pgwire/link.h.


def find_thread(pid, thread_name):
    """Returns the directory in /proc of the only thread of that name."""
    paths = []
    for path in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # Another thread may exit.
            if (path / "comm").read_text().strip() == thread_name:
                paths.append(path)
    [path] = paths
    return path


@contextlib.contextmanager
def stop_thread(pid, thread_name):
    """Stops one thread of a process, which no signal can do."""
    ptrace_seize, ptrace_interrupt, wait_for_threads = 0x4206, 0x4207, 0x40000000
    thread_id = int(find_thread(pid, thread_name).name)
    libc = ctypes.CDLL(None, use_errno=True)

    def attach():
        for request in (ptrace_seize, ptrace_interrupt):
            if libc.ptrace(request, thread_id, None, None) != 0:
                pytest.skip(f"ptrace is not permitted: {os.strerror(ctypes.get_errno())}")
        os.waitpid(thread_id, wait_for_threads)

    with ThreadPoolExecutor(1) as tracer:
        tracer.submit(attach).result()
        # The process cannot end until its tracer has reaped the thread.
        reaped = tracer.submit(os.waitpid, thread_id, wait_for_threads)
        try:
            yield
        finally:
            if not reaped.done():
                os.kill(pid, signal.SIGKILL)


class FaultShim:
    """See fault_shim.c."""

    def __init__(self, directory):
        self._directory = directory
        source = Path(__file__).with_name("fault_shim.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", directory / "shim.so", source], check=True)

    def set_fault(self, name, value):
        (self._directory / "new").write_text(str(value))
        (self._directory / "new").rename(self._directory / name)

    def get_environment(self):
        return os.environ | {
            "LD_PRELOAD": str(self._directory / "shim.so"),
            "TUSKER_SHIM_DIR": str(self._directory),
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
        }

    def restart_node(self, cluster, name):
        """An agent's computes inherit the shim."""
        cluster.run("node", "stop", name)
        subprocess.run(cluster.make_command("node", "start", name), env=self.get_environment(), check=True)


class Proxy:
    """Forwards a loopback port. It holds all bytes while `is_open` is clear."""

    def __init__(self, address):
        self.target_port = int(address.rpartition(":")[2])
        self.is_open = threading.Event()
        self.is_open.set()
        self.on_lost_reply = None  # If set, the next reply is dropped with its connection, and it is called.
        self.on_reply = None  # If set, it is called with each chunk of replies before that is forwarded.
        self.on_client_close = None  # If set, it is called before a client's close is forwarded.
        self.dropped_replies = None  # If set to a bytearray, replies are appended to it, and not forwarded.
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.port = self._listener.getsockname()[1]
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.is_open.set()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=self._listener.accept()[:1], daemon=True).start()

    def _serve(self, client):
        with client, contextlib.suppress(OSError):
            with socket.create_connection(("127.0.0.1", self.target_port)) as server:
                replies = threading.Thread(target=self._copy_bytes, args=(server, client, True), daemon=True)
                replies.start()
                self._copy_bytes(client, server, False)
                replies.join()

    def _copy_bytes(self, source, destination, is_reply):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if is_reply and (observer := self.on_reply):
                    observer(data)
                if is_reply and self.dropped_replies is not None:
                    self.dropped_replies += data
                    continue
                self.is_open.wait()
                if is_reply and (callback := self.on_lost_reply):
                    self.on_lost_reply = None
                    callback()
                    break
                destination.sendall(data)
        if not is_reply and (callback := self.on_client_close):
            callback()
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def proxy_compute_links(cluster, database_name, shim):
    """Restarts gateway-1, whose links to the database's present compute then pass through the proxy."""
    log = cluster.run("db", "logs", database_name).stdout
    with Proxy(re.findall(r"serving database \S+ at (\S+)", log)[-1]) as proxy:
        shim.set_fault(f"port-{proxy.target_port}", proxy.port)
        shim.restart_node(cluster, "gateway-1")
        yield proxy
