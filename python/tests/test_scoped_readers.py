"""Followers and consumers whose key is not given every entry."""

import shutil
import threading
import time
import unittest
from unittest import mock

import kestrel

from .cluster import HANG_SECONDS, HOSPITAL, Cluster, needs_cluster, wait_until


@needs_cluster
class ScopedReadersTest(unittest.TestCase):
    def setUp(self):
        self.cluster = Cluster(self.addCleanup, "--spares", "0")
        self.scoped = self.enrol("standby", HOSPITAL, "reader,writer,scoped")
        self.other = self.enrol("ward", "hospital-02", "writer")
        self.write(self.other, "bob", "bob")

    def enrol(self, name, hospital, rights):
        folder, consortium = self.cluster.folder / name, self.cluster.dir / "consortium"
        self.cluster.run("profile", "init", "--dir", folder, "--name", name)
        self.cluster.run("consortium", "enrol", "--dir", consortium, "--hospital", hospital, "--rights", rights,
                         f"--whole-log={'scoped' not in rights}", folder / "request.json")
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
        [before] = self.write(self.scoped, "ann")
        for step in ("down", "restore", "up"):
            self.cluster.dev(step)
        [after] = self.write(self.scoped, "ann")
        receipts = [next(self.scoped.follow(position, HANG_SECONDS)) for position in (before, after)]
        both = kestrel.client.Page(receipts, after + 1, receipts[1].commit)  # a scoped node's page can span two eras
        with mock.patch.object(self.scoped, "_await_page", return_value=both), self.assertRaises(kestrel.NewEra) as raised:
            list(self.scoped.follow(0, HANG_SECONDS))
        self.assertEqual(raised.exception.position, after)

    def test_a_consumer_that_is_owed_nothing_saves_its_place_before_that_is_discarded(self):
        self.other.writer().append_batch([b"order"] * 100, HANG_SECONDS)
        consumer = kestrel.Consumer(self.scoped, "pharmacy", start=102)
        with mock.patch.object(self.scoped, "_is_discarded", return_value=True):
            running = threading.Thread(target=consumer.run, args=[self.fail], daemon=True)
            running.start()
            self.addCleanup(running.join)
            self.addCleanup(consumer.stop)
            wait_until(lambda: (lag := consumer.lag()) and lag.shards and not consumer._instance._record.instances[0].due)
            self.other.writer().append_batch([b"order"] * 30, HANG_SECONDS)
            wait_until(lambda: consumer._instance._record.shards[0].next > 120)
        self.assertFalse(self.scoped._is_discarded(0, "any", HANG_SECONDS))

    def test_a_follower_that_is_behind_leaves_a_slow_node(self):
        asked = []

        def page(node, before, *_, **__):
            asked.append(node)
            if node is asked[0]:
                time.sleep(1.1 * kestrel.client.LAGGING_PAGE_SECONDS)
            return kestrel.client.Page([], before.next + (1 if node is asked[0] else 1000), None, 1 << 40)

        last = kestrel.client.Page([], 0, None)
        with mock.patch.object(self.scoped, "_whole_page", page):
            for _ in range(4):
                last = self.scoped._await_page(last, HANG_SECONDS)
        self.assertIsNot(asked[-1], asked[0])
