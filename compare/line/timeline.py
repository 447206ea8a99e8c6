"""Tells what happened in one replacement or fault: at length, or in a few lines."""

import statistics
from collections import defaultdict
from collections.abc import Hashable

from traces import STAGES, Event, Pack, Run, mean_stages

ELECTION = {"Transfer", "PreVote", "Book", "Stop", "Prepare", "Blocks"}
CHANGES = {"2": "request", "4": "release", "5": "next matchmakers"}  # by state.ChangeKind
LONG_TURN_MICROS = 8000


def step_of(e: Event) -> Hashable:
    """Returns what events of one step of the story have in common, or None for an event that is no such step."""
    match e.kind, e.words:
        case "send", [node, _, "Propose", _, round_, checkpoint, *_]:
            return node, round_, checkpoint
        case "send", [node, _, message, *_] if message in ELECTION:
            return node, message, e.at // 40
        case "send" | "step", [node, _, "Answer", "yield"]:
            return e.kind, node, e.at
        case "send", [node, leader, "Vote", *_]:
            return node, leader
        case "commit", [_, _, *round_and_changes]:
            return tuple(round_and_changes)
        case "standing", words:
            return tuple(words)
        case "turn", [_, micros] if int(micros) > LONG_TURN_MICROS:
            return e.at
        case "connected", [_, acceptor]:
            return acceptor, e.at // 100
    return None


def changes_of(e: Event) -> list[str]:
    kinds = e.words[3].split(",") if e.kind == "commit" and len(e.words) > 3 else []
    return [CHANGES[kind] for kind in kinds if kind in CHANGES]


def packs_between(run: Run, start: float, length: int) -> list[Pack]:
    return [p for p in run.packs if start <= p.signed < start + length]


def print_timeline(run: Run, request: float) -> None:
    seen: set[Hashable] = set()
    for e in run.events:
        step = step_of(e) if request - 20 <= e.at < request + run.span else None
        if step is None or step in seen:
            continue
        seen.add(step)
        words = e.words[:3] + changes_of(e) if e.kind == "commit" else e.words[:6]
        if e.at >= request:
            print(f"{e.at - request:8.1f}", e.kind, *(run.names.get(word, word) for word in words))
    print("   signed at: mean of", *STAGES, "| longest")
    for offset in range(-100, run.span, 50):
        if packs := packs_between(run, request + offset, 50):
            print(f"{offset:8}", *(f"{ms:6.1f}" for ms in mean_stages(packs)), f"| {max(sum(p.stages) for p in packs):4.0f}")


class Handover:
    """One change of round, and each node's part in it."""

    def __init__(self, run: Run, request: float) -> None:
        self.run, self.request = run, request
        self.events = [e for e in run.events if request - 1000 <= e.at < request + run.span]
        proposals = [e for e in self.events if e.carries("Propose")]
        self.opening = next((e for e in proposals if e.words[4] != proposals[0].words[4]), None)
        self._old = {e.words[0] for e in self.events if e.at < request and e.carries("Vote")}

    def print(self) -> None:
        """Prints its steps, the mean wait in each 200 ms, processor use before, during and after, and who was late."""
        if self.opening is None:
            print("no round opened")
            return
        steps = self._steps(self.opening)
        print(*(f"{name} {at - self.request:.0f}" for name, at in steps.items()), "to", self.run.site(self.opening.words[0]))
        slices = (packs_between(self.run, self.request + offset, 200) for offset in range(-400, self.run.span, 200))
        means = [mean_stages(packs) for packs in slices if packs]
        print(" waits", *(round(sum(stages)) for stages in means), "worst", [round(ms) for ms in max(means, key=sum)])
        for_role = self._processors(self.opening)
        print(" cpu%", *(role + " " + "/".join(f"{statistics.mean(part):.0f}" for part in zip(*nodes, strict=True)) for role, nodes in for_role))
        print(" late", *(f"{what} {statistics.mean(ms):.0f}/{max(ms):.0f}" for what, ms in self._lateness(self.opening)))

    def _role(self, node: str, opening: Event) -> str:
        return "lead" if node == opening.words[0] else "old" if node in self._old else "new"

    def _steps(self, opening: Event) -> dict[str, float]:
        steps: dict[str, float] = {}
        for e in (e for e in self.events if e.at >= self.request):
            for change in changes_of(e):
                steps.setdefault(change, e.at)
            if e.carries("Answer") and e.words[3] == "yield":
                steps.setdefault("yield", e.at)
            elif e is opening:
                steps["open"] = e.at
            elif e.kind == "commit" and e.words[2] == opening.words[4]:
                steps.setdefault("certified", e.at)
        return steps

    def _processors(self, opening: Event) -> list[tuple[str, list[list[float]]]]:
        ticks: dict[str, list[tuple[float, int]]] = defaultdict(list)  # each is 10 ms of a processor
        for e in self.run.of_kind("cpu"):
            ticks[e.words[0]].append((e.at, int(e.words[1]) + int(e.words[2])))
        voters = {e.words[0] for e in self.events if e.at > opening.at + 300 and e.carries("Vote")}
        periods = (self.request - 1500, self.request), (self.request, opening.at + 100), (opening.at, opening.at + 1500)
        percents: dict[str, list[list[float]]] = defaultdict(list)
        for node, samples in ticks.items():
            parts = [[s for s in samples if start <= s[0] <= end] for start, end in periods]
            if (node in voters or self.run.names[node].startswith("r")) and all(len(part) > 1 for part in parts):
                role = self._role(node, opening) if node in voters else "hospital"
                percents[role].append([1000 * (p[-1][1] - p[0][1]) / (p[-1][0] - p[0][0]) for p in parts])
        return sorted(percents.items())

    def _lateness(self, opening: Event) -> list[tuple[str, list[float]]]:
        signed = {e.words[1]: e for e in self.events if e.kind == "pack"}
        proposed = {e.words[3]: e for e in self.events if e.carries("Propose")}
        late: dict[str, list[float]] = defaultdict(list)
        for e in self.events:
            cause, what = None, ""
            if e.kind == "turn" and e.at > self.request:
                late[self._role(e.words[0], opening) + ".turn"].append(int(e.words[1]) / 1000)
            elif e.kind == "synced":
                cause, what = signed.get(e.words[1]), ".hold"
            elif e.carries("Vote") and e.words[0] != opening.words[0]:
                cause, what = proposed.get(e.words[3]), ".vote"
            if cause is not None and opening.at < e.at < opening.at + 1000:
                distance = abs(self.run.site(e.words[0]) - self.run.site(cause.words[0])) / 2
                late[self._role(e.words[0], opening) + what].append(e.at - cause.at - distance)
        return sorted(late.items())
