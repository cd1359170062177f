"""Unmodified ORMs and tools connect, migrate, reflect and run transactions as they do on PostgreSQL.

scripts/install_clients.sh installs them.
"""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).parent
INSTALL_DIRECTORY = SOURCE_DIRECTORY.parents[1] / "build" / "clients"
CONDA_BIN_DIRECTORY = INSTALL_DIRECTORY / "conda" / "bin"
SCHEMA_PATH = SOURCE_DIRECTORY.parent / "integration" / "tools" / "ticketing_schema.sql"


class Workspace:
    """A copy of the client programs, and the database that they use."""

    def __init__(self, directory, url):
        assert INSTALL_DIRECTORY.exists(), "run scripts/install_clients.sh first"
        self.directory = shutil.copytree(SOURCE_DIRECTORY, directory)
        self.url = url
        shutil.copytree(SCHEMA_PATH.with_name("ticketing_site"), directory / "site")
        (directory / "node_modules").symlink_to(INSTALL_DIRECTORY / "node" / "node_modules")

    def run(self, *command, subdirectory=".", input_text=""):
        environment = {
            **os.environ,
            "PATH": f"{self.directory}/node_modules/.bin:{CONDA_BIN_DIRECTORY}:{os.environ['PATH']}",
            "DATABASE_URL": self.url,
            "DJANGO_SETTINGS_MODULE": "settings",
            "LC_ALL": "C.UTF-8",
            # Prisma must neither report usage nor download engines.
            "CHECKPOINT_DISABLE": "1",
            "PRISMA_ENGINES_MIRROR": "file:///nonexistent",
        }
        result = subprocess.run(
            command,
            cwd=self.directory / subdirectory,
            env=environment,
            input=input_text,
            capture_output=True,
            text=True,
            timeout=120,
        )
        assert result.returncode == 0, f"{command}: {result.stdout}{result.stderr}"
        return result.stdout


@pytest.fixture
def run_on_both(tmp_path, reference_url, database_url):
    """Checks that `scenario(workspace)` returns the same text for PostgreSQL and for Tusker."""

    def run_scenario(scenario):
        expected = scenario(Workspace(tmp_path / "postgresql", reference_url))
        assert expected
        assert scenario(Workspace(tmp_path / "tusker", database_url)) == expected

    return run_scenario


@pytest.mark.parametrize(
    "command",
    [
        "ruby rails.rb",
        "node sequelize.js",
        "node typeorm.js",
        "node postgres_js.js",
        "python sqlalchemy_alembic.py",
    ],
)
def test_program(run_on_both, command):
    run_on_both(lambda workspace: workspace.run(*command.split()))


def test_drizzle(run_on_both):
    def run_scenario(workspace):
        workspace.run("drizzle-kit", "generate", subdirectory="drizzle")
        output = workspace.run("node", "main.js", subdirectory="drizzle")
        assert "No changes detected" in workspace.run(
            "drizzle-kit", "push", "--verbose", subdirectory="drizzle"
        )
        workspace.run("drizzle-kit", "pull", subdirectory="drizzle")
        schema = (workspace.directory / "drizzle" / "drizzle" / "schema.ts").read_text()
        return output + "\n".join(sorted(schema.splitlines()[1:]))  # The order of tables varies.

    run_on_both(run_scenario)


def test_prisma(run_on_both):
    def run_scenario(workspace):
        # The WebAssembly schema engine cannot reflect a database, not even on PostgreSQL.
        command = "prisma migrate diff --from-empty --to-schema-datamodel schema.prisma --script"
        migration = workspace.run(*command.split(), subdirectory="prisma")
        workspace.run("psql", "-X", "--set=ON_ERROR_STOP=1", workspace.url, input_text=migration)
        workspace.run("prisma", "generate", subdirectory="prisma")
        return workspace.run("node", "main.js", subdirectory="prisma")

    run_on_both(run_scenario)


def test_django(run_on_both):
    def run_scenario(workspace):
        commands = ["migrate", "inspectdb", "test --keepdb tickets", "migrate tickets zero"]
        return "".join(
            workspace.run("python", "-m", "django", *text.split(), subdirectory="site") for text in commands
        )

    run_on_both(run_scenario)


def test_psql_18_and_pgbench_18(run_on_both):
    def run_scenario(workspace):
        workspace.run("psql", "-Xq", "--set=ON_ERROR_STOP=1", "-f", SCHEMA_PATH, workspace.url)
        workspace.run("pgbench", "--initialize", workspace.url)
        workspace.run("pgbench", "--transactions=50", "--protocol=prepared", workspace.url)
        script = "\n".join([r"\dx", r"\df", r"\dT", r"\dt", r"\di", r"\d pgbench_accounts"])
        return workspace.run("psql", "-XA", "--set=ON_ERROR_STOP=1", workspace.url, input_text=script)

    run_on_both(run_scenario)


def test_pg_dump_18(tmp_path, reference_url, database_url, module_database_url):
    """From PostgreSQL to Tusker, and on to Tusker. PostgreSQL 15 cannot restore these dumps."""
    workspace = Workspace(tmp_path / "workspace", database_url)
    workspace.run(
        "psql", "-Xq", "--set=ON_ERROR_STOP=1", "-f", SCHEMA_PATH, "-f", "extensions.sql", reference_url
    )
    for source, target in ((reference_url, database_url), (database_url, module_database_url)):
        workspace.run("pg_dump", "--format=custom", "--file=dump", source)
        workspace.run("pg_restore", "--no-owner", "--no-privileges", "--exit-on-error", "-d", target, "dump")
    script = """
        SELECT * FROM seat ORDER BY event_id, number;
        SELECT *, name % 'Muller' FROM customer;
        SELECT indexdef FROM pg_indexes WHERE tablename = 'customer' ORDER BY 1;
        SELECT extname, extnamespace::regnamespace FROM pg_extension ORDER BY 1;
    """
    expected = workspace.run("psql", "-XA", "--set=ON_ERROR_STOP=1", reference_url, input_text=script)
    assert workspace.run("psql", "-XA", module_database_url, input_text=script) == expected
