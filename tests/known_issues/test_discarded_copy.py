"""A known issue of COPY in a lost quorum."""

from test_discarded_replies import cluster, connect, wait_for_quorum  # noqa: F401
from test_notifications import pause_quorum
from wire_client import SYNC, make_extended_query, make_message, make_query

from support.known_issues import check_known_issue, expect_known_issue


@expect_known_issue("discarded replies do not show that a finished COPY has ignored a Sync")
def test_a_discarded_copy_answers_the_sync_before_its_data(cluster, database_url, connect):  # noqa: F811
    client = connect()
    rows = make_message(b"d", b"1\n") + make_message(b"c", b"")
    with pause_quorum(cluster):
        client.send(make_extended_query("COPY item FROM STDIN") + SYNC + rows + SYNC)
        assert client.receive() == "E(08007) Z(I)"
    wait_for_quorum(database_url)
    check_known_issue(client.exchange(make_query("")) == "I Z(I)", "the second Sync has no reply")
