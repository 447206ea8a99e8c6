#!/usr/bin/env python3
"""upgrade.py OLD NEW FOLDER [SECONDS]: the runbook's upgrade, on a busy cluster that the program OLD founds.

After SECONDS of load it rolls each node to NEW, replaces a member while both run, gives the log a second store,
rolls one node back and forward, switches to each later protocol version, and replaces another member. The clients are
OLD's. It checks promise 60, that drops go on, and that each store has the whole log. It exits with 1 if any is broken.
"""

import base64
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

old, new, home = (Path(word).resolve() for word in sys.argv[1:4])
# The default is many retentions, and enough blocks for the archive to seal some headers after the switch.
history_seconds = float(sys.argv[4]) if sys.argv[4:] else 150
dev, archive, second_store = home / "dev", f"file://{home}/archive", f"file://{home}/second-store"
genesis = dev / "genesis.json"
os.environ["KESTREL_PROFILE"] = str(dev / "profile.toml")
began = time.time()
broken: list[str] = []
clients: list[subprocess.Popen[bytes]] = []
stopped = threading.Event()


def say(*words: object) -> None:
    print(f"{time.time() - began:6.1f}", *words, flush=True)


def require(held: bool, breach: str) -> None:
    if not held:
        broken.append(breach)
        say("BROKEN:", breach)


def run(*args: object, text: str = "", must: bool = True) -> subprocess.CompletedProcess[str]:
    done = subprocess.run(list(map(str, args)), input=text, capture_output=True, text=True, timeout=150, check=False)
    if must and done.returncode:
        sys.exit(f"{done.args}: exit {done.returncode}: {done.stdout[-900:]} {done.stderr[-900:]}")
    return done


def lines(text: str) -> list[dict[str, Any]]:
    return [json.loads(line) for line in text.splitlines()]


def payloads(text: str) -> list[bytes]:
    return [base64.b64decode(entry["payload"]) for entry in lines(text)]


def start(name: str, *args: object) -> subprocess.Popen[bytes]:
    with open(home / f"{name}.out", "w") as out, open(home / f"{name}.err", "w") as err:
        client = subprocess.Popen([old, *map(str, args)], stdin=subprocess.PIPE, stdout=out, stderr=err)
    clients.append(client)
    return client


def await_health() -> None:
    limit = time.time() + 90
    while "\nHealthy" not in "\n" + (said := run(new, "status", must=False)).stdout:
        if time.time() > limit:
            sys.exit(f"not healthy in 90 s: {said.stdout} {said.stderr}")
        time.sleep(0.2)


def status() -> dict[str, Any]:
    return lines(run(new, "status", "--json").stdout)[0]


def await_drops(when: str) -> None:
    """Waits until every acceptor has dropped a block that the log has yet to make."""
    since, height = time.time(), status()["height"]
    while True:
        now = status()
        beats = [member.get("heartbeat", {}) for member in now["members"] if member["name"] in now["acceptors"]]
        if all(beat.get("holds_from", 0) > height for beat in beats):
            return say(f"{when}, the acceptors dropped block {height} after {time.time() - since:.1f} s")
        if time.time() > since + 90:
            return require(False, f"{when}, the acceptors keep block {height}: {now}")
        time.sleep(1)


def step(what: str) -> None:
    """Ends a step as the runbook does, and keeps an old client's receipt of that time."""
    since = time.time()
    await_health()
    say(f"{what}; healthy after {time.time() - since:.1f} s")
    run(old, "append", "--receipts", home / "receipts", "--timeout", "45s", text=what + "\n")


def restart(program: Path, node: str) -> None:
    run(program, "dev", "stop", node, "--dir", dev)
    run(program, "dev", "start", node, "--dir", dev)
    nodes = lines(run(new, "dev", "status", "--json", "--dir", dev).stdout)[0]["nodes"]
    pid = next(each["pid"] for each in nodes if each["name"] == node)
    require(program.samefile(f"/proc/{pid}/exe"), f"{node} does not run {program}")
    step(f"{node} runs the {'new' if program == new else 'old'} program")


def replace(leaver: str, newcomer: str) -> None:
    said = run(new, "member", "replace", f"{leaver}={newcomer}", "--json", "--timeout", "90s").stdout
    run(new, "dev", "stop", leaver, "--dir", dev)
    shutil.rmtree(dev / leaver / "data")
    step(f"{leaver}={newcomer} released in {lines(said)[-1]['released_ms']} ms")


def write(name: str, acknowledged: list[tuple[int, bytes]]) -> None:
    process = start(name, "append", "--json", "--key", name, "--timeout", "45s")
    assert process.stdin
    sent: list[bytes] = []
    while not stopped.wait(0.02):
        burst = [f"{name} {len(sent) + i} {os.urandom(400).hex()}".encode() for i in range(2)]
        sent += burst
        process.stdin.write(b"\n".join(burst) + b"\n")
        process.stdin.flush()
    process.stdin.close()
    require(process.wait(60) == 0, f"the writer {name} failed")
    positions = [answer["position"] for answer in lines((home / f"{name}.out").read_text())]
    require(positions == sorted(positions), f"{name}'s positions do not rise")
    acknowledged += zip(positions, sent, strict=True)


def order(port: int, message: bytes) -> int:
    """Sends a message until it is accepted, and returns its position."""
    limit = time.time() + 45
    while True:
        with socket.create_connection(("127.0.0.1", port), 45) as link:
            link.sendall(b"\x0b" + message + b"\x1c\r")
            answer = b""
            while b"\x1c" not in answer and (more := link.recv(4096)):
                answer += more
        if accepted := re.search(rb"\rMSA\|AA\|.*\rZKR\|(\d+)", answer, re.DOTALL):
            return int(accepted[1])
        if b"\rMSA|AE|" in answer or time.time() > limit:
            raise RuntimeError(f"the bridge answered {answer!r}")


def send_orders(acknowledged: list[tuple[int, bytes]]) -> None:
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    bridge = start("bridge", "bridge", "mllp", "--listen", f"127.0.0.1:{port}", "--authority", "NHS")
    while bridge.poll() is None and not any(str(port) in path.read_text() for path in home.glob("bridge.*")):
        time.sleep(0.1)
    sent: list[tuple[int, bytes]] = []
    while not stopped.wait(0.05):
        header = f"MSH|^~\\&|CPOE|NORTH|PHARMACY|SOUTH|20270104120000||RDE^O11|m{len(sent)}|P|2.5"
        message = f"{header}\rPID|1||p{len(sent) % 50}^^^NHS\rRXE||warfarin|5||mg\r".encode()
        sent.append((order(port, message), message))
    for position, message in sent[::20]:
        require(order(port, message) == position, f"a resend of the order at {position} got another position")
    say(len(sent), "orders were accepted")
    acknowledged += sent


def second_operator() -> Path:
    folder, consortium = home / "second", dev / "consortium"
    run(new, "profile", "init", "--dir", folder, "--name", "second")
    rights = ["--hospital", "elsewhere", "--rights", "operator"]
    run(new, "consortium", "enrol", "--dir", consortium, *rights, folder / "request.json")
    shutil.copytree(consortium / "issued" / "second", folder, dirs_exist_ok=True)
    return folder / "profile.toml"


def name_second_store(node: str) -> None:
    with open(dev / node / "node.toml", "a") as settings:
        settings.write(f'\n[history.stores]\nsecond = "{second_store}"\n')
    restart(new, node)


def add_second_store() -> None:
    """Leaves out n2, which has yet to run the old program again. The other acceptors are enough for the switch."""
    refused = run(new, "upgrade", 9, must=False)
    require(refused.returncode != 0, "a log with one store was switched")
    require("history.stores" in refused.stderr, "the refusal does not name the step")
    say("with one store:", refused.stderr.strip())
    (home / "second-store").mkdir()
    for node in ["n1", "n4", "n5", "n6", "n7", "n8"]:
        name_second_store(node)


def upgrade() -> None:
    """n1 to n5 are the acceptors, n6 and n7 the spares, n8 the replica, and n9 the scoped node."""
    time.sleep(history_seconds)
    await_drops("under the old program")
    step("the old program has a history")
    for node in ["n1", "n2", "n6"]:
        restart(new, node)
    replace("n3", "n6")
    await_drops("under both programs")
    for node in ["n4", "n8", "n9", "n5", "n7"]:
        restart(new, node)
    add_second_store()
    restart(old, "n2")
    present = status()["protocol"]
    refused = run(new, "upgrade", present + 1, must=False)
    require(refused.returncode != 0, "the log was switched while an acceptor ran the old program")
    require("have that version: n2." in refused.stderr, "the switch was not refused for n2's program")
    say("too early:", refused.stderr.strip())
    name_second_store("n2")
    profiles = dev / "profile.toml", second_operator()
    for version in range(present + 1, lines(run(new, "version", "--json").stdout)[0]["protocol"] + 1):
        for profile in profiles:
            say(run(new, "upgrade", version, "--profile", profile, "--timeout", "45s").stdout.strip())
        step(f"switched to {version}")
        require(status()["protocol"] == version, f"the log is not at {version}")
    run(new, "dev", "stop", "n2", "--dir", dev)
    refused = run(old, "node", "run", "--config", dev / "n2" / "node.toml", must=False)
    require(refused.returncode == 2, f"after the switch, the old program exited with {refused.returncode}")
    run(new, "dev", "start", "n2", "--dir", dev)
    step("n2 could not go back")
    replace("n1", "n7")
    time.sleep(15)
    await_drops("after the switch")
    stores = status()["archive"]["stores"]
    require([(s["name"], s["stocked"]) for s in stores] == [("main", True), ("second", True)], f"stores: {stores}")


def read_back(acknowledged: list[tuple[int, bytes]]) -> None:
    read = ["read", "--fresh", "--json", "--timeout", "45s"]
    log = payloads(run(old, *read).stdout)
    require(all(log[p : p + 1] == [payload] for p, payload in acknowledged), "an acknowledged entry is lost or moved")
    receipts = list(home.glob("receipts/*.json"))
    require(len(log) == len(acknowledged) + len(receipts), "the log has an entry twice, or one that was not sent")
    for node in ["n2", "n4", "n5", "n6", "n7", "n8"]:
        require(payloads(run(new, *read, "--node", node).stdout) == log, f"{node} serves another log")
        for program in (old, new):
            found = lines(run(program, "lookup", "p7", "--fresh", "--json", "--node", node, "--timeout", "45s").stdout)
            due = [p for p, payload in enumerate(log) if b"||p7^^^NHS\r" in payload]
            require(bool(due), "no order of the patient is in the log")
            require([entry["position"] for entry in found[0]["entries"]] == due, f"a lookup at {node} is not whole")
    require(payloads((home / "follower.out").read_text()) == log, "the old follower saw another log")
    say(run(new, "status").stdout)
    run(new, "dev", "down", "--dir", dev)
    for program in (old, new):
        for store in (archive, second_store):
            stored = payloads(run(program, "archive", "read", "--json", "--genesis", genesis, store).stdout)
            require(stored == log, f"{program} reads {len(stored)} entries from {store}, which are not the log")
        for path in receipts:
            run(program, "verify", "--genesis", genesis, path)
    sources = [*dev.glob("*/data"), *dev.glob("*.kept"), home / "archive", home / "second-store", *receipts]
    say(run(new, "audit", "--genesis", genesis, *sources).stdout.strip())
    say(f"{len(log)} entries were read back, and {len(receipts)} receipts verified")


threading.excepthook = lambda failure: require(False, f"a client failed: {failure.exc_value!r}")
(home / "archive").mkdir(parents=True)
try:
    shape = ["--acceptors", 5, "--spares", 2, "--replicas", 1, "--scoped", 1, "--archive", archive, "--retain", "2MB"]
    run(old, "dev", "up", "--dir", dev, *shape)
    start("follower", "read", "--follow", "--json", "--timeout", "45s")
    answers: list[tuple[int, bytes]] = []
    load = [threading.Thread(target=write, args=(f"w{i}", answers), daemon=True) for i in range(4)]
    load.append(threading.Thread(target=send_orders, args=(answers,), daemon=True))
    for thread in load:
        thread.start()
    upgrade()
    stopped.set()
    for thread in load:
        thread.join()
    read_back(answers)
finally:
    for client in clients:
        client.kill()
    run(new, "dev", "down", "--dir", dev, must=False)
say(f"{len(broken)} broken")
sys.exit(bool(broken))
