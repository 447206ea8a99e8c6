"""The figures of a traced run. README.md defines them."""

import bisect
import itertools
from collections.abc import Iterable
from dataclasses import dataclass

from traces import STAGES, Run, Wait, mean_stages


@dataclass(frozen=True)
class Disturbance:
    """What appends felt of one replacement or fault."""

    window: float
    second: float
    gap: float
    after: float


@dataclass(frozen=True)
class Figures:
    median: float
    p99: float
    stages: dict[str, float]
    blocks_per_s: float
    packs_per_s: float
    events: list[Disturbance]


def quantile(waits: Iterable[Wait], q: float) -> float:
    ordered = sorted(waits, key=lambda w: w.length)
    if not ordered:
        return 0
    totals = list(itertools.accumulate(w.entries for w in ordered))
    return ordered[bisect.bisect_left(totals, q * totals[-1])].length


class Counter:
    """Counts entries by the second."""

    def __init__(self, entries_at: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(entries_at)
        self.times = [at for at, _ in ordered]
        self._totals = [0, *itertools.accumulate(entries for _, entries in ordered)]

    def second_from(self, at: float) -> int:
        return self._totals[bisect.bisect(self.times, at + 1000)] - self._totals[bisect.bisect(self.times, at)]


def disturbance(run: Run, request: float, median: float) -> Disturbance:
    offered = Counter((w.due, w.entries) for w in run.waits)
    acked = Counter((w.answered, w.entries) for w in run.waits)
    near = [w for w in run.waits if run.near(request, w.due)]
    end = request + run.span
    windows = [request + d for d in range(-1000, run.span - 1000, 10) if request + d + 1100 < offered.times[-1]]
    seconds = [request + d for d in range(-200, run.span - 900, 250)]
    answers = [request, *(at for at in acked.times if request < at < end), min(end, offered.times[-1])]
    return Disturbance(
        window=min(acked.second_from(at + median) / max(1, offered.second_from(at)) for at in windows),
        second=max(quantile((w for w in near if at <= w.due < at + 1000), 0.99) for at in seconds),
        gap=max(later - earlier for earlier, later in itertools.pairwise(answers)),
        after=quantile((w for w in near if w.due > end - 500), 0.5),
    )


def figures(run: Run) -> Figures:
    waits = [w for w in run.waits if run.calm(w.due)]
    packs = [p for p in run.packs if run.calm(p.signed)]
    proposals = [e.at for e in run.events if e.carries("Propose") and run.calm(e.at)]
    if not packs:
        raise ValueError("the run has no calm part: make it longer, or replace less often")
    calm_seconds = len({at // 50 for at in proposals}) / 20
    median = quantile(waits, 0.5)
    return Figures(
        median=median,
        p99=quantile(waits, 0.99),
        stages=dict(zip(STAGES, mean_stages(packs), strict=True)),
        blocks_per_s=len(proposals) / calm_seconds,
        packs_per_s=len(packs) / calm_seconds,
        events=[disturbance(run, request, median) for request in run.requests],
    )
