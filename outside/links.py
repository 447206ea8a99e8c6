#!/usr/bin/env python3
"""links.py OLD NEW FOLDER [SEED [light]]: links and undos race orders from the programs OLD and NEW, while a cluster of NEW loses and replaces nodes.

OLD knows nothing of links. It checks promises 340 to 342 from what the commands print, and exits with 1 if any is broken.
With `light`, outlines are off. The third hospital then orders too, at its light node, which is killed with each leader.
"""
import base64
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

OLD, NEW, HOME = os.path.abspath(sys.argv[1]), os.path.abspath(sys.argv[2]), Path(sys.argv[3]).resolve()
SEED = int(sys.argv[4]) if len(sys.argv) > 4 else 1
LIGHT = sys.argv[5:] == ["light"]
DEV, DRUG, LATER = HOME / "dev", "anticoagulant", 75
JOINS, PARTS = 1 << 61, 1 << 60
os.environ["KESTREL_PROFILE"] = str(DEV / "profile.toml")
broken: list[str] = []
seen: Counter[str] = Counter()
lookups: list[tuple[str, str, set[int], int]] = []  # the program, the key, the positions given, and the mark's
over = threading.Event()


def run(program: str, *args: object, text: str = "", may_exit: tuple[int, ...] = ()) -> "subprocess.CompletedProcess[str]":
    done = subprocess.run([program, *map(str, args), "--json", "--timeout", "45s"], input=text, capture_output=True, text=True, timeout=150, check=False)
    if done.returncode not in (0, *may_exit):
        raise RuntimeError(f"{program} {args}: exit {done.returncode}: {done.stderr[-600:]}")
    return done


def lines(program: str, *args: object) -> list[Any]:
    return [json.loads(line) for line in run(program, *args).stdout.splitlines()]


def payload(entry: Any) -> str:
    return base64.b64decode(entry["payload"]).decode()


def order(program: str, key: str, delay: float, *caller: str) -> None:
    """Orders the drug unless a lookup shows it, and looks again whenever the condition fails."""
    time.sleep(delay)
    while True:
        found = run(program, "lookup", key, "--fresh", *caller, *(("--user", "pharmacist", "--purpose", "order") if caller else ()), may_exit=(2,) if program == OLD else ())
        if found.returncode:
            seen["lookups refused to OLD"] += 1
            if "linked to others" not in found.stderr:
                broken.append(f"340: the refusal of {key} does not say why: {found.stderr}")
            return
        history = json.loads(found.stdout)
        lookups.append((program, key, {e["position"] for e in history["entries"]}, int(history["as_of"].lstrip("L"))))
        if DRUG in map(payload, history["entries"]):
            return
        if not run(program, "append", "--key", key, "--unchanged-since", history["as_of"], *caller, text=DRUG, may_exit=(4,)).returncode:
            seen["orders at the light node"] += bool(caller)
            return
        seen["conditions failed"] += 1


def link(delay: float, *words: str) -> None:
    time.sleep(delay)
    while run(NEW, "link", *words, "--user", "clerk", "--reason", "race", may_exit=(LATER,)).returncode:
        seen["links repeated"] += 1


def race(lane: int, third: str, node: str) -> None:
    """In each round the third hospital treats b. Then a and c are linked to it, and c is perhaps parted again, while all are ordered for."""
    draw, number = random.Random(SEED * 100 + lane), 0
    while not over.is_set():
        number += 1
        a, b, c = (f"{lane}.{number}{letter}" for letter in "abc")
        run(NEW, "append", "--key", b, "--profile", third, text="visit")
        for key in a, c:
            run(NEW, "append", "--key", key, text="admitted")
        with ThreadPoolExecutor(9) as pool:
            racing = [pool.submit(order, program, key, 0.4 * draw.random()) for program in (OLD, NEW) for key in (a, b, c)]
            racing.append(pool.submit(link, 0.2 * draw.random(), a, b))
            if LIGHT:
                racing.append(pool.submit(order, NEW, b, 0.2 * draw.random(), "--profile", third, "--node", node))
            link(0, c, b)
            if draw.random() < 0.5:
                link(0.1 * draw.random(), "undo", c, b)
            for racer in racing:
                racer.result()
        run(NEW, "append", "--key", c, text="discharged")
        seen["rounds"] += 1


def harm(lanes: list[Any], node: str) -> None:
    def await_rounds() -> None:
        until = seen["rounds"] + 12
        while seen["rounds"] < until and not any(lane.done() for lane in lanes):
            time.sleep(0.1)

    for swap in "n1=n6", "n2=n7":
        await_rounds()
        leader = lines(NEW, "status", "--wait")[0]["leader"]
        pids = {n["name"]: n.get("pid") for n in lines(NEW, "dev", "status", "--dir", DEV)[0]["nodes"]}
        os.kill(pids[leader], signal.SIGKILL)
        if LIGHT:
            os.kill(pids[node], signal.SIGKILL)
            time.sleep(1)
            run(NEW, "dev", "start", node, "--dir", DEV)
        await_rounds()
        run(NEW, "dev", "start", leader, "--dir", DEV)
        run(NEW, "status", "--wait")
        run(NEW, "member", "replace", swap)
        run(NEW, "dev", "stop", swap[:2], "--dir", DEV)
    await_rounds()


def replay(log: list[Any]) -> tuple[list[set[str]], list[set[frozenset[str]]]]:
    """Returns each entry's chart, by which a pair counts as linked at all four entries of a link and its undo; and the links at each length."""
    charts, lengths = [], [set[frozenset[str]]()]
    for position, entry in enumerate(log):
        era, links = int(entry.get("unchanged_since", "0:0").rpartition(":")[0] or 0), set(lengths[-1])
        during = links
        if era & (JOINS | PARTS):
            pair = frozenset((entry["key"], log[position + (1 if entry["sequence"] % 2 else -1)]["key"]))
            during = links | {pair}
            links = during if era & JOINS else links - {pair}
        charts.append(chart_of(entry["key"], during))
        lengths.append(links)
    return charts, lengths


def chart_of(key: str, links: set[frozenset[str]]) -> set[str]:
    chart = {key}
    for _ in range(2):  # no chart here is longer
        chart = chart.union(*(pair for pair in links if pair & chart))
    return chart


def judge(hospital: str, third: str) -> None:
    log = lines(NEW, "read", "--fresh")
    charts, lengths = replay(log)
    ordered: set[str] = set()
    for position, entry in enumerate(log):
        if payload(entry) == DRUG:
            if ordered & charts[position]:
                broken.append(f"341: position {position} is a second {DRUG} in {sorted(charts[position])}")
            ordered.add(entry["key"])
            seen["orders on a linked key"] += len(charts[position]) > 1
    for program, key, given, end in lookups:
        chart = chart_of(key, lengths[end])
        if given != {p for p in range(end) if log[p]["key"] in chart}:
            broken.append(f"340: {program} was given {sorted(given)} for {key} as of {end}, whose chart was {sorted(chart)}")
    seen["lookups"] = len(lookups)
    owed = [p for p, chart in enumerate(charts) if any(key.endswith("b") for key in chart)]
    seen["entries owed through a link"] = sum(not log[p]["key"].endswith("b") for p in owed)
    for program in (NEW,) if LIGHT else (OLD, NEW):  # a scoped OLD needs outlines
        if wrong := set(owed) ^ {e["position"] for e in lines(program, "read", "--fresh", "--profile", third)}:
            broken.append(f"342: {program} gives the third hospital too much or too little, at {sorted(wrong)[:5]}")
    for key in sorted({entry["key"] for entry in log if entry["key"].endswith("c")})[:10]:
        said = {(line["kind"], line["hospital"]) for line in lines(NEW, "access", "--key", key)}
        if lacking := {("linked", "hospital-01"), ("gained", hospital), ("read", hospital)} - said:
            broken.append(f"342: kestrel access lacks {sorted(lacking)} for {key}")


def main() -> None:
    run(NEW, "dev", "up", "--dir", DEV, "--acceptors", 5, "--spares", 2, "--scoped", 1, *["--outlines-off"] * LIGHT)
    try:
        scoped = lines(NEW, "dev", "status", "--dir", DEV)[0]["scoped"][0]
        with ThreadPoolExecutor() as pool:
            lanes = [pool.submit(race, lane, scoped["profile"], scoped["node"]) for lane in range(3)]
            try:
                harm(lanes, scoped["node"])
            finally:
                over.set()
            for lane in lanes:
                lane.result()
        judge(scoped["hospital"], scoped["profile"])
    finally:
        run(NEW, "dev", "down", "--dir", DEV)
    print(dict(seen), *(f"BROKEN {text}" for text in broken), f"{len(broken)} broken", sep="\n")
    sys.exit(bool(broken))


main()
