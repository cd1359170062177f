"""Checks the list-append history. README.md explains the graph."""

from collections import defaultdict
from collections.abc import Iterator

from history.graph import Edge, EventGraph
from history.records import DatabaseState, Statement, Transaction, Violation


def classify_cycle(cycle: list[Edge]) -> str:
    if any(edge.kind == "serial" for edge in cycle):
        return "G2"
    dependencies = [edge for edge in cycle if edge.kind in ("ww", "wr", "rw")]
    kinds = [edge.kind for edge in dependencies]
    is_realtime = any(edge.kind == "realtime" for edge in cycle)
    if is_realtime and kinds == ["rw"]:
        return "stale-read"
    if is_realtime and kinds == ["wr"]:
        return "dirty-read"
    if not is_realtime and kinds.count("rw") == 1 and "wr" not in kinds:
        if len({edge.key for edge in dependencies}) == 1:
            return "lost-update"
    if "rw" in kinds:
        name = "G-single" if kinds.count("rw") == 1 else "G-nonadjacent"
    else:
        name = "G1c" if "wr" in kinds else "G0"
    return name + "-realtime" * is_realtime


class ListChecker:
    def __init__(self, transactions: list[Transaction], committed_ids: set[int],
                 final_state: DatabaseState) -> None:
        self._transactions = {transaction.id: transaction for transaction in transactions
                              if transaction.statements}
        self._committed_ids = committed_ids
        self._final_lists = defaultdict(list, final_state.lists)
        self._graph = EventGraph()
        self._commit_nodes: dict[int, int] = {}
        # The event that the previous version's commit must precede: under snapshot isolation, the first
        # committer wins, so it is the snapshot.
        self._overwrite_nodes: dict[int, int] = {}
        self._writers: dict[tuple[int, int], Transaction] = {}  # By key and element.
        self._committed_appends: set[tuple[int, int]] = set()
        self._intermediate_appends: set[tuple[int, int]] = set()

    def check(self) -> Iterator[Violation]:
        for transaction in self._transactions.values():
            self._index_writes(transaction)
        yield from self._check_final_lists()
        for transaction in self._transactions.values():
            yield from self._check_reads(transaction)
        for key, elements in self._final_lists.items():
            writer_ids = [self._writers[key, element].id for element in elements
                          if (key, element) in self._committed_appends]
            for earlier_id, later_id in zip(writer_ids, writer_ids[1:]):
                if earlier_id != later_id:
                    self._graph.add_edge(self._commit_nodes[earlier_id], self._overwrite_nodes[later_id],
                                         "ww", key)
        if not (cycle := self._graph.find_cycle()):
            self._graph.add_realtime_edges()
            cycle = self._graph.find_cycle()
        if cycle:
            yield Violation(classify_cycle(cycle), self._describe_cycle(cycle))

    def _index_writes(self, transaction: Transaction) -> None:
        for statement in transaction.statements:
            if statement.append:
                self._writers[statement.append[0], statement.append[1]] = transaction
        if transaction.id not in self._committed_ids:
            return
        last_elements = dict(appends := transaction.get_appends())
        for key, element in appends:
            self._committed_appends.add((key, element))
            if element != last_elements[key]:
                self._intermediate_appends.add((key, element))
        latest = transaction.end if transaction.outcome == "acknowledged" else None
        node = self._graph.add_event(transaction.id, transaction.commit_request_time, latest)
        self._commit_nodes[transaction.id] = self._overwrite_nodes[transaction.id] = node

    def _check_final_lists(self) -> Iterator[Violation]:
        for key, elements in self._final_lists.items():
            yield from self._check_elements(key, elements, "the final state")
        for transaction_id in self._commit_nodes:
            transaction = self._transactions[transaction_id]
            appended = defaultdict(list)
            for key, element in transaction.get_appends():
                appended[key].append(element)
            for key, elements in appended.items():
                if len(elements) > 1:
                    saved = [element for element in self._final_lists[key] if element in elements]
                    if len(saved) == len(elements) and saved != elements:
                        yield Violation("incompatible-order", f"key {key} ends as {self._final_lists[key]}, "
                                        f"after {transaction.describe()}")

    def _check_elements(self, key: int, elements: list[int], reader: str) -> Iterator[Violation]:
        context = f"key {key} is {elements} in {reader}"
        if len(set(elements)) != len(elements):
            yield Violation("duplicate-element", context)
        for element in elements:
            if (key, element) not in self._writers:
                yield Violation("unwritten-element", f"nobody appended {element}, but {context}")
            elif (key, element) not in self._committed_appends:
                yield Violation("G1a", f"{element} was not committed, but {context}\n"
                                f"writer: {self._writers[key, element].describe()}")

    def _check_reads(self, transaction: Transaction) -> Iterator[Violation]:
        """Also covers transactions that did not commit: what they read must be valid too."""
        is_snapshot_isolation = transaction.isolation != "read committed"
        own_elements: dict[int, list[int]] = defaultdict(list)
        snapshot = None
        if is_snapshot_isolation:
            # Snapshot advance can move the snapshot until the last statement.
            latest = max((statement.end or 0 for statement in transaction.statements))
            is_complete = transaction.statements[-1].end is not None
            snapshot = self._graph.add_event(transaction.id, transaction.start,
                                             latest if is_complete else None)
            self._overwrite_nodes[transaction.id] = snapshot
        for statement in transaction.statements:
            if statement.append:
                own_elements[statement.append[0]].append(statement.append[1])
            if statement.reads or statement.index_reads:
                if snapshot is None or not is_snapshot_isolation:
                    previous = snapshot
                    snapshot = self._graph.add_event(transaction.id, statement.start, statement.end)
                    if previous is not None:
                        self._graph.add_edge(previous, snapshot, "program")
                yield from self._check_statement(transaction, statement, snapshot, own_elements)
            if statement.append and statement.is_undone:
                own_elements[statement.append[0]].pop()
        if snapshot is not None and transaction.id in self._commit_nodes:
            self._graph.add_edge(snapshot, self._commit_nodes[transaction.id], "program")

    def _check_statement(self, transaction: Transaction, statement: Statement, snapshot: int,
                         own_elements: dict[int, list[int]]) -> Iterator[Violation]:
        reads = list(statement.reads)
        for key, last_element in statement.index_reads:
            final = self._final_lists[key]
            if own_elements[key]:
                if last_element != own_elements[key][-1]:
                    yield Violation("read-your-writes", f"the index has {last_element} for key {key} in "
                                    f"{transaction.describe()}")
            elif last_element is None:
                reads.append((key, []))
            else:
                is_saved = last_element in final
                reads.append((key, final[:final.index(last_element) + 1] if is_saved else [last_element]))
        keys = [key for key, _ in statement.reads] + [key for key, _ in statement.index_reads]
        if len(set(keys)) != len(keys):
            yield Violation("duplicate-row", transaction.describe())
        for key, elements in reads:
            yield from self._check_read(transaction, snapshot, key, elements, own_elements[key])

    def _check_read(self, reader: Transaction, snapshot: int, key: int, elements: list[int],
                    own_elements: list[int]) -> Iterator[Violation]:
        final = self._final_lists[key]
        length = len(elements) - len(own_elements)  # Of the committed version that it read.
        if length < 0 or elements[length:] != own_elements:
            yield Violation("read-your-writes", f"key {key} is {elements} after own appends {own_elements} "
                            f"in {reader.describe()}")
            return
        if elements[:length] != final[:length]:
            violations = list(self._check_elements(key, elements[:length], reader.describe()))
            yield from violations or [Violation("incompatible-order", f"key {key} ends as {final}, but is "
                                                f"{elements} in {reader.describe()}")]
            return
        if own_elements and (key, own_elements[0]) in self._committed_appends:
            if own_elements[0] in final and final.index(own_elements[0]) != length:
                yield Violation("lost-update", f"key {key} ends as {final}, but is {elements} in "
                                f"{reader.describe()}")
        if length > 0 and (append := (key, final[length - 1])) in self._committed_appends:
            if append in self._intermediate_appends:
                yield Violation("G1b", f"key {key} is {elements} in {reader.describe()}\n"
                                f"writer: {self._writers[append].describe()}")
                return
            self._graph.add_edge(self._commit_nodes[self._writers[append].id], snapshot, "wr", key)
        if length < len(final) and (append := (key, final[length])) in self._committed_appends:
            if (writer := self._writers[append]) is not reader:
                self._graph.add_edge(snapshot, self._commit_nodes[writer.id], "rw", key)
                if (reader.isolation == writer.isolation == "serializable" and reader.id in self._commit_nodes
                        and reader.get_appends()):
                    self._graph.add_edge(self._commit_nodes[reader.id], self._commit_nodes[writer.id],
                                         "serial", key)

    def _describe_cycle(self, cycle: list[Edge]) -> str:
        lines = []
        for edge in cycle:
            if (transaction_id := self._graph.transaction_ids[edge.source]) is not None:
                event = "commit" if self._commit_nodes.get(transaction_id) == edge.source else "snapshot"
                lines.append(f"{event} of {self._transactions[transaction_id].describe()}")
                on_key = "" if edge.key is None else f" on key {edge.key} = {self._final_lists[edge.key]}"
                lines.append(f"  precedes ({edge.kind}{on_key})")
        return "\n".join([*lines, "the first event"])
