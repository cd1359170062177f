"""Open bugs of the control plane and of tokens."""

from control_plane_support import stop_nodes
from test_fleet_reports import get_unit_seconds, make_request_sender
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


@expect_known_issue("no copy supplies the record, and the controller does not know the database's name")
def test_a_database_without_a_record_or_a_copy_does_not_hide_other_names(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "12", "--no-archive")
    save_snapshot(cluster)
    cluster.create_database("lost")
    stop_nodes(cluster, "controller-1", *cluster.get_database_status("lost")["storage_nodes"])
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: "budget_units" in cluster.get_node("agent-1")
               and cluster.get_node("agent-1")["state"] == "up")
    status = make_request_sender(cluster)("GET", "/v1/databases/missing")
    assert status in (404, 503)
    check_known_issue(status == 503, "an unknown name gets HTTP 503")
