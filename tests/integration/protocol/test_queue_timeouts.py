"""statement_timeout counts from a request's arrival, also while the database only lacks CPU."""

import collections
import contextlib

from test_exhausted_memory import open_client, run_request
from test_memory_progress import RequestLoop, open_sessions
from wire_client import make_query

INSERT = make_query("INSERT INTO sale VALUES (1)")
# Each statement is too short to be run in time slices.
SHORT_QUERY = "SELECT count(md5(id::text)) FROM generate_series(1, 2000) id"


def test_request_that_expires_behind_other_work_does_not_run(start_cluster):
    url = start_cluster("--gateways", "1").create_database("shop", 1, 1)
    loop = RequestLoop()
    with contextlib.ExitStack() as stack:
        writer, committer, resetter = clients = [open_client(stack, url, 0) for _ in range(3)]
        committer.exchange(make_query("CREATE TABLE sale (id int)") + make_query("BEGIN") + INSERT, count=3)
        for client in clients:
            client.exchange(make_query("SET statement_timeout = 100"))
        for session in stack.enter_context(open_sessions(url, 2000)):
            loop.start(session, run_request(session, SHORT_QUERY, collections.Counter()))
        writer.send(INSERT)
        committer.send(make_query("COMMIT"))
        resetter.send(make_query("RESET statement_timeout"))
        replies = [client.receive() for client in clients]
        assert replies == ["E(57014) Z(I)", "C(COMMIT) Z(I)", "C(RESET) Z(I)"]
        assert "D(1)" in resetter.exchange(make_query("SELECT count(*) FROM sale"))
