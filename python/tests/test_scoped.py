"""A scoped key on a real cluster: at its own node, and then without it."""

import base64
import hashlib
import itertools
import json
import math
import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

import kestrel

from .cluster import HANG_SECONDS, Cluster, needs_cluster, wait_until


@needs_cluster
class ScopedTest(unittest.TestCase):
    flags: tuple[str, ...] = ()

    def setUp(self) -> None:
        self.cluster = Cluster(self.addCleanup, "--scoped", "1", "--spares", "0", *self.flags)
        self.scoped = json.loads(self.cluster.dev("status", "--json"))["scoped"][0]
        self.client = self.enterContext(kestrel.Client(self.scoped["profile"]))
        own = self.client.writer(timeout=HANG_SECONDS)
        other = self.enterContext(kestrel.Client(self.cluster.profile)).writer(timeout=HANG_SECONDS)
        for writer, key in [(other, "ann"), (own, "ann"), (other, "bob"), (other, "ann"), (own, "cy"), (other, "bob")]:
            writer.append(b"order", key, timeout=HANG_SECONDS)

    def follow(self, start: int, count: int) -> list[int]:
        return [r.position for r in itertools.islice(self.client.follow(start, HANG_SECONDS), count)]

    def lookup(self, key: str, **options: object) -> list[int]:
        return [r.position for r in self.client.lookup(key, timeout=HANG_SECONDS, **options).receipts]

    def assert_reads(self) -> None:
        self.assertEqual(self.follow(0, 3), [1, 3, 4])
        self.assertEqual(self.lookup("ann", start=1), [1, 3])
        self.assertEqual(self.lookup("bob", user="nurse", purpose="admission"), [2, 5])
        self.assertEqual(self.lookup("ann", user="nurse", purpose="admission"), [0, 1, 3])
        for key in "ann", "bob":
            with self.assertRaisesRegex(kestrel.Refused, "REASON_OUT_OF_SCOPE"):
                self.lookup(key)

    def assert_consumes(self) -> None:
        got: list[int] = []
        consumer = kestrel.Consumer(self.client, "ward", shards=1)
        with ThreadPoolExecutor() as pool:
            running = pool.submit(consumer.run, lambda delivery: got.append(delivery.position))
            try:
                wait_until(lambda: running.done() or len(got) >= 3 and consumer.lag().entries == 0)
            finally:
                consumer.stop()
        running.result()
        self.assertEqual(list(dict.fromkeys(got)), [1, 3, 4])

    def assert_cannot_hide(self, liar: str) -> None:
        def hiding(node, method, *args, **options):
            answer = call(node, method, *args, **options)
            if node.name == liar and answer.get("selection"):
                answer["selection"]["packs"] = []
            return answer

        call = self.client._nodes.call
        with mock.patch.object(self.client._nodes, "call", hiding):
            page = self.client._await_page(kestrel.client.Page([], 3, None), HANG_SECONDS)
            while page.next == 3:
                page = self.client._await_page(page, HANG_SECONDS)
        self.assertEqual([r.position for r in page.receipts[:1]], [3])

    def test_no_others_are_believed_against_the_own_node_that_an_entry_is_owed(self) -> None:
        lacked = {"position": "3", "keyHash": base64.b64encode(hashlib.sha256(b"ann").digest()[:16]).decode()}
        nodes = self.client._nodes
        exchange, back_off = nodes._exchange, nodes.back_off
        told: list[str] = []
        rejected: list[str] = []
        most_lies: float = 3

        def hiding(node, connection, method, request, *args):
            if node.name == self.scoped["node"] and method in ("Lookup", "ReadPage"):
                with mock.patch("kestrel.nodes.failure_of", return_value={"lacked": lacked}), self.assertRaises(kestrel.Refused):
                    exchange(node, connection, method, {"no such field": 1}, *args)
                told.append(method)
                raise kestrel.nodes.TryAnother("no source gives an entry")
            answer = exchange(node, connection, method, request, *args)
            if len(rejected) >= most_lies:  # the lie ends at a count, and not at a deadline that a busy machine could miss
                return answer
            if answer.get("selection"):
                answer["selection"]["packs"] = []
            return answer | {"selections": []}

        def counting(node: kestrel.nodes.Node, fault: Exception) -> str:
            problem = back_off(node, fault)
            if "knows to be owed" in problem:
                rejected.append(problem)
            return rejected[-1] if rejected else problem  # on a busy machine a timeout may follow, which must not hide it

        def is_refused() -> bool:
            rejected.clear()
            with self.assertRaises(kestrel.Unavailable) as raised:
                self.client.lookup("ann", start=1, timeout=3)
            return "knows to be owed" in str(raised.exception)

        with mock.patch.object(nodes, "_exchange", hiding), mock.patch.object(nodes, "back_off", counting):
            wait_until(lambda: self.lookup("ann", start=1) is not None and told)  # a client may pass its node over, if that is slow
            rejected.clear()
            self.assertEqual(self.lookup("ann", start=1), [1, 3])
            self.assertGreaterEqual(len(rejected), 3)
            rejected.clear()
            page = kestrel.client.Page([], 3, None)
            while page.next == 3:
                page = self.client._await_page(page, HANG_SECONDS)
            self.assertEqual([r.position for r in page.receipts[:1]], [3])
            self.assertGreaterEqual(len(rejected), 3)
            most_lies = math.inf
            wait_until(is_refused)
            with self.assertRaises(kestrel.Unavailable):
                self.client._await_page(kestrel.client.Page([], 3, None), 3)
        self.assertEqual(self.lookup("ann", start=1), [1, 3])

    def test_it_gets_what_it_is_owed_with_its_node_and_without(self) -> None:
        self.assert_reads()
        self.assert_consumes()
        self.cluster.dev("stop", self.scoped["node"])
        self.assert_reads()
        for liar in ("n1", "n2", "n3"):
            self.assert_cannot_hide(liar)


@needs_cluster
class LightTest(unittest.TestCase):
    def test_it_follows_looks_up_and_consumes_at_a_light_node(self) -> None:
        story = ScopedTest()
        story.flags = ("--light", "--acceptors", "3")
        self.addCleanup(story.doCleanups)
        story.setUp()
        story.assert_reads()
        story.assert_consumes()


@needs_cluster
class NoOwnNodeTest(unittest.TestCase):
    def test_no_two_acceptors_can_hide_an_entry_though_one_is_named(self) -> None:
        cluster = Cluster(self.addCleanup, "--scoped", "1", "--spares", "0", "--acceptors", "5")
        scoped = json.loads(cluster.dev("status", "--json"))["scoped"][0]
        for profile in scoped["profile"], cluster.profile:
            with kestrel.Client(profile) as writing:
                writing.writer(timeout=HANG_SECONDS).append(b"order", "ann", timeout=HANG_SECONDS)
        cluster.dev("stop", scoped["node"])
        for named in None, "n1":
            with self.subTest(named), kestrel.Client(scoped["profile"], trust_node=named) as client:
                self.assert_finds_both(client)

    def assert_finds_both(self, client: kestrel.Client) -> None:
        liars: set[str] = set()
        call = client._nodes.call

        def hiding(node: kestrel.nodes.Node, method: str, *args: Any, **options: Any) -> Any:
            answer = call(node, method, *args, **options)
            if method in ("Lookup", "ReadPage") and len(liars) < 2:  # the first two that answer
                liars.add(node.name)
            if node.name in liars and answer.get("selection"):
                answer["selection"]["packs"] = []
            return answer | {"selections": []} if node.name in liars else answer

        with mock.patch.object(client._nodes, "call", hiding):
            self.assertEqual([r.position for r in client.lookup("ann", timeout=HANG_SECONDS).receipts], [0, 1])
            liars.clear()
            page = kestrel.client.Page([], 1, None)
            while page.next == 1:
                page = client._await_page(page, HANG_SECONDS)
            self.assertEqual([r.position for r in page.receipts], [1])
