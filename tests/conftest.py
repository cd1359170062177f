"""Fixtures. TUSKER_BIN_DIR selects the build, and TUSKER_KEEP_DATA=1 keeps the clusters' directories."""

import contextlib
import os
import tempfile

import psycopg
import pytest

from support import evidence, pass_cache, scheduling
from support.cluster import Cluster
from support.postgresql import PostgreSql

# Their clusters are stopped, damaged and upgraded in ways that involve etcd and a real file system.
FAULT_DIRECTORIES = {"fault", "formats", "history", "upgrade"}
DISK_DIRECTORIES = {"fault", "formats"}


def pytest_configure(config):
    config.pluginmanager.register(evidence.EvidencePlugin())
    config.pluginmanager.register(scheduling.SchedulingPlugin(config))
    config.pluginmanager.register(pass_cache.PassCachePlugin(config))


@pytest.fixture(autouse=True)
def select_file_system(request, monkeypatch):
    """TMPDIR may be a tmpfs. The private clusters of tests that need a disk go to /var/tmp."""
    if request.path.parent.name in DISK_DIRECTORIES or request.node.get_closest_marker("disk"):
        monkeypatch.setattr(tempfile, "tempdir", os.environ.get("TUSKER_DISK_DIR", "/var/tmp"))


@pytest.fixture(scope="session")
def cluster():
    """Shared by the tests of one process, which must not stop its nodes."""
    with Cluster("--gateways", "3") as shared_cluster:
        yield shared_cluster


@pytest.fixture
def start_cluster(request):
    """Starts private clusters: start_cluster(*flags_of_tusker_up).

    They have one member of etcd, unless the test injects faults or its module mentions etcd.
    """
    path = request.path
    is_about_etcd = path.parent.name in FAULT_DIRECTORIES or "etcd" in path.read_text().lower()
    etcd_flags = () if is_about_etcd else ("--etcd-members", "1")
    with contextlib.ExitStack() as stack:
        yield lambda *up_arguments: stack.enter_context(Cluster(*etcd_flags, *up_arguments))


@contextlib.contextmanager
def create_temporary_database(cluster):
    name = cluster.make_database_name()
    url = cluster.create_database(name)
    yield name, url
    cluster.drop_database(name)


@pytest.fixture
def database(cluster):
    """The name and URL of a new database."""
    with create_temporary_database(cluster) as name_and_url:
        yield name_and_url


@pytest.fixture
def database_name(database):
    return database[0]


@pytest.fixture
def database_url(database):
    return database[1]


@pytest.fixture(scope="module")
def module_database_url(cluster):
    with create_temporary_database(cluster) as (_, url):
        yield url


@pytest.fixture
def connection(database_url):
    """In autocommit mode."""
    with psycopg.connect(database_url, autocommit=True) as opened:
        yield opened


@pytest.fixture(scope="session")
def postgresql():
    with contextlib.closing(PostgreSql()) as server:
        yield server


@pytest.fixture
def reference_url(postgresql):
    """A new database on PostgreSQL."""
    return postgresql.create_database()
