"""Open bugs of printed URLs."""

from support.known_issues import check_known_issue, expect_known_issue


@expect_known_issue("behind a load balancer, a printed URL asks for no proof of the server's identity")
def test_a_printed_url_authenticates_the_server(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--client-address=db.invalid:5433")
    url = cluster.run("db", "create", "shop").stdout
    assert "sslmode=" in url
    check_known_issue("verify" not in url and "channel_binding" not in url, "any certificate is accepted")
