"""What the client takes from a node, with the connection faked."""

import http.client
import io
import json
import math
import threading
import time
import unittest
from types import SimpleNamespace

from kestrel.encoding import Invalid
from kestrel.nodes import DISCOVERY_SECONDS, MAX_ANSWER_BYTES, WORD_SECONDS, Node, Nodes

MAX_SPAN_BYTES = 64 << 20  # docs/design/protocol.md


def exchange(body):
    """Has a node answer ReadPage with the body."""
    head = f"HTTP/1.1 200 OK\r\nContent-Length: {len(body)}\r\n\r\n".encode()
    response = http.client.HTTPResponse(SimpleNamespace(makefile=lambda mode: io.BytesIO(head + body)))
    response.begin()
    connection = SimpleNamespace(sock=SimpleNamespace(settimeout=lambda seconds: None),
                                 request=lambda *args: None, getresponse=lambda: response, close=lambda: None)
    nodes = Nodes(SimpleNamespace(remembered=list, addresses=[], hospital="north", tls=SimpleNamespace()), None)
    return nodes._exchange(Node("address", "n1", "south"), connection, "ReadPage", {}, 1, own=False, among=None)


class AnswerTest(unittest.TestCase):
    def test_a_page_of_the_largest_span_is_taken(self):
        entries, proofs = "A" * (MAX_SPAN_BYTES * 4 // 3), "A" * (4 << 20)
        self.assertEqual(len(exchange(json.dumps([entries, proofs]).encode())), 2)

    def test_an_answer_is_still_bounded(self):
        with self.assertRaises(Invalid):
            exchange(bytes(MAX_ANSWER_BYTES + 1))


class DiscoveryTest(unittest.TestCase):
    def test_the_first_answer_is_followed_at_once(self):
        """The profile has the own node, and then many that are gone."""
        acceptors = {"a1:1": "south", "a2:1": "east"}
        addresses = ["own:1", *(f"gone{i}:1" for i in range(100))]
        nodes = Nodes(SimpleNamespace(remembered=list, addresses=addresses, hospital="north", remember=lambda addresses: None), None)
        hospitals, silent = {"own:1": "north", **acceptors}, []
        members = [{"name": address, "client_address": address, "hospital": hospital, "barred": False, "standing": "STANDING_SERVING",
                    "acceptor": address != "own:1", "voting": address != "own:1", "replica": address == "own:1", "gateway_only": False}
                   for address, hospital in hospitals.items()]

        def call(node, method, request, seconds):
            if node.address != "own:1" and node.address not in acceptors:
                silent.append(node)
                raise TimeoutError
            node.name, node.hospital = node.address, hospitals[node.address]
            return {"members": members, "leader": "a1:1"}

        nodes.call = call
        nodes._discover(0, math.inf)
        self.assertEqual({witness.sender for witness in nodes._witnesses}, set(acceptors))
        self.assertLessEqual(len(silent), 2)

    def test_a_drained_node_comes_after_its_hospitals_other(self):
        hospitals = {"own1:1": "north", "own2:1": "north", "a1:1": "south", "a2:1": "east"}
        nodes = Nodes(SimpleNamespace(remembered=list, addresses=list(hospitals), hospital="north", remember=lambda addresses: None), None)
        members = [{"name": address, "client_address": address, "hospital": hospital, "barred": False, "standing": "STANDING_SERVING",
                    "acceptor": hospital != "north", "voting": hospital != "north", "replica": hospital == "north", "gateway_only": False}
                   for address, hospital in hospitals.items()]

        def call(node, method, request, seconds):
            node.name, node.hospital = node.address, hospitals[node.address]
            return {"members": members, "leader": "a1:1"}

        def first():
            nodes._discover(0, math.inf)
            return nodes.retry(lambda node, seconds: node.address, 1, own=True)

        nodes.call = call
        self.assertEqual(first(), "own1:1")  # a node of an earlier release lists no lease
        members[0]["drained_until_ms"], members[1]["drained_until_ms"] = "1800000000000", "0"
        self.assertEqual(first(), "own2:1")
        members[0]["drained_until_ms"], members[1]["drained_until_ms"] = "0", "1800000000000"
        self.assertEqual(first(), "own1:1")

    def test_a_nodes_word_lapses_once_no_acceptor_lists_it(self):
        hospitals = {"own:1": "north", "a1:1": "south", "a2:1": "east"}
        reached = set(hospitals)
        profile = SimpleNamespace(remembered=list, addresses=list(hospitals), hospital="north", remember=lambda addresses: None)
        nodes = Nodes(profile, lambda node, seconds: {"a1:1": "south", "a2:1": "east"})
        members = [{"name": address, "client_address": address, "hospital": hospital, "barred": False, "standing": "STANDING_SERVING",
                    "acceptor": address != "own:1", "voting": address != "own:1", "replica": address == "own:1", "gateway_only": False}
                   for address, hospital in hospitals.items()]

        def call(node, method, request, seconds):
            if node.address not in reached:
                raise TimeoutError
            node.name, node.hospital = node.address, hospitals[node.address]
            return {"members": members, "leader": "a1:1"}

        def has_word():
            nodes._discover(0, math.inf)
            return nodes.has_own_word(nodes._known["own:1"], 1)

        nodes.call = call
        self.assertTrue(has_word())
        reached.intersection_update({"own:1"})
        self.assertTrue(has_word())
        nodes._witnessed_at -= WORD_SECONDS + 1
        self.assertFalse(has_word())
        reached.update(hospitals)
        self.assertTrue(has_word())

        nodes._witnessed_at -= WORD_SECONDS + 1  # as if a discovery had failed just before the lapse
        nodes._discovered_at -= 2
        self.assertFalse(nodes.has_own_word(nodes._known["own:1"], 1))
        nodes._discover(DISCOVERY_SECONDS, math.inf)
        self.assertTrue(nodes.has_own_word(nodes._known["own:1"], 1))

    def test_silent_addresses_before_the_first_live_one_are_asked_together(self):
        addresses = [*(f"gone{i}:1" for i in range(20)), "own:1"]
        nodes = Nodes(SimpleNamespace(remembered=list, addresses=addresses, hospital="north"), None)
        together, in_turn = threading.Event(), []

        def call(node, method, request, seconds):
            if node.address == "own:1":
                together.set()
                node.name, node.hospital = "own", "north"
                return {"members": [], "leader": ""}
            if threading.current_thread() is threading.main_thread() and not together.is_set():
                in_turn.append(node)
            raise TimeoutError

        nodes.call = call
        nodes._discover(0, math.inf)
        self.assertTrue(together.is_set())
        self.assertEqual(len(in_turn), 1)

    def test_a_second_opinion_comes_first_from_another_hospital(self):
        nodes = Nodes(SimpleNamespace(remembered=list, addresses=[], hospital="north"), None)
        nodes._known = {name: Node(name, name, hospital) for name, hospital in (("r1", "north"), ("r2", "north"), ("a1", "south"))}
        nodes._discovered_at = time.monotonic() + 3600
        self.assertEqual(nodes.retry(lambda node, seconds: node.name, 60, avoid=nodes._known["r1"]), "a1")
        nodes._known["a1"].failed_at = time.monotonic() + 3600  # so it is in back-off, however slow the test is
        self.assertEqual(nodes.retry(lambda node, seconds: node.name, 60, avoid=nodes._known["r1"]), "r2")
