"""Slow name servers, silent addresses and forgotten connections, with the network faked."""

import socket
import threading
import unittest
from types import SimpleNamespace
from unittest import mock

from kestrel import dial
from kestrel.nodes import Node, Nodes


class DialTest(unittest.TestCase):
    def setUp(self) -> None:
        self.over = threading.Event()
        self.addCleanup(self.over.set)
        self.answer = list
        for patch in mock.patch.object(dial, "_resolve", self.resolve), mock.patch.object(socket, "create_connection", self.reach):
            patch.start()
            self.addCleanup(patch.stop)

    def resolve(self, host: str, flags: int = 0) -> list[str]:
        if flags:
            raise socket.gaierror(socket.EAI_NONAME, "not a number")
        return self.answer()

    def reach(self, place: tuple[str, int], seconds: float) -> str:
        if place[0] == "silent":
            self.over.wait()
        if place[0] in ("silent", "refusing"):
            raise ConnectionRefusedError
        return place[0]

    def test_every_address_is_tried(self) -> None:
        self.answer = lambda: ["silent", "refusing", "live"]
        self.assertEqual(dial.connect("raced.test", 7400, 1), "live")
        self.answer = lambda: ["refusing", "refusing"]
        self.assertRaises(ConnectionRefusedError, dial.connect, "down.test", 7400, 1)

    def test_the_last_address_serves_while_name_servers_are_silent(self) -> None:
        self.answer = lambda: ["live"]
        dial.connect("slow.test", 7400, 1)
        self.answer = lambda: self.over.wait() and ["moved"]
        self.assertEqual(dial.connect("slow.test", 7400, 1), "live")

    def test_only_a_name_that_is_withdrawn_is_forgotten(self) -> None:
        with mock.patch.object(dial, "HEAD_START_SECONDS", 600):
            self.answer = lambda: ["live"]
            dial.connect("gone.test", 7400, 1)
            self.answer = mock.Mock(side_effect=socket.gaierror(socket.EAI_AGAIN, "try again"))
            self.assertEqual(dial.connect("gone.test", 7400, 1), "live")
            self.answer = mock.Mock(side_effect=socket.gaierror(socket.EAI_NONAME, "no such name"))
            self.assertRaises(socket.gaierror, dial.connect, "gone.test", 7400, 1)


class PoolTest(unittest.TestCase):
    def test_one_silent_connection_condemns_every_idle_one(self) -> None:
        nodes = Nodes(SimpleNamespace(remembered=list, addresses=["a:1", "b:1"], hospital="north"), None)
        known: list[Node] = list(nodes._known.values())
        forgotten = [mock.Mock(**{"getresponse.side_effect": TimeoutError}) for _ in range(6)]
        known[0].idle, known[1].idle = forgotten[:3], forgotten[3:]
        self.assertRaises(TimeoutError, nodes.call, known[0], "Members", {}, 1)
        self.assertEqual([node.idle for node in known], [[], []])
        self.assertTrue(all(connection.close.called for connection in forgotten))
