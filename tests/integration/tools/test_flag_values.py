"""Values of flags and configuration files are read as users type them."""

import os
import subprocess

from support.cluster import BIN_DIRECTORY


def test_integers_are_decimal_and_spaces_are_ignored(cluster):
    name = cluster.make_database_name()
    cluster.run("db", "create", f"{name} ", "--max-units", "010", "--storage-quota-mib", " 090")
    try:
        status = cluster.get_database_status(name)
        assert (status["max_units"], status["storage_quota_bytes"]) == (10, 90 << 20)
    finally:
        cluster.drop_database(name)


def test_an_empty_number_is_refused(cluster):
    flags = ("--max-rollback-nodes", "", "--accept-data-loss")
    result = cluster.run("db", "recover", "shop", *flags, check=False)
    assert result.returncode == 2 and "--max-rollback-nodes: the value is empty" in result.stderr


def get_config_error(tmp_path, text):
    required_keys = f'name = "s"\nlisten = "127.0.0.1:1"\ndata-dir = "{tmp_path}"\n'
    (tmp_path / "storage.toml").write_text(required_keys + text)
    command = [BIN_DIRECTORY / "tusker-storage", "--config", tmp_path / "storage.toml"]
    environment = os.environ | {"HOME": str(tmp_path)}
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60)
    assert result.returncode != 0
    return result.stderr


def test_a_path_in_a_configuration_file_is_cleaned(tmp_path):
    assert f"open {tmp_path}/missing:" in get_config_error(tmp_path, 'cluster-key-file = " ~/missing "')


def test_two_spellings_of_a_key_are_refused(tmp_path):
    assert "data-dir is given twice" in get_config_error(tmp_path, 'data_dir = "other"')
