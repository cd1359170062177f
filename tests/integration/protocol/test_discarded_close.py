"""No error of a lost quorum stands in the place of the reply to a Close."""

from test_discarded_replies import INSERT, SELECT, cluster, connect, lose_read_lease  # noqa: F401
from wire_client import FLUSH, SYNC, make_extended_query, make_message

CLOSE = make_message(b"C", b"Sunknown\0")


def test_a_close_succeeds_beside_discarded_replies(cluster, connect):  # noqa: F811
    pipeliner, committer = connect(), connect("BEGIN", INSERT)
    assert committer.exchange(make_extended_query("COMMIT") + FLUSH, "C") == "1 2 C(COMMIT)"
    with lose_read_lease(cluster, connect()):
        pipeliner.send(SELECT + CLOSE + SELECT + SYNC)
        committer.send(CLOSE + SYNC + SELECT)
        assert pipeliner.receive(count=2) == "E(58000) Z(I) 3 E(58000) Z(I)"
        assert committer.receive(count=2) == "3 Z(I) E(58000) Z(I)"
