"""Each driver connects with a printed URL that requires channel binding."""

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
TYPEORM_SCRIPT = """
    const source = new (require("typeorm").DataSource)({type: "postgres", url: process.env.DATABASE_URL});
    source.initialize().then(() => source.query("SELECT 1 AS n"))
      .then(([{n}]) => console.log(n)).then(() => source.destroy())"""
PRISMA_SCRIPT = """
    const {PrismaPg} = require("@prisma/adapter-pg");
    new PrismaPg({connectionString: process.env.DATABASE_URL}).connect().then(async (adapter) => {
      console.log((await adapter.queryRaw({sql: "SELECT 1", args: [], argTypes: []})).rows[0][0]);
      await adapter.dispose();
    })"""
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
    "typeorm": ["node", "-e", TYPEORM_SCRIPT],
    "prisma": ["node", "-e", PRISMA_SCRIPT],
    "rails": ["ruby", "-e", RAILS_SCRIPT],
}
NODE_PG_NAMES = ("node-postgres", "sequelize", "typeorm", "prisma")


def test_every_driver_connects(tmp_path, monkeypatch):
    with Cluster("--gateways", "1", "--node-flag=controller:--client-sslmode=require") as cluster:
        url = cluster.create_database("shop").replace("127.0.0.1", "localhost")
        assert url.endswith("channel_binding=require")
        workspace = Workspace(tmp_path / "clients", url)
        for name, command in COMMANDS.items():
            with monkeypatch.context() as patch:
                if name in NODE_PG_NAMES:  # They verify the certificate in every mode.
                    patch.setenv("NODE_EXTRA_CA_CERTS", str(cluster.data_directory / "gateway.crt"))
                assert workspace.run(*command) == "1\n", name


def test_every_driver_verifies_the_server(tmp_path, monkeypatch):
    with Cluster("--gateways", "1", "--node-flag=controller:--client-sslmode=verify-full") as cluster:
        url = cluster.create_database("shop").replace("127.0.0.1", "localhost")
        workspace = Workspace(tmp_path / "clients", url)
        (tmp_path / "ca.crt").write_text(cluster.run("ca-certificate").stdout)
        for name, command in COMMANDS.items():
            for variable in "PGSSLROOTCERT", "NODE_EXTRA_CA_CERTS":
                monkeypatch.setenv(variable, str(tmp_path / "ca.crt"))
            assert workspace.run(*command) == "1\n", name
