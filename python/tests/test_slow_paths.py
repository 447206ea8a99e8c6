"""Paths on which every answer takes long, with the nodes and the clock faked."""

import math
import unittest
from types import SimpleNamespace
from typing import Any
from unittest import mock

from kestrel.nodes import FIRST_TIMEOUT_SECONDS, WORD_SECONDS, Node, Nodes


class SlowPathTest(unittest.TestCase):
    def setUp(self) -> None:
        self.now = 0.0
        self.takes: dict[str, float] = {}
        clock = mock.patch("kestrel.nodes.time", SimpleNamespace(monotonic=lambda: self.now, sleep=self.sleep))
        clock.start()
        self.addCleanup(clock.stop)
        self.nodes: Any = Nodes(SimpleNamespace(remembered=list, addresses=["own:1"], hospital="north"), None)
        self.nodes.call = self.call

    def sleep(self, seconds: float) -> None:
        self.now += seconds

    def call(self, node: Node, method: str, _request: object, seconds: float) -> dict[str, Any]:
        self.sleep(min(seconds, self.takes[method]))
        if seconds < self.takes[method]:
            raise TimeoutError
        node.name, node.hospital = "own", "north"
        return {"members": [], "leader": ""}

    def ask(self, method: str, timeout: float) -> Any:
        return self.nodes.retry(lambda node, seconds: self.call(node, method, {}, seconds), timeout, own=True)

    def test_the_own_node_is_found_with_round_trips_of_three_seconds(self) -> None:
        self.takes = {"Members": 3, "Append": 3.5}
        self.assertTrue(self.ask("Append", 30))
        self.assertTrue(self.ask("Append", 5))  # as a consumer does

    def test_the_first_timeout_is_short_again_once_the_path_is_quick(self) -> None:
        self.takes = {"Members": 3, "Append": 3.5}
        self.ask("Append", 30)
        self.takes = {"Members": 0.1, "Append": 0.1}
        self.sleep(60)
        self.ask("Append", 30)
        self.assertEqual(self.nodes.first_timeout, FIRST_TIMEOUT_SECONDS)

    def test_silent_acceptors_do_not_lengthen_a_nodes_word(self) -> None:
        hospitals = {"own:1": "north", "a1:1": "south", "a2:1": "east", "a3:1": "west"}
        members = [{"name": address, "client_address": address, "hospital": hospital, "barred": False, "standing": "STANDING_SERVING",
                    "acceptor": address != "own:1", "voting": address != "own:1", "replica": address == "own:1", "gateway_only": False}
                   for address, hospital in hospitals.items()]
        answered: list[str] = []

        def call(node: Node, _method: str, _request: object, seconds: float) -> dict[str, Any]:
            if len(answered) == 2:  # the own node, and whichever acceptor was asked first
                self.sleep(seconds)
                raise TimeoutError
            answered.append(node.address)
            node.name, node.hospital = node.address, hospitals[node.address]
            return {"members": members, "leader": "a1:1"}

        nodes: Any = Nodes(SimpleNamespace(remembered=list, addresses=list(hospitals), hospital="north", remember=lambda _: None), None)
        nodes.call = call
        nodes._ranked = lambda: [nodes._known[address] for address in hospitals]
        nodes._discover(0, math.inf)  # the lists come at time 0
        self.assertEqual(self.now, 2 * FIRST_TIMEOUT_SECONDS)
        self.assertFalse(nodes._lapsed)
        self.now = WORD_SECONDS + 1
        self.assertTrue(nodes._lapsed)

    def test_a_gateway_on_a_thin_link_is_given_the_callers_time(self) -> None:
        self.takes = {"Members": 0.1, "Lookup": 20}
        self.assertTrue(self.ask("Lookup", 120))
