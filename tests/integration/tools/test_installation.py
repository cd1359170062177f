"""`cmake --install` and the Debian package, outside the checkout."""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.clients import run_psql
from support.cluster import BIN_DIRECTORY, REPOSITORY, wait_until
from support.ports import PortBlock

BUILD_DIRECTORY = BIN_DIRECTORY.parent
ROLES = ["storage", "controller", "agent", "gateway"]


def run_program(*command, **options):
    return subprocess.run(command, capture_output=True, text=True, timeout=300, **options)


def read_output(*command, **options):
    result = run_program(*command, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.fixture
def public_directory():
    """Unlike tmp_path, other users can reach it."""
    with tempfile.TemporaryDirectory(prefix="tusker-installation-") as directory:
        os.chmod(directory, 0o755)
        yield Path(directory)


def check_units_and_examples(prefix, unit_prefix):
    for role in ROLES:
        (unit,) = (prefix / "lib/systemd/system").glob(f"tusker-{role}*.service")
        command = f"{unit_prefix}/bin/tusker-{role} --config /etc/tusker/{role}.toml"
        assert f"ExecStart={command}" in unit.read_text()
        # A program reads its key only after it has accepted every flag.
        flags = ["--config", prefix / f"share/tusker/examples/{role}.toml"]
        flags += ["--cluster-key-file", prefix / "absent"]
        if role == "gateway":
            flags += ["--name=gateway", "--peer-listen=127.0.0.1:0", "--data-dir", prefix / "absent"]
        result = run_program(prefix / f"bin/tusker-{role}", *flags)
        assert result.returncode == 1 and f"open {prefix}/absent" in result.stderr, result.stderr


def check_cluster_of_ordinary_user(prefix, data_directory):
    user = "nobody" if os.geteuid() == 0 else None
    data_directory.mkdir()
    if user:
        shutil.chown(data_directory, user)
    ports = PortBlock()

    def run_tusker(*arguments):
        command = [prefix / "bin/tusker", "--data-dir", data_directory, *arguments]
        return read_output(*command, user=user, cwd="/")

    try:
        run_tusker("up", "--port", str(ports.first_port), "--gateways", "1")
        url = run_tusker("db", "create", "installed").strip()
        assert run_psql(url, "CREATE TABLE t AS SELECT 42; TABLE t", "-At") == "42\n"
    finally:
        run_tusker("down")
        ports.release()


# One test, because both installations write into the build directory.
def test_installed_tree_and_package_serve(public_directory):
    prefix = public_directory / "prefix"
    read_output("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix, "--strip")
    check_units_and_examples(prefix, prefix)
    check_cluster_of_ordinary_user(prefix, public_directory / "prefix-data")

    read_output("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", public_directory)
    (package,) = public_directory.glob("tusker_*.deb")
    read_output("dpkg-deb", "--extract", package, public_directory / "root")
    prefix = public_directory / "root/usr"
    version = read_output("dpkg-deb", "--field", package, "Version")
    assert read_output(prefix / "bin/tusker", "--version") == f"Tusker {version}"
    assert "libssl3" in read_output("dpkg-deb", "--field", package, "Depends")
    check_units_and_examples(prefix, "/usr")
    check_cluster_of_ordinary_user(prefix, public_directory / "package-data")


def test_only_the_controllers_certificate_of_the_manual_can_write_to_etcd(tmp_path):
    manual = (REPOSITORY / "docs/installation.md").read_text()
    scripts = re.findall(r"```sh\n(.*?)```", manual, re.DOTALL)
    recipe = next(script for script in scripts if "openssl req" in script)
    read_output("sh", "-ec", recipe.replace("DNS:etcd-a", "IP:127.0.0.1"), cwd=tmp_path)
    read_output("openssl", "verify", "-x509_strict", "-CAfile", "ca.crt", "db.crt", "api.crt", cwd=tmp_path)
    settings = dict(re.findall(r"^(ETCD_\w+_(?:FILE|AUTH))=(?:/etc/etcd/)?(.*)", manual, re.MULTILINE))
    ports = PortBlock()
    client_url, peer_url = (f"https://127.0.0.1:{ports.first_port + index}" for index in range(2))
    command = ["etcd", f"--initial-cluster=default={peer_url}", f"--initial-advertise-peer-urls={peer_url}"]
    command += [f"--listen-peer-urls={peer_url}", f"--listen-client-urls={client_url}"]
    command += [f"--advertise-client-urls={client_url}"]

    def can_write(name):
        flags = ["--endpoints", client_url, "--cacert", settings["ETCD_TRUSTED_CA_FILE"]]
        flags += ["--command-timeout=1s", f"--cert={name}.crt", f"--key={name}.key"]
        return run_program("etcdctl", *flags, "put", "key", "value", cwd=tmp_path).returncode == 0

    with subprocess.Popen(command, cwd=tmp_path, env=os.environ | settings) as etcd:
        try:
            wait_until(lambda: can_write("etcd-client"))
            assert not can_write("db") and not can_write("api")
        finally:
            etcd.kill()
            ports.release()
