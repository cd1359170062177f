"""Restores the database to moments of a round, and records what each copy has."""

import datetime
import random
import subprocess
import time

from history import schema
from history.cluster_control import ClusterControl
from history.faulty_archive import FaultyArchive
from history.records import Restore, Round
from history.replacement_load import ReplacementLoad, check_histories, read_row_ids
from history.session import run_with_retries
from support.cluster import Cluster, wait_until

RESTORED_NAME = "restored"
TIMEOUT_SECONDS = 60
ROTATION_TIMEOUT_SECONDS = 180


class Restorer:
    """Adds to `record.restores`. No client of the round may be running."""

    def __init__(self, cluster: Cluster, database_name: str, record: Round) -> None:
        self._cluster = cluster
        self._name = database_name
        self._record = record
        self._random = random.Random(f"restores {record.seed} {record.number}")

    def _add_restore(self, restored_time: float | None = None) -> tuple[Restore, str]:
        """Also returns its time as the argument of --at. By default that is a random one of the round."""
        record = self._record
        restore = Restore(restored_time or self._random.uniform(record.start, record.end))
        record.restores.append(restore)
        moment = datetime.datetime.fromtimestamp(restore.time + record.wall_clock_offset, datetime.UTC)
        return restore, moment.isoformat()

    def _read_state(self, restore: Restore, url: str) -> None:
        restore.state = run_with_retries(
            [url], lambda session: schema.read_state(session, self._record.number, []), TIMEOUT_SECONDS)

    def _restore_copy(self, cluster: Cluster, reference: str, restore: Restore, moment: str) -> None:
        self._read_copy(cluster, restore, "restore", reference, "--at", moment, "--to")

    def _read_copy(self, cluster: Cluster, restore: Restore, *arguments: str) -> None:
        result = cluster.run("db", *arguments, RESTORED_NAME,
                             "--min-units=8", "--max-units=8", "--archive-retention=0", check=False)
        if result.returncode != 0:
            restore.error = f"{' '.join(arguments)}: {result.stderr[-2000:]}"
            return
        self._read_state(restore, result.stdout.strip())
        cluster.drop_database(RESTORED_NAME)

    def branch_database(self) -> None:
        restore, _ = self._add_restore(time.monotonic())
        restore.is_branch = True
        self._read_copy(self._cluster, restore, "clone", self._name)

    def restore_random_moments(self, restore_count: int) -> None:
        for _ in range(restore_count):
            self._restore_copy(self._cluster, self._name, *self._add_restore())

    def restore_in_new_cluster(self, archive: FaultyArchive) -> None:
        """The cluster has only the newest key, which must suffice once the metrics say so."""
        control = ClusterControl(self._cluster, self._name)

        def is_archived() -> bool:
            control.refresh()
            status = control.database_status
            return status["archive_lag_seconds"] == 0 and "archive_error" not in status and all(
                control.has_metric(name, "tusker_storage_archives_with_old_key 0")
                for name in control.get_names("storage"))

        # This waits for the archive, which a new cluster cannot.
        self._restore_copy(self._cluster, self._name, self._add_restore(time.monotonic())[0], "latest")
        restore, _ = self._add_restore(time.monotonic())
        try:
            wait_until(is_archived, ROTATION_TIMEOUT_SECONDS, "the archive needs no old key")
        except TimeoutError as error:
            restore.error = str(error)
            return
        with Cluster("--gateways", "1", *archive.make_flags_without_old_keys()) as cluster:
            self._restore_copy(cluster, f"{self._name}.{control.database_status['id']}", restore, "latest")

    def restore_in_place(self, url: str) -> None:
        """Clients commit meanwhile, and the controller is killed. Returns to the replaced database."""
        cluster = self._cluster
        control = ClusterControl(cluster, self._name)
        control.refresh()
        restore, moment = self._add_restore()
        command = cluster.make_command("db", "restore", self._name, "--at", moment, "--in-place")
        load = ReplacementLoad(url)
        with load.run_clients():
            with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
                assert process.stderr
                output = process.stderr.readline()
                time.sleep(self._random.uniform(0, 0.5))
                control.kill(control.get_names("controller"))
                cluster.run("up")
                output += process.stderr.read()[-2000:]
            old_id, new_id = control.database_status["id"], cluster.get_database_status(self._name)["id"]
            if process.returncode != 0 or new_id == old_id:
                restore.error = f"{output}status {process.returncode}; the id was {old_id}, and is {new_id}"
                return
            load.wait_for_commit(is_in_replaced_database=False)
        self._read_state(restore, url)
        restored_ids = read_row_ids(url)
        cluster.drop_database(f"{self._name}.{new_id}")
        cluster.run("db", "undrop", f"{self._name}.{old_id}")
        if problems := list(check_histories(load.commits, read_row_ids(url), restored_ids)):
            restore.state, restore.error = None, "; ".join(problems[:10])
        load.clear_table()
