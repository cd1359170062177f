"""`tusker configure`, which writes each machine's files from a list of the machines."""

import subprocess
import tomllib

import pytest

from support.cluster import BIN_DIRECTORY, REPOSITORY

EXAMPLE = (REPOSITORY / "packaging/examples/machines.toml").read_text()


def run_configure(directory, text, flags=("--no-archive",)):
    (directory / "machines.toml").write_bytes(text.encode())
    command = [BIN_DIRECTORY / "tusker", "configure", "machines.toml", "--output", "output", *flags]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True)


def is_certificate_valid(certificate_path, authority_path, host, flags=("-x509_strict",)):
    command = ["openssl", "verify", *flags, "-CAfile", authority_path, "-verify_hostname", host]
    command.append(certificate_path)
    return subprocess.run(command, capture_output=True).returncode == 0


def read_configs(directory):
    return {path.relative_to(directory): path.read_text() for path in directory.glob("output/*/*/*.toml")}


def test_an_archive_or_its_absence_must_be_chosen(tmp_path):
    assert "--no-archive" in run_configure(tmp_path, EXAMPLE, []).stderr
    assert not (tmp_path / "output").exists()
    settings = {"archive-url": "s3://bucket/prefix", "archive-endpoint": "https://127.0.0.1:9000"}
    flags = [f"--{name}={value}" for name, value in settings.items()]
    assert run_configure(tmp_path, EXAMPLE, flags).returncode == 0
    path = tmp_path / "output/machines/control-a/controller.toml"
    assert settings.items() <= tomllib.loads(path.read_text()).items()
    text = EXAMPLE + '[controller]\narchive-dir = "/mnt/archive"\n'
    assert "already names an archive" in run_configure(tmp_path, text).stderr
    assert run_configure(tmp_path, text, []).returncode == 0
    assert tomllib.loads(path.read_text())["archive-dir"] == "/mnt/archive"


def test_storage_nodes_and_controllers_both_need_the_data_key(tmp_path):
    setting = 'data-key-file = "/etc/tusker/data.key"\n'
    storage_text = EXAMPLE.replace("\n[storage]\n", "\n[storage]\n" + setting)
    for text in (storage_text, EXAMPLE + "[controller]\n" + setting):
        assert "data-key-file in both" in run_configure(tmp_path, text).stderr
    assert not (tmp_path / "output").exists()
    assert run_configure(tmp_path, storage_text + "[controller]\n" + setting).returncode == 0


def test_each_machine_gets_valid_flags_and_only_its_own_secrets(tmp_path):
    assert run_configure(tmp_path, EXAMPLE).returncode == 0
    machines, admin = tmp_path / "output/machines", tmp_path / "output/admin"
    assert {path.name for path in (machines / "a1").iterdir()} == {"storage.toml", "cluster.key", "start.sh"}
    assert not (machines / "control-c/cluster.key").exists() and not list(machines.glob("*/*ca.key"))
    assert all(path.stat().st_mode & 0o077 == 0 for path in tmp_path.glob("output/**/*.key"))
    assert tomllib.loads((machines / "c2/storage.toml").read_text())["journal-mib"] == 1024
    for path in machines.glob("*/*.toml"):
        help_text = subprocess.check_output([BIN_DIRECTORY / f"tusker-{path.stem}", "--help"], text=True)
        for flag, value in tomllib.loads(path.read_text()).items():
            assert f"--{flag} " in help_text
            if str(value).startswith("/etc/tusker/"):
                assert (path.parent / value.removeprefix("/etc/tusker/")).exists()

    assert is_certificate_valid(machines / "gateways-1/db.crt", admin / "ca.crt", "db.example.com")
    assert is_certificate_valid(machines / "control-a/etcd-client.crt", admin / "etcd-ca.crt", "control-a")
    assert not is_certificate_valid(machines / "gateways-1/db.crt", admin / "etcd-ca.crt", "db.example.com")


@pytest.mark.parametrize("extensions", [
    ["subjectKeyIdentifier=none", "authorityKeyIdentifier=none"],  # As earlier releases made it.
    ["subjectKeyIdentifier=0123", "keyUsage=critical,keyCertSign"],
])
def test_certificates_of_an_existing_authority_pass_strict_verification(tmp_path, extensions):
    admin = tmp_path / "output/admin"
    admin.mkdir(parents=True)
    command = ["openssl", "req", "-x509", "-config", "/dev/null", "-newkey", "rsa:2048", "-noenc"]
    command += ["-subj", "/CN=Tusker ca", "-keyout", "ca.key", "-out", "ca.crt"]
    for extension in ("basicConstraints=critical,CA:TRUE", *extensions):
        command += ["-addext", extension]
    subprocess.run(command, cwd=admin, check=True, capture_output=True)
    (tmp_path / "old.crt").write_bytes((admin / "ca.crt").read_bytes())
    assert run_configure(tmp_path, EXAMPLE).returncode == 0
    certificate_path = tmp_path / "output/machines/gateways-1/db.crt"
    assert is_certificate_valid(certificate_path, admin / "ca.crt", "db.example.com")
    assert is_certificate_valid(certificate_path, tmp_path / "old.crt", "db.example.com", flags=())


def test_added_machine_joins_under_the_same_keys(tmp_path):
    run_configure(tmp_path, EXAMPLE)
    secrets = {path: path.read_text() for path in tmp_path.glob("output/admin/*.key")}
    run_configure(tmp_path, EXAMPLE.replace('"c2"', '"c2", "c3"'))
    assert len(secrets) == 3 and all(path.read_text() == text for path, text in secrets.items())
    assert (tmp_path / "output/machines/c3/cluster.key").read_text() in secrets.values()
    assert "storage-c3 --address c3:7000" in (tmp_path / "output/admin/register.sh").read_text()


def test_added_etcd_members_join_the_existing_cluster(tmp_path):
    def read_cluster_variables(host):
        lines = (tmp_path / f"output/machines/{host}/etcd.env").read_text().splitlines()
        return dict(line.split("=", 1) for line in lines if line.startswith("ETCD_INITIAL_CLUSTER"))

    run_configure(tmp_path, EXAMPLE)
    first_variables = read_cluster_variables("control-a")
    text = EXAMPLE + '\n[[machines]]\nhosts = ["etcd-4", "etcd-5"]\nzone = "a"\nroles = ["etcd"]\n'
    assert "member add etcd-5 --peer-urls=https://etcd-5:2380" in run_configure(tmp_path, text).stderr
    assert run_configure(tmp_path, text).returncode == 0
    assert read_cluster_variables("control-a") == first_variables
    for host, member_count in (("etcd-4", 4), ("etcd-5", 5)):
        variables = read_cluster_variables(host)
        assert variables["ETCD_INITIAL_CLUSTER_STATE"] == "existing"
        assert len(variables["ETCD_INITIAL_CLUSTER"].split(",")) == member_count


def test_file_as_an_editor_saves_it_gives_the_same_result(tmp_path):
    run_configure(tmp_path, EXAMPLE)
    expected_configs = read_configs(tmp_path)
    text = EXAMPLE.replace('"storage"', '" Storage "').replace("client-host", "Client_Host")
    assert run_configure(tmp_path, "\ufeff" + text.rstrip().replace("\n", "\r\n")).returncode == 0
    assert len(expected_configs) == 12 and read_configs(tmp_path) == expected_configs


@pytest.mark.parametrize(
    "old_text, new_text, expected_message",
    [
        ('"agent"', '"compute"', "line 9, column 10: a role must be"),
        ('"a1"', '"../a1"', "a host must be a string of letters"),
        ('"b1"', '"a1"', "host a1 is listed twice"),
        ('"c1", ', "", "three zones need two storage machines"),
        ("gateways = 4", "gateways = 0", "gateways must be an integer from 1"),
        ("gateways = 4", "gatways = 4", 'unknown key "gatways"'),
        ('["agent"]', '["gateway"]', "no machine has the role agent"),
        ("[storage]", "[storage", "line 48"),
    ],
)
def test_bad_list_is_refused_before_anything_is_written(tmp_path, old_text, new_text, expected_message):
    result = run_configure(tmp_path, EXAMPLE.replace(old_text, new_text))
    assert result.returncode == 1 and expected_message in result.stderr
    assert not (tmp_path / "output").exists()
