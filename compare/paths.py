#!/usr/bin/env python3
"""Times the paths beside the main one, on a fresh cluster of seven acceptors, with random entries of 1 KB.

Every answer is checked, outside the measured time. It needs Linux, Python's `cryptography`,
and 3 GB under TMPDIR, which should be on the disk to be measured.
"""

import argparse
import base64
import http.client
import json
import os
import random
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "python"))

import kestrel

ENTRY_BYTES = 1024
PATIENTS = 10_000
SETTLE_SECONDS, IDLE_SECONDS = 5, 5
PYTHON_ENTRIES, PYTHON_BATCH = 30_000, 1000
RECEIPTS, VERIFIED_RECEIPTS = 30_000, 10
PAGED_ENTRIES = 100_000

Figures = dict[str, float]


class Cluster:
    def __init__(self, program: str, work: Path) -> None:
        self.program, self.work, self.dir = program, work, work / "log"
        self.profile = self.dir / "profile.toml"

    def run(self, *args: str | Path, lines: Path = Path(os.devnull)) -> bytes:
        with lines.open() as stdin:
            done = subprocess.run([self.program, *args], stdin=stdin, capture_output=True, check=False,
                                  env={**os.environ, "KESTREL_PROFILE": str(self.profile)})
        require(done.returncode == 0, f"kestrel {args[0]} failed: {done.stderr.decode()}")
        return done.stdout

    def nodes(self) -> list[dict[str, Any]]:
        return json.loads(self.run("dev", "status", "--dir", self.dir, "--json"))["nodes"]

    def append(self, payloads: list[bytes], *flags: str | Path) -> tuple[list[int], float]:
        """Returns the positions that `kestrel append` printed, and the seconds from its start to its exit."""
        lines = self.work / "lines"
        lines.write_bytes(b"\n".join(payloads))
        os.sync()
        began = time.monotonic()
        printed = self.run("append", *flags, lines=lines)
        seconds = time.monotonic() - began
        return [int(line) for line in printed.split()], seconds

    def require_held(self, positions: list[int], payloads: list[bytes]) -> None:
        held = self.run("read", "--fresh", "--raw", "--from", str(positions[0])).split()
        require(list(enumerate(held, positions[0])) == list(zip(positions, payloads, strict=True)), "the log is not what was appended")


def require(condition: bool, complaint: str) -> None:
    if not condition:
        sys.exit(complaint)


def new_payloads(count: int) -> list[bytes]:
    return [base64.b64encode(os.urandom(ENTRY_BYTES * 3 // 4)) for _ in range(count)]


def cpu_seconds(pid: int) -> float:
    return sum(int(thread.read_text().split()[0]) for thread in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def idle(cluster: Cluster) -> Figures:
    pids = {node["name"]: node["pid"] for node in cluster.nodes()}
    time.sleep(SETTLE_SECONDS)
    before = {name: cpu_seconds(pid) for name, pid in pids.items()}
    time.sleep(IDLE_SECONDS)
    percent = {name: 100 * (cpu_seconds(pid) - before[name]) / IDLE_SECONDS for name, pid in pids.items()}
    leader = percent.pop(json.loads(cluster.run("status", "--json"))["leader"])
    return {"idle_leader_percent": round(leader, 2), "idle_follower_percent": round(statistics.mean(percent.values()), 2)}


def python(cluster: Cluster) -> Figures:
    payloads = new_payloads(PYTHON_ENTRIES)
    patients = random.choices(range(PATIENTS), [1 / (rank + 1) for rank in range(PATIENTS)], k=len(payloads))
    drafts = [kestrel.Draft(payload, f"patient-{patient}") for payload, patient in zip(payloads, patients)]
    positions: list[int] = []
    with kestrel.Client(cluster.profile) as client:
        writer = client.writer()
        began = time.monotonic()
        for start in range(0, len(drafts), PYTHON_BATCH):
            positions += [receipt.position for receipt in writer.append_batch(drafts[start : start + PYTHON_BATCH])]
        seconds = time.monotonic() - began
    cluster.require_held(positions, payloads)
    return {"python_per_s": round(len(payloads) / seconds)}


def receipts(cluster: Cluster) -> Figures:
    payloads, folder = new_payloads(RECEIPTS), cluster.work / "receipts"
    positions, seconds = cluster.append(payloads, "--receipts", folder)
    cluster.require_held(positions, payloads)
    for position, payload in zip(positions, payloads):
        saved = json.loads((folder / f"{position}.json").read_bytes())
        require((saved["position"], base64.b64decode(saved["entry"]["payload"])) == (position, payload), "a receipt is of another entry")
    for position in random.sample(positions, VERIFIED_RECEIPTS):
        cluster.run("verify", "--genesis", cluster.dir / "genesis.json", folder / f"{position}.json")
    return {"receipts_per_s": round(len(payloads) / seconds)}


def pages(cluster: Cluster) -> Figures:
    """One reader asks for each page after it has parsed the last. Nodes hold different shares of the bodies, so it tries them all."""
    payloads = new_payloads(PAGED_ENTRIES)
    positions, _ = cluster.append(payloads)
    tls = ssl.create_default_context(cafile=cluster.dir / "root.pem")
    tls.load_cert_chain(cluster.dir / "certificate.pem", cluster.dir / "key.pem")
    rates = []
    for node in cluster.nodes():
        connection = http.client.HTTPSConnection(node["client_url"].removeprefix("https://"), context=tls)
        read: list[str] = []
        began = time.monotonic()
        while len(read) < len(payloads):
            request = json.dumps({"from": positions[len(read)]})
            connection.request("POST", "/kestrel.v1.Log/ReadPage", request, {"Content-Type": "application/json"})
            read += [entry["payload"] for entry in json.load(connection.getresponse())["entries"]]
        rates.append(round(len(read) / (time.monotonic() - began)))
        connection.close()
        require(list(map(base64.b64decode, read)) == payloads, "the pages are not what was appended")
    return {"json_page_least_per_s": min(rates), "json_page_median_per_s": statistics.median(rates)}


def main() -> None:
    paths = {path.__name__: path for path in (idle, python, receipts, pages)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the kestrel program to measure")
    parser.add_argument("--only", nargs="+", choices=paths, default=list(paths), help="the paths to time (default: all)")
    options = parser.parse_args()
    figures: Figures = {}
    with tempfile.TemporaryDirectory() as work:
        cluster = Cluster(options.program, Path(work))
        try:
            cluster.run("dev", "up", "--dir", cluster.dir, "--spares", "0")
            for name in options.only:
                figures |= paths[name](cluster)
        finally:
            cluster.run("dev", "down", "--dir", cluster.dir)
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
