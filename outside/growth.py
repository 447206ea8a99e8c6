#!/usr/bin/env python3
"""growth.py KESTREL FOLDER: prints each node's memory, descriptors, disk and lag, twice a minute, while a scenario runs in FOLDER."""
import json
import os
import pathlib
import subprocess
import sys
import time

kestrel, folder = sys.argv[1], pathlib.Path(sys.argv[2]).resolve()


def nodes():
    """Returns the process of each of the scenario's running nodes, by name."""
    found = {}
    for process in pathlib.Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
        except OSError:
            continue
        if words[1:4] == ["node", "run", "--config"] and words[4].startswith(f"{folder}/"):
            found[pathlib.Path(words[4]).parent.name] = process
    return found


def lags(process):
    """Returns how many blocks each acceptor is behind. It asks from inside a node's network."""
    profile = folder / "keys/operator/profile.toml"
    asked = subprocess.run(["nsenter", "-t", process.name, "-n", kestrel, "status", "--json", "--profile", profile], capture_output=True, check=False)
    return {m["name"]: m.get("heartbeat", {}).get("lag", "-") for m in json.loads(asked.stdout or "{}").get("members", [])}


print("second node memory_mib descriptors disk_mib lag_blocks")
began = time.monotonic()
while running := nodes():
    lag = lags(running[max(running)])
    for name, process in sorted(running.items()):
        try:
            memory = int((process / "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
            descriptors = len(os.listdir(process / "fd"))
        except OSError:
            continue
        disk = subprocess.run(["du", "-sm", folder / "data" / name], capture_output=True, text=True, check=False).stdout.partition("\t")[0]
        print(round(time.monotonic() - began), name, memory >> 20, descriptors, disk or "-", lag.get(name, "-"), flush=True)
    time.sleep(30)
