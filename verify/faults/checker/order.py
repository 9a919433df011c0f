"""Strict serializability: the history has a serial order exactly when its dependency graph has no cycle.

A transaction follows the writer of each version that it read or replaced, precedes the writer of the next version of
all that it read, and follows every transaction that had ended when it began. That last relation is quadratic, so it
goes through a chain of moments, one for each end.
"""

import bisect
import collections
import math

from checker.versions import Inference

CYCLES_SHOWN = 10


def check_transactions(history):
    inference = Inference(history)
    yield from inference.problems
    yield from _check_visibility(inference.things)
    yield from _check_cycles(history, inference.things)


def _check_visibility(things):
    """A read that misses an acknowledged commit. A cycle would show that too, but less clearly."""
    for name, versions in things.items():
        newest = max((first for _, first, _ in versions.reads), default=0)
        for reader, _, last in versions.reads:
            missed = versions.writers[last : last + 1] + (versions.unseen if last <= len(versions.writers) else [])
            if writer := next((writer for writer in missed if writer.acknowledged < reader.start), None):
                promise = "fresh" if last < newest and writer not in versions.unseen else "durable"
                yield promise, f"{reader} read {name} without the change of {writer}, acknowledged before it began"


def _dependencies(things):
    for name, versions in things.items():
        writers = versions.writers
        for earlier, later in zip(writers, writers[1:]):
            yield earlier, later, "was overwritten in", name
        for later in versions.unseen if writers else []:
            yield writers[-1], later, "was overwritten in", name
        for reader, first, last in versions.reads:
            if first > 0:
                yield writers[first - 1], reader, "was read in", name
            if last <= len(writers):
                for later in writers[last : last + 1] or versions.unseen:
                    yield reader, later, "did not see the write to", name


def _graph(history, things):
    """Maps each node to those that must follow it. A node is a transaction, or a moment's index."""
    graph = collections.defaultdict(list)
    for earlier, later, _, _ in _dependencies(things):
        if earlier is not later:
            graph[earlier].append(later)
    ends = {txn: txn.acknowledged if txn.committed else txn.end for txn in history.txns.values()}
    moments = sorted({end for end in ends.values() if end < math.inf})
    for moment in range(len(moments) - 1):
        graph[moment].append(moment + 1)
    for txn, end in ends.items():
        if end < math.inf:
            graph[txn].append(bisect.bisect_left(moments, end))
        if passed := bisect.bisect_left(moments, txn.start):
            graph[passed - 1].append(txn)
    return dict(graph)


def _check_cycles(history, things):
    graph = _graph(history, things)
    cycles = [_short_cycle(graph, knot) for knot, _ in zip(_knots(graph), range(CYCLES_SHOWN))]
    steps: dict = {step: None for cycle in cycles for step in zip(cycle, cycle[1:])}
    for earlier, later, relation, name in _dependencies(things) if steps else []:
        if (earlier, later) in steps:
            steps[earlier, later] = f"{relation} {name} by"
    for cycle in cycles:
        story = " ".join(f"{a} {steps[a, b] or 'ended before the start of'}" for a, b in zip(cycle, cycle[1:]))
        yield "serializable", f"a cycle: {story} T{cycle[0].number}"


def _knots(graph):
    """Yields the strongly connected components that have a cycle (Tarjan, without recursion)."""
    index, low, stack, done = {}, {}, [], set()
    for root in graph:
        path = [] if root in index else [(root, iter(graph[root]))]
        while path:
            node, successors = path[-1]
            if node not in index:
                index[node] = low[node] = len(index)
                stack.append(node)
            for successor in successors:
                if successor not in index:
                    path.append((successor, iter(graph.get(successor, ()))))
                    break
                if successor not in done:
                    low[node] = min(low[node], index[successor])
            else:
                path.pop()
                if path:
                    low[path[-1][0]] = min(low[path[-1][0]], low[node])
                if low[node] == index[node]:
                    knot = set()
                    while node not in knot:
                        knot.add(stack.pop())
                    done |= knot
                    if len(knot) > 1:
                        yield knot


def _short_cycle(graph, knot):
    """The transactions on a shortest cycle through the knot's last one, which stands at both ends of the list."""
    origin = max((node for node in knot if not isinstance(node, int)), key=lambda txn: txn.start)
    came_from, frontier = {}, collections.deque([origin])
    while origin not in came_from:
        node = frontier.popleft()
        for successor in graph[node]:
            if successor in knot and successor not in came_from:
                came_from[successor] = node
                frontier.append(successor)
    cycle = [origin, came_from[origin]]
    while cycle[-1] is not origin:
        cycle.append(came_from[cycle[-1]])
    return [node for node in reversed(cycle) if not isinstance(node, int)]
