"""Every route of the HTTP API, with every scope and every form of reference to a database."""
import contextlib
import datetime
import http.client
import json

import pytest
import yaml
from test_archive import get_time, list_ranges
from test_tokens import create_token, run_with_token

from support.clients import run_psql
from support.cluster import REPOSITORY, Cluster, wait_until

parse_time = datetime.datetime.fromisoformat
SCOPES = ["read", "resize", "admin"]
# The scope that each route needs, and a body that passes the check of its fields.
DATABASE_ROUTES = {
    "GET ": ("read", {}),
    "PATCH ": ("resize", {"max_units": 8}),
    "DELETE ": ("admin", {}),
    "POST /undrop": ("admin", {}),
    "POST /move": ("admin", {"host": "agent-1"}),
    "POST /rename": ("admin", {"name": "venue-renamed"}),
    "POST /clone": ("admin", {"name": "venue-clone"}),
    "POST /restore": ("admin", {"name": "venue-restored", "time": "latest"}),
    "GET /archive": ("read", {}),
    "POST /upgrade": ("admin", {}),
    "GET /log": ("admin", {}),
    "POST /recover": ("admin", {"max_rollback_nodes": 1}),
    "POST /rebuild": ("admin", {}),
    "GET /usage": ("read", {}),
    "POST /password": ("admin", {}),
    "GET /comparison": ("admin", {}),
    "GET /history": ("read", {}),
    "GET /schedules": ("read", {}),
    "POST /schedules": ("resize", {"start_time": "2100-01-01T00:00:00Z", "end_time": "2100-01-01T01:00:00Z",
                                   "units": 2}),
    "DELETE /schedules/1": ("resize", {}),
    "GET /sessions": ("read", {}),
    "POST /sessions/1/cancel": ("admin", {}),
    "POST /sessions/1/terminate": ("admin", {}),
    "POST /restart": ("admin", {}),
}
# The scope that each route needs, and whether a token with --database may use it.
CLUSTER_ROUTES = {
    "GET /v1/leader": ("read", True),
    "GET /v1/receipts/1": ("read", True),
    "GET /v1/nodes": ("read", True),
    "POST /v1/nodes": ("admin", False),
    "PATCH /v1/nodes/1": ("admin", False),
    "DELETE /v1/nodes/1": ("admin", False),
    "GET /v1/nodes/1/erasure": ("read", False),
    "GET /v1/databases": ("read", True),
    "POST /v1/databases": ("admin", False),
    "GET /v1/creations/1": ("read", True),
    "GET /v1/usage": ("read", True),
    "GET /v1/tokens": ("admin", False),
    "POST /v1/tokens": ("admin", False),
    "DELETE /v1/tokens/1": ("admin", False),
    "GET /v1/audit": ("admin", False),
}


@pytest.fixture(scope="module")
def tenants():
    """A cluster with venue-1 and payroll, which was once venue-2, and a time at which it had that name."""
    with Cluster("--gateways", "1") as cluster:
        cluster.create_database("venue-1")
        url = cluster.create_database("venue-2")
        wait_until(lambda: list_ranges(cluster, "venue-2"))
        run_psql(url, "CREATE TABLE t AS SELECT 1 AS n")
        time_text = get_time()
        run_psql(url, "INSERT INTO t VALUES (2)")
        restore_time = parse_time(time_text)
        wait_until(lambda: parse_time(list_ranges(cluster, "venue-2")[-1]["end_time"]) > restore_time)
        cluster.run("db", "rename", "venue-2", "payroll")
        yield cluster, time_text


def send_request(cluster, token, route, body):
    method, path = route.split()
    with contextlib.closing(http.client.HTTPConnection(cluster.get_node("controller-1")["address"])) as api:
        api.request(method, path, json.dumps(body), {"Authorization": f"Bearer {token}"})
        response = api.getresponse()
        return response.status, response.read().decode()


def make_database_route(route, reference):
    return route.replace(" ", f" /v1/databases/{reference}")


def test_tables_have_every_documented_route():
    paths = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())["paths"]
    documented_routes = {
        f"{method.upper()} " + "/".join("1" if part.startswith("{") else part for part in path.split("/"))
        for path, methods in paths.items() for method in methods.keys() - {"parameters"}}
    database_routes = {make_database_route(route, 1) for route in DATABASE_ROUTES}
    assert documented_routes == CLUSTER_ROUTES.keys() | database_routes


@pytest.mark.parametrize("scope", SCOPES)
def test_routes_need_their_scope(tenants, scope):
    cluster, _ = tenants
    token = create_token(cluster, f"cluster-{scope}", "--scope", scope)
    venue_token = create_token(cluster, f"venues-{scope}", "--scope", scope, "--database", "venue-*")
    for route, (required_scope, body) in DATABASE_ROUTES.items():
        for each_token in token, venue_token:
            status, text = send_request(cluster, each_token, make_database_route(route, "venue-absent"), body)
            assert (status == 403) == (SCOPES.index(scope) < SCOPES.index(required_scope)), (route, text)
    for route, (required_scope, is_shared) in CLUSTER_ROUTES.items():
        is_allowed = SCOPES.index(scope) >= SCOPES.index(required_scope)
        assert (send_request(cluster, token, route, {})[0] != 403) == is_allowed, route
        status, text = send_request(cluster, venue_token, route, {})
        assert (status != 403) == (is_allowed and is_shared) and "payroll" not in text, (route, text)


def test_no_reference_reaches_a_database_that_the_token_does_not_cover(tenants):
    cluster, time_text = tenants
    token = create_token(cluster, "venues", "--scope", "admin", "--database", "venue-*")
    payroll_id = cluster.get_database_status("payroll")["id"]
    references = ["payroll", f"payroll.{payroll_id}", f"venue-1.{payroll_id}", f"venue-2.{payroll_id}",
                  f"venue-1%2E{payroll_id}", f"venue-1.0x{payroll_id}", f"venue-1.{payroll_id.upper()}"]
    restores = [("POST /restore", {"time": time, **target}) for time in ("latest", time_text)
                for target in ({"name": "venue-restored"}, {"in_place": True})]
    requests = [(route, body) for route, (_, body) in DATABASE_ROUTES.items()] + restores
    for reference in references:
        for route, body in requests:
            status, text = send_request(cluster, token, make_database_route(route, reference), body)
            assert status in (400, 403, 404, 409), (route, reference, text)
    for route, body in restores:
        status, text = send_request(cluster, token, make_database_route(route, "venue-2"), body)
        assert status in (403, 404) and "payroll" not in text, (body, text)
    assert send_request(cluster, token, f"GET /v1/creations/{payroll_id}", {})[0] == 403
    assert [database["name"] for database in cluster.run_json("db", "list")["databases"]] == [
        "payroll", "venue-1"]
    assert run_with_token(cluster, token, "db", "status", "venue-1").returncode == 0


def test_restore_takes_an_id_only_with_a_name_that_the_database_has_had(tenants):
    cluster, _ = tenants
    payroll_id = cluster.get_database_status("payroll")["id"]
    result = cluster.run("db", "restore", f"venue-1.{payroll_id}", "--at", "latest", "--to", "a", check=False)
    assert result.returncode == 1 and 'no database "venue-1"' in result.stderr
    url = cluster.run("db", "restore", f"venue-2.{payroll_id}", "--at", "latest", "--to", "a").stdout.strip()
    assert run_psql(url, "SELECT count(*) FROM t", "-At").strip() == "2"
    cluster.drop_database("a")


def test_sessions_are_listed_without_comments(cluster, database_name, connection):
    connection.execute("/* secret */ SELECT 1 -- secret\n, 2 /* secret */")
    queries = [session["query"] for session in cluster.run_json("db", "sessions", database_name)["sessions"]]
    assert queries == ["SELECT $1 , $2"]
