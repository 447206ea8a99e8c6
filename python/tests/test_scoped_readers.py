"""Followers and consumers whose key is not given every entry."""

import json
import shutil
import threading
import unittest

import kestrel

from .cluster import HANG_SECONDS, HOSPITAL, Cluster, needs_cluster, wait_until


@needs_cluster
class ScopedReadersTest(unittest.TestCase):
    def setUp(self):
        self.cluster = Cluster(self.addCleanup, "--spares", "0", "--scoped", "1")
        self.scoped = self.enrol("standby", HOSPITAL, "reader,writer,scoped")
        self.other = self.enrol("ward", "hospital-02", "writer")
        self.write(self.other, "bob", "bob")

    def enrol(self, name, hospital, rights):
        folder, consortium = self.cluster.folder / name, self.cluster.dir / "consortium"
        self.cluster.run("profile", "init", "--dir", folder, "--name", name)
        self.cluster.run("consortium", "enrol", "--dir", consortium, "--hospital", hospital, "--rights", rights, folder / "request.json")
        shutil.copytree(consortium / "issued" / name, folder, dirs_exist_ok=True)
        return self.enterContext(kestrel.Client(folder / "profile.toml"))

    def write(self, client, *keys):
        writer = client.writer(timeout=HANG_SECONDS)
        return [writer.append(b"order", key, timeout=HANG_SECONDS).position for key in keys]

    def start_and_stop(self, client):
        consumer = kestrel.Consumer(client, "pharmacy")
        running = threading.Thread(target=consumer.run, args=[lambda _: None], daemon=True)
        running.start()
        wait_until(lambda: (lag := consumer.lag()) and lag.shards)
        consumer.stop()
        wait_until(lambda: not running.is_alive())

    def test_a_new_consumer_that_is_owed_nothing_starts_and_stops(self):
        self.start_and_stop(self.scoped)

    def test_it_cannot_join_a_consumer_of_the_whole_log(self):
        self.start_and_stop(self.enterContext(kestrel.Client(self.cluster.profile)))
        self.write(self.other, "bob")
        self.write(self.scoped, "ann")
        with self.assertRaisesRegex(ValueError, "This key is scoped"):
            kestrel.Consumer(self.scoped, "pharmacy").run(self.fail)

    def test_a_follower_is_told_where_to_go_on_after_an_old_restore(self):
        client = self.enterContext(kestrel.Client(json.loads(self.cluster.dev("status", "--json"))["scoped"][0]["profile"]))
        [before] = self.write(client, "ann")
        for step in ("down", "restore", "up"):
            self.cluster.dev(step)
        [after] = self.write(client, "ann")
        next(client.follow(after, HANG_SECONDS))  # so that its node has both eras for one page
        follower = client.follow(0, HANG_SECONDS)
        self.assertEqual(next(follower).position, before)
        with self.assertRaises(kestrel.NewEra) as raised:
            next(follower)
        self.assertEqual(raised.exception.position, after)
