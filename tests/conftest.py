"""Fixtures. TUSKER_BIN_DIR selects the build, and TUSKER_KEEP_DATA=1 keeps the clusters' directories."""

import contextlib

import psycopg
import pytest

from support.cluster import Cluster
from support.postgresql import PostgreSql


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Starts the heavy tests first, and sends those that share a module's fixture to one worker."""
    items.sort(key=lambda item: item.get_closest_marker("heavy") is None)
    for item in items:
        if any(fixtures[-1].scope == "module" for fixtures in item._fixtureinfo.name2fixturedefs.values()):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))


@pytest.fixture(scope="session")
def cluster():
    """Shared by the tests of one process, which must not stop its nodes."""
    with Cluster("--gateways", "3") as shared_cluster:
        yield shared_cluster


@pytest.fixture
def start_cluster():
    """Starts private clusters: start_cluster(*flags_of_tusker_up)."""
    with contextlib.ExitStack() as stack:
        yield lambda *up_arguments: stack.enter_context(Cluster(*up_arguments))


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
