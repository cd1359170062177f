"""A real PostgreSQL 15 with C collation and UTF-8: the reference of the differential tests."""

import itertools
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from support.ports import PortBlock

POSTGRESQL_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")


class PostgreSql:
    def __init__(self, primary: "PostgreSql | None" = None) -> None:
        """With `primary`, starts a streaming standby of it."""
        self._ports = PortBlock()
        self._database_numbers = itertools.count(1)
        self.port = self._ports.first_port
        self._directory = Path(tempfile.mkdtemp(prefix="tusker-reference-"))
        # PostgreSQL refuses to run as root.
        self._user = "nobody" if os.geteuid() == 0 else None
        if self._user:
            shutil.chown(self._directory, self._user)
        if primary:
            primary_url = f"postgresql://tusker@127.0.0.1:{primary.port}"
            self._run("pg_basebackup", "-D", "data", "-d", primary_url, "-R", "-c", "fast", "--no-sync")
        else:
            self._run(
                "initdb", "-D", "data", "-U", "tusker", "-A", "trust", "-E", "UTF8", "--locale=C",
                "--no-sync", "--lc-ctype=C.UTF-8",
            )
        settings = f"-p {self.port} -h 127.0.0.1 -k {self._directory} -c fsync=off -c jit=off -c timezone=UTC"
        self._run("pg_ctl", "-D", "data", "-l", "log", "-o", settings, "-w", "start")

    def _run(self, program: str, *arguments: str) -> None:
        command = [str(POSTGRESQL_BIN_DIRECTORY / program), *arguments]
        subprocess.run(command, cwd=self._directory, user=self._user, check=True, stdout=subprocess.DEVNULL)

    def create_database(self) -> str:
        """Returns the URL of a new, empty database."""
        name = f"test_{next(self._database_numbers)}"
        self._run("createdb", "-h", "127.0.0.1", "-p", str(self.port), "-U", "tusker", name)
        return f"postgresql://tusker@127.0.0.1:{self.port}/{name}"

    def close(self) -> None:
        self._run("pg_ctl", "-D", "data", "-m", "immediate", "stop")
        shutil.rmtree(self._directory)
        self._ports.release()
