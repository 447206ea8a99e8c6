"""A real cluster of separate processes, for the client's tests."""

import os
import shutil
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

KESTREL = os.environ.get("KESTREL_BINARY")
HANG_SECONDS = 120  # only to end a test that has failed
HOSPITAL = "hospital-01"  # that of a development cluster's profile, and of its node n1

needs_cluster = unittest.skipUnless(KESTREL, "set KESTREL_BINARY to the path of the kestrel program")


def wait_until(condition):
    deadline = time.monotonic() + HANG_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise AssertionError("the condition never came true")
        time.sleep(0.02)


def free_address(host):
    with socket.create_server((host, 0)) as listener:
        return f"{host}:{listener.getsockname()[1]}"


class Cluster:
    """Three acceptors, n1 to n3, and the spares n4 and n5. The caller's add_cleanup ends it."""

    def __init__(self, add_cleanup, *flags):
        self._add_cleanup = add_cleanup
        self.folder = Path(tempfile.mkdtemp(prefix="kestrel-python-"))
        self.dir = self.folder / "log"
        self.profile = self.dir / "profile.toml"
        add_cleanup(shutil.rmtree, self.folder)
        add_cleanup(self.dev, "down")
        self.dev("up", "--acceptors", "3", "--spares", "2", *flags)

    def run(self, *args, check=True):
        done = subprocess.run([KESTREL, *args], capture_output=True, text=True, timeout=HANG_SECONDS,
                              env={**os.environ, "KESTREL_PROFILE": str(self.profile)})
        if check and done.returncode:
            raise AssertionError(f"kestrel {args} failed: {done.stdout}{done.stderr}")
        return done.stdout

    def dev(self, *args):
        return self.run("dev", *args, "--dir", self.dir)

    def add_own_node(self, name, host, *flags):
        """Starts a node of the profile's hospital, on a loopback address of its own. Returns its process."""
        folder, consortium = self.folder / name, self.dir / "consortium"
        peer = client = free_address(host)
        while client == peer:
            client = free_address(host)
        self.run("node", "init", "--dir", folder, "--name", name, "--replace-after", "0s", *flags,
                 "--peer", peer, "--peer-listen", peer, "--client", client, "--client-listen", client)
        self.run("consortium", "enrol", "--dir", consortium, "--hospital", HOSPITAL,
                 "--rights", "node,seat", folder / "request.json")
        shutil.copytree(consortium / "issued" / name, folder, dirs_exist_ok=True)
        with open(folder / "log", "w") as log:
            process = subprocess.Popen([KESTREL, "node", "run", "--config", folder / "node.toml"], stderr=log)
        self._add_cleanup(process.wait)
        self._add_cleanup(process.kill)
        return process

    def profile_of(self, addresses):
        """Returns a copy of the profile that knows only some addresses, and remembers nothing yet."""
        lines = [line for line in self.profile.read_text().splitlines() if not line.startswith("addresses")]
        with tempfile.NamedTemporaryFile("w", dir=self.dir, suffix=".toml", delete=False) as file:
            file.write("\n".join([*lines, f"addresses = {addresses}"]))
        return file.name
