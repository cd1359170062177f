"""Known issues of pipelines in a lost quorum."""

from test_discarded_replies import SELECT, cluster, connect, lose_read_lease, wait_for_quorum  # noqa: F401
from test_notifications import pause_quorum
from wire_client import FLUSH, SYNC, make_close, make_extended_query, make_message, make_query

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


@expect_known_issue("the search for a Query behind a Close stops at a Flush")
def test_a_query_behind_a_close_and_a_flush_is_answered(cluster, connect):  # noqa: F811
    client = connect()
    with lose_read_lease(cluster, connect()):
        replies = client.exchange(SELECT + make_close(b"S", "unknown") + FLUSH + SELECT + SYNC, count=2)
    check_known_issue(replies == "E(58000) Z(I) E(58000) Z(I)", "the Close fails, and the Query is skipped")
    assert replies == "E(58000) Z(I) 3 E(58000) Z(I)"
