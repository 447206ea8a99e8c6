"""A consortium that is enrolled by hand. Node nK and operator opK are of hospital hK."""
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

KESTREL = os.environ["KESTREL_BINARY"]


def until(what, test):
    stop = time.monotonic() + 120
    while not (got := test()):
        assert time.monotonic() < stop, f"it never happened that {what}"
        time.sleep(0.2)
    return got


class Consortium:
    def __init__(self, test, spares=0, hospitals=None):
        self.test, self.nodes = test, {}
        self.dir = Path(test.enterContext(tempfile.TemporaryDirectory()))
        host = "127." + ".".join(str(random.randrange(2, 255)) for _ in range(3))  # so that its ports are its own
        names = [f"n{k}" for k in range(1, 4 + spares)]
        self.must("consortium found --dir c --name Test")
        for k, name in enumerate(names, 1):
            self.must(f"node init --dir {name} --name {name} --peer {host}:{6100 + k} --client {host}:{6200 + k}")
            settings = self.dir / name / "node.toml"
            settings.write_text(settings.read_text().replace('listen = ":', f'listen = "{host}:'))
            self.enrol(name, (hospitals or {}).get(name, f"h{k}"), "node,seat")
        self.must("consortium genesis --dir c --acceptors n1,n2,n3")
        for name in names:
            self.install(name)
        for k in 1, 2, 3:
            self.key(f"op{k}", f"h{k}", "operator,writer,reader")
        for group in [names[:3], *([name] for name in names[3:])]:
            self.start(*group)
            self.settle()

    def spawn(self, line, **streams):
        child = subprocess.Popen([KESTREL, *line.split()], cwd=self.dir, stderr=subprocess.STDOUT, **streams)
        self.test.addCleanup(child.wait)
        self.test.addCleanup(child.kill)
        return child

    def run(self, line, key="op1", text=b""):
        """Returns a command's exit code and output."""
        line += f" --profile {key}/profile.toml" if key else ""
        child = self.spawn(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        output = child.communicate(text, timeout=150)[0].decode()
        return child.returncode, output

    def must(self, line, key=None, text=b""):
        code, output = self.run(line, key, text)
        assert code == 0, f"{line}: {output}"
        return output

    def enrol(self, name, hospital, rights):
        self.must(f"consortium enrol --dir c --hospital {hospital} --new-hospital {name}/request.json --rights {rights} "
                  f"--whole-log={'scoped' not in rights}")

    def install(self, name):
        shutil.copytree(self.dir / "c/issued" / name, self.dir / name, dirs_exist_ok=True)

    def key(self, name, hospital, rights):
        self.must(f"profile init --dir {name} --name {name}")
        self.enrol(name, hospital, rights)
        self.install(name)

    def start(self, *names):
        for name in names:
            self.nodes[name] = self.spawn(f"node run --config {name}/node.toml", stdout=subprocess.DEVNULL)

    def kill(self, *names):
        for name in names:
            self.nodes[name].kill()
            self.nodes.pop(name).wait()

    def status(self):
        lines = self.run("status --json --timeout 10s")[1].splitlines()
        return next((json.loads(line) for line in lines if line.startswith("{")), {})

    def settle(self):
        """Waits until the log is healthy with every node that runs, and returns that status."""
        def ready():
            status = self.status()
            return status.get("healthy") and set(self.nodes) <= {m["name"] for m in status["members"]} and status
        return until("the log was healthy", ready)

    def begin_to_replace(self, old, new, key="op1"):
        """Returns the command, once the log has its request."""
        command = self.spawn(f"member replace {old}={new} --profile {key}/profile.toml", stdout=subprocess.DEVNULL)
        until(f"{old} was to leave",
              lambda: any(m["name"] == old and m["standing"] != "serving" for m in self.status().get("members", [])))
        return command
