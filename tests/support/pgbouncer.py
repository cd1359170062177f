"""A pgbouncer, by default with one server connection."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import psycopg

from support.cluster import wait_until


@contextlib.contextmanager
def start_pgbouncer(url: str, pool_mode: str, **settings: int) -> Iterator[str]:
    """Yields its connection string. It listens only on a Unix socket."""
    login = psycopg.conninfo.conninfo_to_dict(url)
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o777)  # It refuses to run as root.
        server = " ".join(f"{key}={login[key]}"
                          for key in login.keys() & {"host", "port", "user", "password"})
        lines = "".join(f"{name} = {value}\n" for name, value in {"default_pool_size": 1, **settings}.items())
        configuration = Path(directory) / "pgbouncer.ini"
        configuration.write_text(
            f"[databases]\n{login['dbname']} = {server}\n[pgbouncer]\nunix_socket_dir = {directory}\n"
            f"listen_port = 6432\nauth_type = any\npool_mode = {pool_mode}\n{lines}")
        configuration.chmod(0o644)
        user_arguments = ["-u", "nobody"] if os.geteuid() == 0 else []
        program = shutil.which("pgbouncer") or "/usr/sbin/pgbouncer"
        with subprocess.Popen([program, "-q", *user_arguments, str(configuration)]) as process:
            try:
                wait_until(lambda: (Path(directory) / ".s.PGSQL.6432").exists())
                yield f"host={directory} port=6432 dbname={login['dbname']} user={login['user']}"
            finally:
                process.terminate()
