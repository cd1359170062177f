"""Open bugs of the control plane and of tokens."""

from test_fleet_reports import get_unit_seconds
from test_fleet_restore import replace_etcd, save_snapshot

from support.cluster import wait_until
from support.known_issues import check_known_issue, expect_known_issue


@expect_known_issue("only its host has a second copy of an hour's usage")
def test_the_usage_of_a_host_that_is_gone_survives_a_restore_of_etcd(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "agent:--usage-report-seconds=1")
    save_snapshot(cluster)
    cluster.create_database("shop", 8, 8)
    wait_until(lambda: get_unit_seconds(cluster))
    cluster.run("node", "stop", "agent-1")
    expected_total = get_unit_seconds(cluster)
    replace_etcd(cluster, restores_snapshot=True)
    check_known_issue(get_unit_seconds(cluster) < expected_total, "the usage of the stopped host is lost")
