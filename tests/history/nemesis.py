"""Injects seeded random faults and resizes, within the assumptions of docs/promises.md."""

import contextlib
import random
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent import futures
from concurrent.futures import ThreadPoolExecutor

import psycopg

from history.cluster_control import COMPUTE, STANDBY, ClusterControl
from history.faulty_archive import FaultyArchive
from history.records import Fault, Impact, Round, SizeSample
from history.schema import INDEX_DEFINITIONS, commit_probe, load_bulk_rows
from history.session import Session, run_with_retries
from support.cluster import Cluster, read_memory_bytes, wait_until

RECOVERY_TIMEOUT_SECONDS = 60
FAILOVER_TIMEOUT_SECONDS = 30
# After a recovery, the time in which sessions may still learn that their compute or gateway is gone.
SETTLE_SECONDS = 1

# Each name is a method of Nemesis.
FAULT_WEIGHTS = {
    "kill_storage_minority": 3, "pause_storage_minority": 3, "restart_storage_in_turn": 2,
    "replace_storage": 2, "roll_back_storage": 2, "stop_control_plane": 2,
    "lose_quorum_briefly": 3, "lose_quorum_past_timeout": 2,
    "kill_compute": 4, "kill_compute_repeatedly": 2, "kill_compute_without_control_plane": 1,
    "kill_compute_without_quorum": 4, "pause_compute": 2, "stop_gateways": 2, "stop_agents": 2,
    "kill_host": 2, "pause_host": 3, "kill_all_storage": 2, "wipe_zone_and_node": 2,
    "roll_back_storage_and_crash": 2, "kill_everything": 2, "stop_random_nodes": 4,
    "change_membership": 2, "change_membership_and_crash": 3,
    "rebuild_index": 1, "rebuild_index_and_crash": 2, "move_database": 3, "move_database_and_crash": 3,
    "wipe_etcd": 1, "wipe_etcd_and_crash": 2, "load_without_storage_minority": 3, "load_and_crash": 3,
}
# A run with any of these gives its database a standby. They are not among the default faults.
STANDBY_FAULT_WEIGHTS = {
    "stop_standby": 4, "promote_after_crash": 4, "promote_after_host_loss": 4, "promote_lagging_standby": 4,
    "promote_without_quorum": 4,
}
# A run with any of these has two replicas, and clients of the read-only URL.
REPLICA_FAULT_WEIGHTS = {"stop_serving_replicas": 4, "stop_writer_of_serving_replicas": 4}
# A run with any of these has a FaultyArchive.
ARCHIVE_FAULT_WEIGHTS = {"replace_storage_without_archive": 3, "crash_without_archive": 3, "rotate_key": 3}
ALL_FAULT_WEIGHTS = FAULT_WEIGHTS | STANDBY_FAULT_WEIGHTS | REPLICA_FAULT_WEIGHTS | ARCHIVE_FAULT_WEIGHTS


class Nemesis:
    """Injects one fault at a time, and waits until the cluster has fully recovered from it."""

    def __init__(self, cluster: Cluster, database_name: str, url: str, max_hold_seconds: float,
                 archive: FaultyArchive | None = None) -> None:
        self._archive = archive
        self._control = ClusterControl(cluster, database_name)
        self._url = url
        self._max_hold_seconds = max_hold_seconds
        self._random = random.Random()
        self._fault: Fault
        self._round: Round

    def run_random_faults(self, record: Round, names: list[str], seconds: float) -> None:
        generator = random.Random(f"schedule {record.seed} {record.number}")
        record.faults = []
        while (remaining_seconds := record.start + seconds - time.monotonic()) > 0:
            time.sleep(generator.uniform(0.5, 2.5) if names else remaining_seconds)
            if names:
                name = generator.choices(names, [ALL_FAULT_WEIGHTS[name] for name in names])[0]
                if not self.run_fault(record, name):
                    return

    def run_fault(self, record: Round, name: str) -> bool:
        """Returns whether the cluster recovered."""
        record.faults = record.faults or []
        self._round = record
        self._random = random.Random(f"fault {record.seed} {record.number} {len(record.faults)}")
        self._fault = fault = Fault(name, "unavailability", time.monotonic())
        self._control.actions = fault.actions
        record.faults.append(fault)
        inject: Callable[[], None] = getattr(self, name)
        try:
            try:
                self._control.refresh()
                fault.start = time.monotonic()
                inject()
            finally:
                fault.healing = time.monotonic()
                self._control.resume_all()
                self._control.run("up")
            self._wait_for_recovery()
        except (TimeoutError, RuntimeError, subprocess.TimeoutExpired, psycopg.Error) as error:
            fault.failure = str(error)
        fault.end = time.monotonic()
        return fault.failure is None

    def _wait_for_commit(self, timeout_seconds: float = RECOVERY_TIMEOUT_SECONDS) -> None:
        # A paused gateway still gets half of the connections to the shared port, so many attempts are needed.
        run_with_retries([self._url], commit_probe, timeout_seconds, request_timeout_seconds=2)

    def _wait_until_trusted(self, names: list[str]) -> None:
        for name in names:
            wait_until(lambda: self._control.is_trusted(name), RECOVERY_TIMEOUT_SECONDS, f"{name} is trusted")

    def _wait_for_recovery(self) -> None:
        control = self._control

        def is_healthy() -> bool:
            return (control.try_refresh() and control.database_status["state"] == "ready"
                    and all(node.get("state", "up") == "up" for node in control.nodes.values()))

        wait_until(is_healthy, RECOVERY_TIMEOUT_SECONDS, "every node is up and the database is ready")
        self._wait_for_commit()
        self._wait_until_trusted(control.get_names("storage"))
        if self._fault.impact != "none":
            time.sleep(SETTLE_SECONDS)

    def _set_impact(self, impact: Impact) -> None:
        self._fault.impact = impact

    def _hold(self, min_seconds: float, max_seconds: float) -> None:
        time.sleep(min(self._random.uniform(min_seconds, max_seconds), self._max_hold_seconds))

    def _choose(self, role: str, min_count: int, max_count: int) -> list[str]:
        return self._random.sample(self._control.get_names(role), self._random.randint(min_count, max_count))

    def _kill_or_pause(self, names: list[str]) -> None:
        for name in names:
            self._random.choice([self._control.kill, self._control.pause])([name])
        self._fault.injected = time.monotonic()

    # Faults that clients must not notice.

    def kill_storage_minority(self) -> None:
        self._set_impact("none")
        self._control.kill(self._choose("storage", 1, 2))
        self._hold(0, 12)

    def pause_storage_minority(self) -> None:
        self._set_impact("none")
        first, second = self._choose("storage", 2, 2)
        self._control.pause([first])
        self._hold(0, 1)
        self._random.choice([self._control.pause, self._control.pause, self._control.kill])([second])
        self._hold(1, 12)

    def restart_storage_in_turn(self) -> None:
        self._set_impact("none")
        names = self._choose("storage", 6, 6)
        for pair in zip(names[:3], names[3:]):
            self._control.kill(list(pair))
            self._hold(0, 1)
            self._control.run("up")
            self._wait_until_trusted(list(pair))

    def replace_storage(self) -> None:
        self._set_impact("none")
        for name in self._choose("storage", 1, 2):
            if self._random.random() < 0.5:
                self._control.kill([name])
            self._control.run("node", "replace", name)

    def _back_up_two_nodes(self) -> list[str]:
        control = self._control
        names = self._choose("storage", 2, 2)
        control.kill(names)
        for name in names:
            control.back_up(name)
        control.run("up")
        self._wait_until_trusted(names)
        control.refresh()
        return names

    def _roll_back_two_nodes(self, other_killed_names: list[str]) -> None:
        """Restores the backups of an earlier fault if there are any, and may leave some for a later one."""
        control = self._control
        if not (names := control.get_backup_names()):
            names = self._back_up_two_nodes()
            self._hold(1, 5)
        control.kill(sorted({*names, *other_killed_names}))
        for name in names:
            control.restore(name)
        if self._random.random() < 0.5:
            control.run("up")
            self._wait_for_recovery()
            self._back_up_two_nodes()

    def roll_back_storage(self) -> None:
        self._set_impact("none")
        self._roll_back_two_nodes([])

    def stop_control_plane(self) -> None:
        self._set_impact("none")
        self._kill_or_pause(self._choose("etcd", 1, 3) + self._choose("controller", 0, 1))
        self._kill_or_pause(self._choose("storage", 0, 2))
        self._hold(1, 12)

    def _wipe_etcd(self) -> None:
        """Follows docs/backups.md, without a snapshot."""
        self._control.kill(self._control.get_names("etcd", "controller"))
        for name in self._control.get_names("etcd"):
            self._control.wipe(name)

    def wipe_etcd(self) -> None:
        self._set_impact("none")
        self._wipe_etcd()
        self._hold(0, 3)

    def stop_agents(self) -> None:
        self._set_impact("none")
        self._kill_or_pause(self._choose("agent", 1, 2))
        self._hold(0, 12)

    def _change_membership(self, inject_during_change: Callable[[], None]) -> None:
        """Moves one or two copies to the spare nodes of their zones."""
        control = self._control
        zones = {control.nodes[name]["zone"]: name for name in self._choose("storage", 1, 2)}
        names = set(zones.values())

        def is_changed() -> bool:
            members = control.database_status["storage_nodes"] if control.try_refresh() else names
            return len(members) == 6 and names.isdisjoint(members)

        with ThreadPoolExecutor() as executor:
            for name in sorted(names):
                executor.submit(control.run, "node", "drain", name)  # A fault may make the command fail.
            inject_during_change()
        for name in sorted(names):
            control.run("node", "drain", name)
        wait_until(is_changed, RECOVERY_TIMEOUT_SECONDS, f"{names} have left the membership")
        for name in sorted(names):
            control.run("node", "undrain", name)

    def change_membership(self) -> None:
        self._set_impact("none")
        self._change_membership(lambda: None)

    def _get_move_arguments(self) -> list[str]:
        status = self._control.database_status
        host = min(set(self._control.get_names("agent")) - {status["host"]})
        return ["db", "move", status["name"], "--host", host]

    def move_database(self) -> None:
        self._set_impact("none")
        self._control.run(*self._get_move_arguments())

    def rebuild_index(self) -> None:
        self._set_impact("none")
        self._rebuild_index(self._random.choice(list(INDEX_DEFINITIONS)))

    def _rebuild_index(self, name: str) -> None:
        self._control.actions.append((time.monotonic(), f"rebuild {name}"))
        with contextlib.closing(Session(self._url, "history")) as session:
            session.execute(f"drop index {name}; {INDEX_DEFINITIONS[name]}")

    def _load_bulk_rows(self, salt: int) -> None:
        self._control.actions.append((time.monotonic(), f"load with salt {salt}"))
        with contextlib.closing(Session(self._url, "history")) as session:
            load_bulk_rows(session, salt)

    def load_without_storage_minority(self) -> None:
        """The nodes then catch up from the log that their peers have retained."""
        self._set_impact("none")
        self._kill_or_pause(self._choose("storage", 1, 2))
        self._load_bulk_rows(self._random.randrange(10**9))

    @contextlib.contextmanager
    def _stop_archive(self) -> Iterator[None]:
        assert self._archive
        self._control.actions.append((time.monotonic(), "stop the archive"))
        self._archive.is_down = True
        try:
            self._hold(0.5, 5)
            yield
        finally:
            self._archive.is_down = False

    def replace_storage_without_archive(self) -> None:
        """Afterwards, no node that had the unarchived log at first has its disk."""
        self._set_impact("none")
        with self._stop_archive():
            for name in self._choose("storage", 6, 6):
                self._control.run("node", "replace", name)

    # Faults with specified errors.

    def lose_quorum_briefly(self) -> None:
        self._set_impact("quorum-loss")
        self._kill_or_pause(self._choose("storage", 3, 3))
        time.sleep(self._random.uniform(0.05, 0.6) * self._round.commit_timeout_seconds)

    def lose_quorum_past_timeout(self) -> None:
        self._set_impact("quorum-loss")
        self._kill_or_pause(self._choose("storage", 3, 3))
        time.sleep(self._round.commit_timeout_seconds + 4.5)

    def kill_compute(self) -> None:
        self._set_impact("compute-crash")

        def wait_until_running(process_id: int) -> None:
            # The next compute would run a request that the gateway has not forwarded yet.
            query = "select 1 from pg_stat_activity where pid = %s and state = 'active'"
            with contextlib.closing(Session(self._url, "history")) as observer:
                wait_until(lambda: observer.execute(query, [process_id]))

        with contextlib.closing(Session(self._url, "history")) as session:
            self._fault.sqlstate = session.get_error_after(wait_until_running,
                                                           lambda: self._control.kill([COMPUTE]))

    # Faults that may interrupt service in any way.

    def kill_compute_repeatedly(self) -> None:
        """Hits successors while they open the volume or roll back."""
        for _ in range(self._random.randint(2, 5)):
            self._control.kill([COMPUTE])
            self._hold(0, 0.6)
            self._control.try_refresh()

    def kill_compute_without_control_plane(self) -> None:
        self._control.kill(self._control.get_names("etcd", "controller"))
        self._control.kill([COMPUTE])
        self._wait_for_commit(FAILOVER_TIMEOUT_SECONDS)

    def kill_compute_without_quorum(self) -> None:
        """Leaves a tail of the log on few nodes, which may then be down while the successor opens."""
        names = self._choose("storage", 6, 6)
        stopped_count = self._random.randint(3, 5)
        self._kill_or_pause(names[:stopped_count])
        self._hold(0.1, 2)
        self._control.kill([COMPUTE, *names[stopped_count:][:self._random.randint(0, 2)]])
        self._control.resume_all()
        for name in names[:stopped_count]:
            self._control.run("node", "start", name)
        self._hold(0, 3)

    def pause_compute(self) -> None:
        self._control.pause([COMPUTE])
        self._hold(0.5, 12)

    def stop_gateways(self) -> None:
        self._kill_or_pause(self._choose("gateway", 1, 2))
        self._hold(0, 6)

    def _get_host_processes(self) -> list[str]:
        agent = self._control.database_status["host"]
        return [agent, COMPUTE, agent.replace("agent", "gateway")]

    def kill_host(self) -> None:
        self._control.kill(self._get_host_processes())
        self._wait_for_commit(FAILOVER_TIMEOUT_SECONDS)

    def pause_host(self) -> None:
        """The old writer resumes after its successor has committed, with clients still connected."""
        self._control.pause(self._get_host_processes()[:self._random.choice([2, 3, 3])])
        self._wait_for_commit(FAILOVER_TIMEOUT_SECONDS)
        self._hold(0.2, 1)

    def _wait_for_standby(self) -> None:
        control = self._control
        wait_until(lambda: control.try_refresh() and control.get_standby().get("state") == "ready",
                   RECOVERY_TIMEOUT_SECONDS, "the standby is ready")

    def stop_standby(self) -> None:
        self._set_impact("none")
        self._wait_for_standby()
        self._kill_or_pause([STANDBY, self._control.get_standby()["host"]][:self._random.randint(1, 2)])
        self._hold(1, 8)

    def promote_after_crash(self) -> None:
        self._wait_for_standby()
        self._control.kill([COMPUTE])
        self._wait_for_commit(FAILOVER_TIMEOUT_SECONDS)

    def promote_after_host_loss(self) -> None:
        self._wait_for_standby()
        self._random.choice([self.kill_host, self.pause_host])()

    def promote_lagging_standby(self) -> None:
        """The standby must fetch the end of the log from the storage nodes."""
        self._wait_for_standby()
        self._control.pause([STANDBY])
        self._hold(0.2, 1.5)
        self._control.kill([COMPUTE, *self._choose("storage", 0, 2)])
        self._hold(0, 0.3)

    def promote_without_quorum(self) -> None:
        self._wait_for_standby()
        self.kill_compute_without_quorum()

    def _wait_for_reads_on_replicas(self) -> None:
        control = self._control

        def get_statement_counts() -> dict[int, int]:
            replicas = control.database_status["replicas"] if control.try_refresh() else []
            return {replica["pid"]: replica["statement_count"] for replica in replicas if replica["pid"]}

        initial_counts = get_statement_counts()
        wait_until(lambda: sum(count > initial_counts.get(pid, 0) + 20
                               for pid, count in get_statement_counts().items()) == 2,
                   RECOVERY_TIMEOUT_SECONDS, "both replicas answer reads")

    def stop_serving_replicas(self) -> None:
        self._set_impact("none")
        self._wait_for_reads_on_replicas()
        self._kill_or_pause(self._choose(STANDBY, 1, 2))
        self._hold(0.2, 4)

    def stop_writer_of_serving_replicas(self) -> None:
        """A paused writer still has its replicas' connections when it resumes, after a successor's commit."""
        self._wait_for_reads_on_replicas()
        self._random.choice([self.promote_after_crash, self.kill_host, self.pause_host])()

    def kill_all_storage(self) -> None:
        self._control.kill(self._control.get_names("storage", "spare-storage"))
        self._hold(0, 12)

    def wipe_zone_and_node(self) -> None:
        nodes = self._control.nodes
        names = self._choose("storage", 6, 6)
        zone = nodes[names[0]]["zone"]
        names.sort(key=lambda name: bool(nodes[name]["zone"] != zone))
        self._control.kill(names[:3] + self._choose(COMPUTE, 0, 1))
        for name in names[:3]:
            self._control.wipe(name)
        self._hold(0, 3)

    def roll_back_storage_and_crash(self) -> None:
        self._roll_back_two_nodes([COMPUTE, *self._choose("storage", 0, 6)])

    def change_membership_and_crash(self) -> None:
        control = self._control

        def crash() -> None:
            self._hold(0, 2.5)
            self._kill_or_pause([COMPUTE, *self._choose("storage", 0, 2), *self._choose("controller", 0, 1),
                                 *self._choose("spare-storage", 0, 2)])
            self._hold(0, 2)
            control.resume_all()
            control.run("up")

        self._change_membership(crash)

    def move_database_and_crash(self) -> None:
        control = self._control
        arguments = self._get_move_arguments()
        with ThreadPoolExecutor() as executor:
            move = executor.submit(control.run, *arguments)  # It may fail.
            futures.wait([move], self._random.uniform(0, 2))
            candidates = control.get_names(COMPUTE, "agent", "gateway", "controller")
            self._kill_or_pause(self._random.sample(candidates, self._random.randint(1, 2)))
            self._hold(0, 7)
            control.resume_all()
            control.run("up")
        # A move that is still pending would change the compute's pid during the next fault.
        self._wait_for_recovery()
        if control.database_status["host"] != arguments[-1]:
            control.run(*arguments)

    def wipe_etcd_and_crash(self) -> None:
        """The new leader must find the database while its host, or some of its copies, do not answer."""
        control = self._control
        self._wipe_etcd()
        control.pause(self._get_host_processes()[:2] if self._random.random() < 0.5 else [])
        control.kill(self._choose("storage", 0, 2) + self._choose(COMPUTE, 0, 1))
        for name in control.get_names("etcd") + control.get_names("controller"):
            control.run("node", "start", name)
        self._hold(0, 8)

    def rebuild_index_and_crash(self) -> None:
        with ThreadPoolExecutor() as executor:
            executor.submit(self._rebuild_index, self._random.choice(list(INDEX_DEFINITIONS)))  # It may fail.
            self._hold(0, 1.5)
            self._control.kill([COMPUTE])

    def load_and_crash(self) -> None:
        """The peers restart before the nodes that missed the load have caught up."""
        names = self._choose("storage", 6, 6)
        self._control.kill(names[:self._random.randint(1, 2)])
        with ThreadPoolExecutor() as executor:
            load = executor.submit(self._load_bulk_rows, self._random.randrange(10**9))  # It may fail.
            futures.wait([load], self._random.uniform(0, 4))
            self._control.kill([COMPUTE, *names[2:][:self._random.randint(1, 4)]])

    def kill_everything(self) -> None:
        self._control.kill(list(self._control.nodes))
        for name in self._choose("storage", 0, 1):
            self._control.wipe(name)
        self._hold(0, 1)

    def stop_random_nodes(self) -> None:
        """Overlapping faults, which also hit the recovery from the previous ones."""
        control = self._control
        for _ in range(self._random.randint(2, 4)):
            self._kill_or_pause(self._choose("storage", 0, 4) + self._choose(COMPUTE, 0, 1)
                                + self._random.sample(list(control.nodes), 2))
            self._hold(0, 2)
            control.resume_all()
            control.run("up")
            control.try_refresh()

    def crash_without_archive(self) -> None:
        """The successors of the writer, the archiving node and the leader start during the outage."""
        control = self._control
        with self._stop_archive():
            control.kill([COMPUTE, control.database_status["archive_node"], *control.get_names("controller")])
            control.run("up")
            self._wait_for_commit()
            self._hold(0, 8)

    def rotate_key(self) -> None:
        """Follows docs/encryption.md, and kills all storage nodes while they replace their files."""
        assert self._archive
        control = self._control
        self._archive.replace_key()
        control.kill(control.get_names("controller", "spare-storage"))
        self.restart_storage_in_turn()
        self._set_impact("unavailability")
        self._hold(1, 5)
        control.refresh()
        control.kill([COMPUTE, *control.get_names("storage")])

    def roll_back_all_storage(self) -> None:
        """Loses commits by breaking the assumptions. It tests the checker, and is not in FAULT_WEIGHTS."""
        control = self._control
        names = control.get_names("storage")
        control.kill(names)
        for name in names:
            control.back_up(name)
        control.run("up")
        self._wait_for_recovery()
        # Storage exits first. A replacement compute that opened the volume before the rollback would keep
        # its newer log and refuse the restored copies, instead of losing commits.
        control.kill(names)
        control.kill([COMPUTE])
        for name in names:
            control.restore(name)


class Resizer:
    """Requests a random size every second while its `with` block runs."""

    def __init__(self, cluster: Cluster, database_name: str, record: Round) -> None:
        self._cluster = cluster
        self._database_name = database_name
        self._record = record
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._resize_until_stopped)

    def __enter__(self) -> None:
        self._thread.start()

    def __exit__(self, *_: object) -> None:
        self._stop_event.set()
        self._thread.join()

    def _resize_until_stopped(self) -> None:
        generator = random.Random(f"sizes {self._record.seed} {self._record.number}")
        next_time = time.monotonic()
        while not self._stop_event.wait(max(0, next_time - time.monotonic())):
            next_time = time.monotonic() + 1
            # Half of the sizes are so small that the pool does not hold the data.
            units = generator.randint(1, generator.choice([4, 64]))
            min_units = 1 if generator.random() < 0.1 else units
            try:
                self._sample_size()
                self._cluster.resize_database(self._database_name, min_units, units, wait=False)
            except (RuntimeError, subprocess.TimeoutExpired, OSError, KeyError):
                pass  # The controller or the compute is down.

    def _sample_size(self) -> None:
        status = self._cluster.get_database_status(self._database_name)
        memory_bytes = read_memory_bytes(status["pid"])
        # At a fixed size that has been reached, the cap cannot change before the next request.
        is_fixed = (status["resize_state"] == "stable"
                    and status["min_units"] == status["units"] == status["max_units"])
        self._record.size_samples.append(SizeSample(
            time.monotonic(), status["units"], status["page_misses"], status["memory_cap_bytes"],
            memory_bytes if is_fixed else None))
