"""Freshness of a value whose versions only rise."""

import bisect
import itertools
from collections.abc import Iterable


class Register:
    """`facts` are moments at which somebody had been told that a version was committed, by a reply or by reading it."""

    def __init__(self, facts: Iterable[tuple[float, int]]) -> None:
        facts = sorted(facts)
        self._moments = [moment for moment, _ in facts]
        self._newest = [0, *itertools.accumulate((version for _, version in facts), max)]

    def least(self, start: float) -> int:
        """The oldest version that a read which began then may find."""
        return self._newest[bisect.bisect_left(self._moments, start)]
