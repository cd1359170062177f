"""Monitoring, billing, rotation of credentials, logs, draining and dropping."""

import contextlib
import datetime
import re
import signal
import ssl
import subprocess
import urllib.error
import urllib.parse
import urllib.request

import psycopg
import pytest
import yaml
from control_plane_support import (
    call_api,
    create_with_row,
    list_databases,
    list_page_files,
    move_database,
    query_value,
    start_nodes,
    stop_nodes,
)
from prometheus_support import ALERT_RULES_PATH, run_prometheus

from support.cluster import BIN_DIRECTORY, REPOSITORY, wait_until


def create_certificate(stem):
    """Writes a self-signed STEM.crt and its STEM.key."""
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test".split()
    command += ["-addext", "subjectAltName=IP:127.0.0.1", "-keyout", f"{stem}.key", "-out", f"{stem}.crt"]
    subprocess.run(command, check=True, capture_output=True)


def get_http_status(url, authority_path, token=""):
    """None if the server's certificate is not trusted."""
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    context = ssl.create_default_context(cafile=authority_path)
    try:
        return urllib.request.urlopen(request, context=context).status
    except urllib.error.HTTPError as error:
        return error.code
    except urllib.error.URLError:
        return None


def test_prometheus_scrapes_every_service_and_alerts(start_cluster, tmp_path):
    subprocess.run(["promtool", "check", "rules", ALERT_RULES_PATH], check=True)
    cluster = start_cluster("--gateways", "1", "--controllers", "2")
    cluster.run("db", "create", "a", "--storage-quota-mib", 1024)
    with psycopg.connect(cluster.run("db", "url", "a").stdout.strip()) as connection:
        connection.execute("CREATE TABLE seat AS SELECT 1 AS id")
    wait_until(lambda: cluster.get_database_status("a")["storage_used_bytes"])
    targets = [node["metrics_address"] for node in cluster.get_nodes() if node["role"] != "etcd"]
    for target in targets:
        assert urllib.request.urlopen(f"http://{target}/health").status == 200
    with run_prometheus(targets, tmp_path) as run_query:

        def list_alerts():
            return {alert["alertname"] for alert in run_query("ALERTS{alertstate='firing'}")}

        wait_until(lambda: len(run_query("up == 1")) == len(targets), timeout_seconds=60)
        for metric in set(re.findall(r"\btusker_\w+", ALERT_RULES_PATH.read_text())):
            assert run_query(metric), f"an alert rule uses {metric}, which no service exports"
        # These two depend on the disk of the machine that runs the test.
        wait_until(lambda: not list_alerts() - {"TuskerSlowDisk", "TuskerDiskNearlyFull"})

        stop_nodes(cluster, "storage-1", "storage-2", "storage-3")
        cluster.signal_compute("a")
        expected = {"TuskerServiceDown", "TuskerNodeDown", "TuskerNoSpareCopy", "TuskerDatabaseDown"}
        wait_until(lambda: expected <= list_alerts())
        assert run_query("ALERTS{alertname='TuskerDatabaseDown', database='a'}")
        stop_nodes(cluster, "controller-1", "controller-2")
        wait_until(lambda: "TuskerNoController" in list_alerts())


def test_usage_survives_restarts_moves_and_a_purge(start_cluster):
    flags = ("agent:--usage-report-seconds=1", "controller:--inventory-seconds=1")
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2", "--node-flag", *flags)
    start_time = datetime.datetime.now(datetime.timezone.utc)
    with psycopg.connect(cluster.create_database("a", 8, 8)) as connection:
        connection.execute("CREATE TABLE t AS SELECT n, repeat('x', 1000) FROM generate_series(1, 4000) n")

    def get_total():
        return next(iter(cluster.run_json("usage")["usage"]), {"unit_seconds": 0, "stored_bytes": 0})

    def wait_for_growth():
        previous = get_total()["unit_seconds"]
        wait_until(lambda: get_total()["unit_seconds"] >= previous + 16)
        return get_total()["unit_seconds"]

    wait_until(lambda: get_total()["stored_bytes"] > 4_000_000, timeout_seconds=60)
    for disturb in (
        lambda: cluster.signal_compute("a"),
        lambda: move_database(cluster, "a"),
        lambda: (cluster.run("down"), cluster.run("up")),
    ):
        unit_seconds = wait_for_growth()
        disturb()
        assert get_total()["unit_seconds"] >= unit_seconds
    unit_seconds = wait_for_growth()
    cluster.drop_database("a")

    hours = cluster.run_json("usage", "a")["usage"]
    elapsed_seconds = (datetime.datetime.now(datetime.timezone.utc) - start_time).total_seconds()
    assert unit_seconds - 0.01 <= sum(hour["unit_seconds"] for hour in hours) <= 8 * elapsed_seconds
    assert hours[-1]["hour"].endswith(":00:00Z") and "UNIT_SECONDS" in cluster.run("usage", "a").stdout
    past = urllib.parse.urlencode({"end_time": (start_time - datetime.timedelta(hours=2)).isoformat()})
    assert call_api(cluster, "GET", f"/v1/usage?{past}") == {"usage": []}
    assert "does not exist" in cluster.run("usage", "b", check=False).stderr
    assert "before end_time" in cluster.run("usage", "--from", "+1h", check=False).stderr


def test_gateway_certificate_rotates_without_a_disconnect(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "a")
    url += f"?sslmode=verify-full&sslrootcert={cluster.data_directory}/gateway.crt"

    def can_connect():
        with contextlib.suppress(psycopg.OperationalError):
            return query_value(url, "SELECT true")

    with psycopg.connect(url, autocommit=True) as connection:
        (cluster.data_directory / "gateway.key").write_text("not a key")
        cluster.signal_node("gateway-1", signal.SIGHUP)
        wait_until(lambda: "keeping the old" in (cluster.data_directory / "nodes/gateway-1/log").read_text())
        assert can_connect()
        create_certificate(cluster.data_directory / "gateway")
        assert not can_connect()
        cluster.signal_node("gateway-1", signal.SIGHUP)
        wait_until(can_connect)
        assert connection.execute("SELECT count(*) FROM t").fetchone() == (1,)


def test_controller_credentials_rotate_without_a_restart(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1")
    controller = cluster.get_node("controller-1")
    stop_nodes(cluster, "controller-1")
    stem, token_path = tmp_path / "api", tmp_path / "token"
    create_certificate(stem)
    token_path.write_text("first" * 8)
    command = [BIN_DIRECTORY / "tusker-controller", "--config", f"{controller['data_dir']}/config.toml"]
    for prefix in ("--", "--metrics-"):
        command += [f"{prefix}tls-certificate={stem}.crt", f"{prefix}tls-key={stem}.key"]
    api_url = f"https://{controller['address']}"
    metrics_url = f"https://{controller['metrics_address']}/metrics"
    with subprocess.Popen([*command, f"--token-file={token_path}"]) as process:
        try:
            wait_until(lambda: get_http_status(f"{api_url}/v1/nodes", f"{stem}.crt", "first" * 8) == 200)
            assert get_http_status(metrics_url, f"{stem}.crt") == 200
            create_certificate(stem)
            token_path.write_text("\ufeff" + "second" * 8 + "\r\n")
            assert get_http_status(metrics_url, f"{stem}.crt") == 200
            assert get_http_status(f"{api_url}/v1/nodes", f"{stem}.crt", "first" * 8) is None
            process.send_signal(signal.SIGHUP)
            wait_until(lambda: get_http_status(f"{api_url}/v1/nodes", f"{stem}.crt", "first" * 8) == 401)
            assert get_http_status(f"{api_url}/v1/nodes", f"{stem}.crt", "second" * 8) == 200
            create = [BIN_DIRECTORY / "tusker", "db", "create", "a", f"--controller={api_url}"]
            create += [f"--token-file={token_path}", f"--ca-file={stem}.crt"]
            url = subprocess.check_output(create, env={"HOME": str(tmp_path)}, text=True).strip()
            assert query_value(url, "SELECT 1") == 1
        finally:
            process.kill()


@pytest.mark.parametrize(
    "flag, message",
    [("--etcd=http://etcd.invalid:2379", "https://"), ("--api-listen=0.0.0.0:0", "--tls-certificate")],
)
def test_controller_refuses_plaintext_between_machines(cluster, flag, message):
    config_path = f"{cluster.get_node('controller-1')['data_dir']}/config.toml"
    command = [BIN_DIRECTORY / "tusker-controller", "--config", config_path, flag]
    result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert result.returncode != 0 and message in result.stderr


def test_etcd_refuses_a_client_without_the_certificate(cluster):
    url = f"https://{cluster.get_node('etcd-1')['address']}/version"
    context = ssl.create_default_context(cafile=cluster.data_directory / "etcd.crt")
    with pytest.raises(OSError):
        urllib.request.urlopen(url, context=context)
    context.load_cert_chain(cluster.data_directory / "etcd.crt", cluster.data_directory / "etcd.key")
    assert urllib.request.urlopen(url, context=context).status == 200


def test_logs_are_structured_and_hold_no_secret(start_cluster, monkeypatch):
    monkeypatch.setenv("TUSKER_LOG_LEVEL", "debug")
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    urls = [create_with_row(cluster, "a"), cluster.run("db", "password", "a").stdout.strip()]
    with pytest.raises(psycopg.OperationalError):
        psycopg.connect(urls[0])
    with pytest.raises(psycopg.OperationalError):
        psycopg.connect(urls[1], dbname='b"\nlevel=error')
    with pytest.raises(psycopg.DataError):
        query_value(urls[1], "SELECT 'customer-secret'::int")
    logs = [path for path in cluster.data_directory.glob("nodes/**/log") if "etcd" not in path.parent.name]
    text = "".join(path.read_text() for path in logs)
    secrets = [(cluster.data_directory / name).read_text().strip() for name in ("token", "cluster.key")]
    for secret in [*secrets, *(urllib.parse.urlsplit(url).password for url in urls), "customer-secret"]:
        assert secret not in text
    for line in text.splitlines():
        assert re.fullmatch(r'time=\S+Z level=[a-z]+ process=\S+ message="(\\.|[^"\\])*"', line)
    assert all(f"process={name}" in text for name in ("storage", "gateway", "agent", "controller", "compute"))


def test_drained_gateway_finishes_its_sessions_and_takes_no_new_ones(start_cluster):
    cluster = start_cluster("--gateways", "2")
    url = create_with_row(cluster, "a")
    stop_nodes(cluster, "gateway-2")
    gateway_pid = cluster.get_node("gateway-1")["pid"]
    with psycopg.connect(url, autocommit=True) as connection:
        start_nodes(cluster, "gateway-2")
        cluster.signal_node("gateway-1", signal.SIGUSR1)
        wait_until(lambda: "draining" in (cluster.data_directory / "nodes/gateway-1/log").read_text())
        later_connections = [psycopg.connect(url, autocommit=True) for _ in range(8)]
        connection.execute("INSERT INTO t VALUES (2)")
    wait_until(lambda: cluster.get_node("gateway-1")["pid"] != gateway_pid)
    for connection in later_connections:
        assert connection.execute("SELECT count(*) FROM t").fetchone() == (2,)
        connection.close()


def test_drop_frees_the_disk_after_the_grace_period(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--drop-grace-seconds=3")
    with psycopg.connect(cluster.create_database("a")) as connection:
        connection.execute("CREATE TABLE t AS SELECT n, repeat('x', 1000) FROM generate_series(1, 4000) n")
    wait_until(lambda: len({path.parent for path in list_page_files(cluster)}) == 6, timeout_seconds=60)
    stop_nodes(cluster, "storage-1")
    cluster.run("db", "drop", "a")
    wait_until(lambda: list_page_files(cluster) == list_page_files(cluster, "storage-1"))
    assert "no dropped database" in cluster.run("db", "undrop", "a", check=False).stderr
    start_nodes(cluster, "storage-1")
    wait_until(lambda: not list_page_files(cluster))
    assert not list_databases(cluster, "dropped")


def test_openapi_description_has_every_route():
    source = (REPOSITORY / "src/controller/api.cc").read_text()
    routes = set(re.findall(r'\{"([A-Z]+)", "(/v1/[^"]*)"', source))
    paths = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())["paths"]
    described = {(method.upper(), re.sub(r"\{\w+\}", "*", path)) for path in paths for method in paths[path]}
    assert {route for route in described if route[0] != "PARAMETERS"} == routes
