#!/usr/bin/env python3
"""recoveries.py KESTREL FOLDER [SEED]: the runbook's last resort, again and again, on a cluster that is killed under load.

Each era has a replacement, an anchor and a revocation, with one disk copied early. Then every node is killed, and the log is
recovered from one disk, from the early copy, or from the archive alone. It checks promise 42, and exits with 1 if that is broken.
"""
import base64, json, os, random, shutil, signal, subprocess, sys, threading, time
from pathlib import Path

kestrel, home = os.path.abspath(sys.argv[1]), Path(sys.argv[2]).resolve()
draw = random.Random(int(sys.argv[3]) if len(sys.argv) > 3 else 1)
dev, archive = home / "dev", f"file://{home}/archive"
consortium, genesis = dev / "consortium", dev / "genesis.json"
os.environ["KESTREL_PROFILE"] = str(dev / "profile.toml")
began, broken, clients, era_starts = time.time(), [], [], []
replica = "n9"


def say(*words):
    print(f"{time.time() - began:6.1f}", *words, flush=True)


def breach(text):
    broken.append(text)
    say("BROKEN:", text)


def run(*args, text=None, must=True):
    done = subprocess.run([kestrel, *map(str, args)], input=text, capture_output=True, text=True, timeout=150)
    if must and done.returncode:
        sys.exit(f"kestrel {' '.join(map(str, args))}: exit {done.returncode}: {done.stdout[-600:]} {done.stderr[-600:]}")
    return done


def lines(text):
    return [json.loads(line) for line in text.splitlines()]


def await_health():
    limit = time.time() + 90
    while "\nHealthy" not in "\n" + (said := run("status", must=False)).stdout:
        if (time.time() - limit) % 10 < 0.25 and time.time() > limit - 80:
            say("waiting:", " ".join(said.stdout.split())[-300:])
        if time.time() > limit:
            sys.exit(f"not healthy in 90 s: {said.stdout} {said.stderr}")
        time.sleep(0.2)


def processes():
    """The nodes of this cluster, by name."""
    found = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            words = path.read_text().split("\0")
        except OSError:
            continue
        for word in words:
            if words[1:3] == ["node", "run"] and word.startswith(f"{dev}/"):
                found[Path(word).parent.name] = int(path.parent.name)
    return found


def start(name, *args, **options):
    with open(home / f"{name}.out", "w") as out, open(home / f"{name}.err", "w") as err:
        clients.append(subprocess.Popen([kestrel, *map(str, args)], stdout=out, stderr=err, **options))
    return clients[-1]


class Writer:
    def __init__(self, name, date):
        self.name, self.id, self.sent = name, f"{name}@{date}", []
        self.process = start(name, "append", "--json", "--writer", self.id, "--key", name, "--timeout", "0", stdin=subprocess.PIPE, bufsize=0)
        threading.Thread(target=self.feed, daemon=True).start()

    def feed(self):
        try:
            while True:
                burst = [f"{self.name} {len(self.sent) + i} {os.urandom(400).hex()}" for i in range(8)]
                self.sent += burst
                self.process.stdin.write(("\n".join(burst) + "\n").encode())
                time.sleep(0.1)
        except OSError:
            pass

    def acknowledged(self):
        return dict(zip((a["position"] for a in lines((home / f"{self.name}.out").read_text())), self.sent))


def read(*args):
    return [base64.b64decode(e["payload"]).decode() for e in lines(run("read", "--fresh", "--json", "--timeout", "45s", *args).stdout)]


def era(number, survivor, members, spare, before):
    writers = [Writer(f"w{number}-{i}", len(before)) for i in range(4)]
    follower = start(f"follower{number}", "read", "--follow", "--raw", "--timeout", "0")
    receipts, leaver, keeper = home / f"receipts{number}", *draw.sample(members, 2)
    time.sleep(1 + draw.random())
    run("append", "--receipts", receipts, text="early\n")
    os.kill(processes()[keeper], signal.SIGSTOP)
    time.sleep(0.1)
    shutil.copytree(dev / keeper / "data", home / "copy")
    os.kill(processes()[keeper], signal.SIGCONT)
    await_health()
    run("member", "replace", f"{leaver}={spare}", "--timeout", "90s")
    members[members.index(leaver)] = spare
    run("consortium", "anchor", "--dir", consortium, "--timeout", "45s")
    run("revoke", leaver, "--timeout", "45s")
    run("dev", "stop", leaver, "--dir", dev)
    time.sleep(1 + 2 * draw.random())
    run("append", "--receipts", receipts, text="late\n")
    for pid in processes().values():
        os.kill(pid, signal.SIGKILL)
    time.sleep(1)

    sources = ["--archive", archive]
    if survivor == "old disk":
        shutil.rmtree(dev / keeper / "data")
        shutil.move(home / "copy", dev / keeper / "data")
    shutil.rmtree(home / "copy", ignore_errors=True)
    for folder in dev.glob("*/data"):
        if survivor == "archive" or folder.parent.name != keeper:
            shutil.rmtree(folder)
    if survivor != "archive":
        sources += ["--keep", dev / keeper / "data"]
    seats = [run("node", "draw-seat", "--config", dev / name / "node.toml").stdout.strip() for name in members]
    plan = lines(run("consortium", "recover", "--json", "--dir", consortium, "--nodes", ",".join(seats), "--revoke", leaver,
                     "--give-up", "10m", *sources).stdout)[-1]
    say(f"era {number} from the {survivor}:", plan)
    era_starts.append(plan["next_position"])
    acknowledged = dict(enumerate(before))
    for writer in writers:
        acknowledged |= writer.acknowledged()
    for name in members + [replica]:
        run("node", "recover", "--config", dev / name / "node.toml", plan["recovery"])
    for name in members + [replica]:
        start(f"start-{name}", "dev", "start", name, "--dir", dev)
    await_health()

    for client in [follower] + [w.process for w in writers]:
        try:
            client.wait(45)
        except subprocess.TimeoutExpired:
            breach(f"{client.args[1]} went on for 45 s in the new era")
            client.kill()
    log = read()
    lost = sorted(p for p, payload in acknowledged.items() if log[p : p + 1] != [payload])
    say(f"{len(acknowledged)} acknowledged, {len(lost)} lost, from {lost[:1]}; the log has {len(log)}")
    if lost and lost[0] < plan["may_be_lost_from"]:
        breach(f"position {lost[0]} is lost, below the stated {plan['may_be_lost_from']}")
    for path in receipts.glob("*.json"):
        receipt = json.loads(path.read_text())
        kept = log[receipt["position"] :][:1] == [base64.b64decode(receipt["entry"]["payload"]).decode()]
        verdict = run("verify", "--genesis", genesis, "--era", plan["recovery"], path, must=False)
        say(f"receipt {path.name}: kept {kept}; exit {verdict.returncode}: {(verdict.stdout + verdict.stderr).strip()[-160:]!r}")
        if verdict.returncode == 0 and not kept:
            breach(f"the receipt {path.name} of a lost entry passed")

    # Each writer sends everything again. Every answer must be true of the new era.
    answers = {}
    for writer in writers:
        again = run("append", "--json", "--writer", writer.id, "--key", writer.name, "--timeout", "45s", text="\n".join(writer.sent) + "\n", must=False)
        if again.returncode:
            say(f"{writer.id} sent again: exit {again.returncode}: {again.stderr.strip()[-300:]}")
        answers |= dict(zip((a["position"] for a in lines(again.stdout)), writer.sent))
    log = read()
    if wrong := [p for p, payload in answers.items() if log[p : p + 1] != [payload]]:
        breach(f"a resend was given position {wrong[0]}, which holds another entry")
    for writer in writers:
        own = [payload for payload in log if payload.startswith(writer.name + " ")]
        if own != writer.sent[: len(own)]:
            breach(f"{writer.id}'s entries are not in the log once and in order")
    for name in members + [replica]:
        if read("--node", name) != log:
            breach(f"{name} serves another log")
    say(f"{len(answers)} resends answered; {len(log)} entries read at each node")
    return log


(home / "archive").mkdir(parents=True)
try:
    run("dev", "up", "--dir", dev, "--acceptors", 5, "--spares", 3, "--replicas", 1, "--archive", archive, "--retain", "2MB")
    members, log = [f"n{i}" for i in range(1, 6)], []
    for number, survivor in enumerate(draw.sample(["disk", "old disk", "archive"], 3), 1):
        spare = f"n{5 + number}"
        if number > 1:
            run("node", "recover", "--config", dev / spare / "node.toml", consortium / f"recovery-{number - 1}")
            run("dev", "start", spare, "--dir", dev)
        await_health()
        log = era(number, survivor, members, spare, log)
    run("dev", "down", "--dir", dev)
    sources = ["--json", "--genesis", genesis, *dev.glob("*/data"), home / "archive"]
    # What a recovery gave up counts as a fork that has been recovered. A live folder may have some of that, but only in kept/before-era-*.
    verdict = lines(run("audit", *sources, must=False).stdout)[-1]
    say("audit of the live folders:", verdict)
    if verdict["named"] or verdict["fork"] is not False and not (verdict.get("recovered") and verdict["position"] in era_starts):
        breach("the audit of the live folders names a node, is not decided, or finds a fork that no recovery explains")
    given_up = [path.rename(home / f"given-up-{i}-{path.name}") for i, path in enumerate(list(dev.glob("*/data/kept/before-era-*")))]
    say("given up, and kept by nodes:", [path.name for path in given_up])
    if run("audit", *sources, must=False).returncode:
        breach("the audit of what was kept did not say that there is no fork")
    verdict = lines(run("audit", *sources, *given_up, *dev.glob("*/data.*"), *home.glob("receipts*"), must=False).stdout)[-1]
    say("audit:", verdict)
    if verdict["named"] or verdict["fork"] and not verdict["recovered"]:
        breach("the audit of what was given up names a node, or finds a fork that no recovery explains")
finally:
    for client in clients:
        client.kill()
    for pid in processes().values():
        os.kill(pid, signal.SIGKILL)
say(f"{len(broken)} broken")
sys.exit(bool(broken))
