"""Each driver connects with the URL that is printed for a remote address."""

import sys

from test_clients import Workspace

from support.cluster import Cluster

NODE_PG_SCRIPT = """
    const client = new (require("pg").Client)(process.env.DATABASE_URL);
    client.connect().then(() => client.query("SELECT 1 AS n"))
      .then(({rows}) => console.log(rows[0].n)).then(() => client.end())"""
POSTGRES_JS_SCRIPT = """
    const sql = require("postgres")(process.env.DATABASE_URL);
    sql`SELECT 1 AS n`.then(([{n}]) => console.log(n)).then(() => sql.end())"""
SEQUELIZE_SCRIPT = """
    const database = new (require("sequelize"))(process.env.DATABASE_URL, {logging: false});
    database.query("SELECT 1 AS n").then(([[{n}]]) => console.log(n)).then(() => database.close())"""
ASYNCPG_SCRIPT = """
import asyncio, asyncpg, os
async def main():
    print(await (await asyncpg.connect(os.environ["DATABASE_URL"])).fetchval("SELECT 1"))
asyncio.run(main())"""
PSYCOPG_SCRIPT = """
import os, {0}
cursor = {0}.connect(os.environ["DATABASE_URL"]).cursor()
cursor.execute("SELECT 1")
print(cursor.fetchone()[0])"""
RAILS_SCRIPT = """
    require "active_record"; ActiveRecord::Base.establish_connection(ENV["DATABASE_URL"])
    puts ActiveRecord::Base.connection.select_value("SELECT 1")"""
COMMANDS = {
    "psql": ["sh", "-c", 'psql -XAtc "SELECT 1" "$DATABASE_URL"'],
    "psycopg": [sys.executable, "-c", PSYCOPG_SCRIPT.format("psycopg")],
    "psycopg2": [sys.executable, "-c", PSYCOPG_SCRIPT.format("psycopg2")],
    "asyncpg": [sys.executable, "-c", ASYNCPG_SCRIPT],
    "postgres.js": ["node", "-e", POSTGRES_JS_SCRIPT],
    "node-postgres": ["node", "-e", NODE_PG_SCRIPT],
    "sequelize": ["node", "-e", SEQUELIZE_SCRIPT],
    "rails": ["ruby", "-e", RAILS_SCRIPT],
}


def test_every_driver_connects(tmp_path, monkeypatch):
    with Cluster("--gateways", "1", "--node-flag=controller:--client-address=db.invalid:5433") as cluster:
        url = cluster.run("db", "create", "shop").stdout.strip()
        url = url.replace("db.invalid:5433", f"localhost:{cluster.port}")
        workspace = Workspace(tmp_path / "clients", url)
        for name, command in COMMANDS.items():
            with monkeypatch.context() as patch:
                if name in ("node-postgres", "sequelize"):  # They verify the certificate in every mode.
                    patch.setenv("NODE_EXTRA_CA_CERTS", str(cluster.data_directory / "gateway.crt"))
                assert workspace.run(*command) == "1\n", name
