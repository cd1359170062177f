"""The archive in S3. Every endpoint is on loopback."""

import contextlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from control_plane_support import create_with_row, query_value, read_metric, start_nodes, stop_nodes
from fault_support import FaultShim
from test_archive import get_time, insert_and_archive, list_ranges, read_restored

from support.clients import run_psql
from support.cluster import BIN_DIRECTORY, wait_until
from support.s3_server import ACCESS_KEY_ID, BUCKET, MINIO_PATH, SECRET_ACCESS_KEY, FaultProxy, S3Server

# 13 MB that LZ4 cannot compress, so that a log object needs a multipart upload.
FILLER_SQL = ("CREATE TABLE filler AS SELECT " + " || ".join(f"md5(n || '-{index}')" for index in range(20))
              + " AS value FROM generate_series(1, 20000) n")
CHECKSUM_SQL = "SELECT md5(string_agg(md5(value), '' ORDER BY md5(value))) FROM filler"


@pytest.fixture(scope="module")
def s3(tmp_path_factory):
    assert MINIO_PATH.exists(), "run scripts/install_clients.sh"
    with contextlib.closing(S3Server(tmp_path_factory.mktemp("s3"))) as server:
        yield server


@pytest.fixture(autouse=True)
def set_aws_variables(monkeypatch):
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY)


def make_flags(endpoint, prefix):
    return ["--gateways", "1", "--archive-url", f"s3://{BUCKET}/{prefix}", "--archive-endpoint", endpoint]


def get_archive_error(cluster):
    return cluster.get_database_status("source").get("archive_error", "")


def test_an_unusable_archive_is_reported_before_the_cluster_starts(s3, tmp_path):
    def get_start_error(url=f"s3://{BUCKET}/start", endpoint=s3.endpoint, **variables):
        command = [BIN_DIRECTORY / "tusker", "--data-dir", tmp_path / "cluster"]
        environment = os.environ | {"AWS_CA_BUNDLE": str(s3.certificate_path)} | variables
        result = subprocess.run([*command, "up", "--archive-url", url, "--archive-endpoint", endpoint],
                                env=environment, capture_output=True, text=True)
        subprocess.run([*command, "down"], capture_output=True)
        assert result.returncode != 0 and not (tmp_path / "cluster").exists()
        assert SECRET_ACCESS_KEY not in result.stderr
        return result.stderr

    assert "NoSuchBucket" in get_start_error("s3://missing/prefix")
    assert "InvalidAccessKeyId" in get_start_error(AWS_ACCESS_KEY_ID="unknown")
    assert "SignatureDoesNotMatch" in get_start_error(AWS_SECRET_ACCESS_KEY="wrong")
    assert "there are no S3 credentials" in get_start_error(AWS_ACCESS_KEY_ID="")
    assert "control character" in get_start_error(AWS_SESSION_TOKEN="first\r\nsecond")
    assert "certificate" in get_start_error(AWS_CA_BUNDLE="")
    assert "certificate" in get_start_error(endpoint=s3.endpoint.replace("127.0.0.1", "localhost"))
    for url in ("s3://", BUCKET, f"s3://{BUCKET}/../other", "s3://a?b/c"):
        assert "is not s3://BUCKET/PREFIX" in get_start_error(url)
    assert "is not https://HOST[:PORT]" in get_start_error(endpoint=f"{s3.endpoint}/{BUCKET}")


def test_temporary_credentials_are_reread_and_an_empty_cluster_restores(start_cluster, s3, tmp_path):
    path = tmp_path / "credentials"

    def write_credentials(access_key_id, secret_access_key, session_token):
        path.write_text(f"\ufeff[default]\r\n# Rotated.\r\nAWS_ACCESS_KEY_ID = {access_key_id} \r\n"
                        f"aws_secret_access_key={secret_access_key}\r\naws_session_token={session_token}")

    credentials = s3.create_temporary_credentials()
    write_credentials(*credentials)
    flags = [*make_flags(s3.endpoint, "a b/ü&+=/"), "--archive-ca", s3.certificate_path,
             "--archive-credentials-file", path]
    cluster = start_cluster(*flags)
    url = create_with_row(cluster, "source")
    before_insert = insert_and_archive(cluster, url, 2)
    write_credentials(*credentials[:2], "invalid")
    wait_until(lambda: "HTTP 4" in get_archive_error(cluster))
    write_credentials(*s3.create_temporary_credentials())
    insert_and_archive(cluster, url, 3)
    cluster.run("down")

    empty_cluster = start_cluster(*flags)
    assert read_restored(empty_cluster, "latest") == [1, 2, 3]
    assert read_restored(empty_cluster, before_insert) == [1]


def test_every_request_survives_errors_resets_and_truncated_replies(start_cluster, s3):
    with contextlib.closing(FaultProxy(s3, ["503", "reset", "truncation", None])) as proxy:
        cluster = start_cluster(*make_flags(proxy.endpoint, "faults"))
        url = create_with_row(cluster, "source")
        status = cluster.get_database_status("source")
        # These fill the first page of a listing.
        paths = [f"/{BUCKET}/faults/{status['id']}/a{index}" for index in range(1000)]
        with ThreadPoolExecutor(8) as executor:
            assert set(executor.map(lambda path: s3.send_signed("PUT", path)[0], paths)) == {200}
        # The archiver finds all of this log at once, whatever the speed of the statement.
        faults, proxy.faults = proxy.faults, ["503"]
        run_psql(url, FILLER_SQL)
        proxy.faults = faults
        insert_and_archive(cluster, url, 2)
        checksum = read_restored(cluster, "latest", lambda url: query_value(url, CHECKSUM_SQL))
        assert checksum == query_value(url, CHECKSUM_SQL)
        for parameter in ("partNumber=2", "continuation-token="):
            assert any(parameter in target for _, target in list(proxy.attempt_counts))
        assert read_metric(cluster.get_node(status["archive_node"]), "tusker_s3_retries_total") > 0

        proxy.faults = [None]
        cluster.run("db", "resize", "source", "--archive-retention", "1s", "--yes")
        cluster.drop_database("source")
        wait_until(lambda: s3.send_signed("HEAD", f"/{BUCKET}/faults/databases/expired/{status['id']}")[0]
                   == 200, 120)
        assert s3.send_signed("HEAD", paths[-1])[0] == 404


def test_an_outage_beyond_the_retained_log_leaves_no_gap_despite_lost_nodes(start_cluster, s3, tmp_path,
                                                                            monkeypatch):
    def get_hold_counts():
        return [read_metric(node, "tusker_storage_archive_held_volumes") for node in nodes]

    # Log is held only while the disk has room, which must not depend on the machine that runs the test.
    shim = FaultShim(tmp_path)
    shim.set_fault("free-bytes", 20 * 2**30)
    for name, value in shim.get_environment().items() - os.environ.items():
        monkeypatch.setenv(name, value)
    limits = ("--retained-log-mib=1", "--redo-memory-mib=16")
    with contextlib.closing(FaultProxy(s3, [None])) as proxy:
        cluster = start_cluster(*make_flags(proxy.endpoint, "outage"),
                                *(f"--node-flag=storage:{limit}" for limit in limits))
        url = create_with_row(cluster, "source")
        insert_and_archive(cluster, url, 2)
        archive_node = cluster.get_database_status("source")["archive_node"]
        nodes = cluster.get_nodes("storage")
        # The hold for row 2 would satisfy the next wait while its release is still being relayed.
        wait_until(lambda: not any(get_hold_counts()))
        proxy.faults = ["503"]
        run_psql(url, "INSERT INTO t VALUES (3)")
        wait_until(lambda: all(get_hold_counts()))
        run_psql(url, FILLER_SQL)
        during_outage = get_time()
        run_psql(url, "INSERT INTO t VALUES (4)")
        assert "HTTP 503 SlowDown" in wait_until(lambda: get_archive_error(cluster))
        names = ["controller-1", *(node["name"] for node in nodes)]
        stop_nodes(cluster, *names)
        start_nodes(cluster, *(name for name in reversed(names) if name != archive_node))
        time.sleep(3)  # Several rounds of trimming.

        proxy.faults = [None]
        wait_until(lambda: cluster.get_database_status("source")["state"] == "ready")
        insert_and_archive(cluster, url, 5)
        assert len(list_ranges(cluster)) == 1
        assert read_restored(cluster, during_outage) == [1, 2, 3]
