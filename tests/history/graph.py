"""A graph of events, in which an edge says that one event preceded another."""

import bisect
import graphlib
from collections import deque
from dataclasses import dataclass
from typing import Literal

# "program" orders the events of one transaction. "clock" orders the nodes that stand for points in time.
EdgeKind = Literal["ww", "wr", "rw", "serial", "program", "realtime", "clock"]
MAX_CYCLE_SEARCH_COUNT = 20


@dataclass(frozen=True, slots=True)
class Edge:
    source: int
    target: int
    kind: EdgeKind
    key: int | None = None


class EventGraph:
    def __init__(self) -> None:
        self.transaction_ids: list[int | None] = []  # By node.
        self._edges: list[list[Edge]] = []
        self._lower_bounds: list[tuple[float, int]] = []
        self._upper_bounds: list[tuple[float, int]] = []

    def add_event(self, transaction_id: int | None, earliest: float | None, latest: float | None) -> int:
        """Returns the node of an event that happened between `earliest` and `latest`."""
        node = len(self._edges)
        self.transaction_ids.append(transaction_id)
        self._edges.append([])
        if earliest is not None:
            self._lower_bounds.append((earliest, node))
        if latest is not None:
            self._upper_bounds.append((latest, node))
        return node

    def add_edge(self, source: int, target: int, kind: EdgeKind, key: int | None = None) -> None:
        self._edges[source].append(Edge(source, target, kind, key))

    def add_realtime_edges(self) -> None:
        """Orders the events whose intervals do not overlap, with a linear number of edges."""
        self._upper_bounds.sort()
        first_clock_node = len(self._edges)
        for _, node in self._upper_bounds:
            clock_node = self.add_event(None, None, None)
            self.add_edge(node, clock_node, "realtime")
            if clock_node > first_clock_node:
                self.add_edge(clock_node - 1, clock_node, "clock")
        times = [time for time, _ in self._upper_bounds]
        for time, node in self._lower_bounds:
            if earlier_count := bisect.bisect_left(times, time):
                self.add_edge(first_clock_node + earlier_count - 1, node, "clock")

    def find_cycle(self) -> list[Edge]:
        """Returns a short cycle, or an empty list if there is none."""
        try:
            graphlib.TopologicalSorter(
                {node: [edge.target for edge in edges] for node, edges in enumerate(self._edges)}).prepare()
        except graphlib.CycleError as error:
            nodes = [node for node in error.args[1] if self.transaction_ids[node] is not None]
            cycles = map(self._find_shortest_cycle, nodes[:MAX_CYCLE_SEARCH_COUNT])
            return min(cycles, key=lambda cycle: sum(edge.kind != "clock" for edge in cycle))
        return []

    def _find_shortest_cycle(self, start: int) -> list[Edge]:
        """A breadth-first search in which clock edges have length zero. `start` must be on a cycle."""
        incoming_edges: dict[int, Edge] = {}
        queue = deque(self._edges[start])
        while start not in incoming_edges:
            edge = queue.popleft()
            if edge.target not in incoming_edges:
                incoming_edges[edge.target] = edge
                for next_edge in self._edges[edge.target]:
                    (queue.appendleft if next_edge.kind == "clock" else queue.append)(next_edge)
        cycle = [incoming_edges[start]]
        while cycle[-1].source != start:
            cycle.append(incoming_edges[cycle[-1].source])
        return cycle[::-1]
