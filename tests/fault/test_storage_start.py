"""What a storage node waits for before it serves."""

import fcntl
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.cluster import wait_until


def has_lock_waiter(path):
    inode = f":{path.stat().st_ino} "
    return any("->" in line and inode in line for line in Path("/proc/locks").read_text().splitlines())


def test_a_node_waits_for_the_writes_of_its_predecessor(start_cluster):
    cluster = start_cluster("--gateways", "1")
    cluster.create_database("shop")
    directory = Path(cluster.get_node("storage-1")["data_dir"], "journal")
    segment = wait_until(lambda: sorted(directory.iterdir()))[0]
    with segment.open("rb") as file, ThreadPoolExecutor(1) as executor:
        with pytest.raises(BlockingIOError):
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        # As a write in flight would, this keeps the node's lock beyond its exit.
        fcntl.flock(file, fcntl.LOCK_SH)
        cluster.run("node", "stop", "storage-1")
        start = executor.submit(cluster.run, "node", "start", "storage-1")
        try:
            wait_until(lambda: has_lock_waiter(segment) or start.done())
            assert not start.done()
        finally:
            fcntl.flock(file, fcntl.LOCK_UN)
        start.result()
