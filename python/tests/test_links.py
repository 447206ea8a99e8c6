"""Linked keys, on a real cluster."""

import json
import unittest
from typing import Any

import kestrel
from kestrel.client import Progress
from kestrel.files import json_mark

from .cluster import HANG_SECONDS, Cluster, needs_cluster
from .test_client import intercept

WHO = {"user": "clerk", "reason": "checked", "timeout": HANG_SECONDS}


class MarkTest(unittest.TestCase):
    def test_a_charts_mark_has_two_texts(self) -> None:
        for shown, kept in ("L5120", "4611686018427387904:5120"), ("L2:7", "4611686018427387906:7"):
            mark = json_mark(shown)
            self.assertEqual((str(mark), mark.numbers(), json_mark(kept)), (shown, kept, mark))
        for text in "L", "LL5", "L0:5", "l5", "L4611686018427387904:5":
            with self.assertRaises(kestrel.Invalid):
                json_mark(text)


@needs_cluster
class LinkTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = Cluster(self.addCleanup)
        self.client = self.enterContext(kestrel.Client(self.cluster.profile))
        self.writer = self.client.writer(timeout=HANG_SECONDS)
        self.writer.append(b"warfarin", key="a", timeout=HANG_SECONDS)

    def chart(self, key: str, **options: Any) -> str:
        history = self.client.lookup(key, timeout=HANG_SECONDS, **options)
        return " ".join([*(r.entry.key for r in history.receipts), str(history.as_of)])

    def assert_refused(self, want: str, call: Any, *args: Any, **options: Any) -> None:
        with self.assertRaises(kestrel.Refused) as refused:
            call(*args, **options)
        self.assertEqual(refused.exception.reason, want)

    def test_a_link_makes_one_chart_and_its_undo_is_exact(self) -> None:
        client = self.client
        self.assert_refused("LINK_REFUSED", client.link, "x", "y", **WHO)
        self.assert_refused("LINK_NONE", client.unlink, "a", "b", **WHO)
        linked = client.link("a", "b", **WHO)
        self.assertEqual([kestrel.link_half(r) for r in linked.receipts], [(1, False), (1, False)])
        self.assertEqual(client.link("b", "a", **WHO), (1, []))
        self.assertEqual(self.chart("b"), "a a b L3")
        self.assert_refused("REASON_ABANDONED", self.chart, "b", start=1)
        self.assertEqual(self.chart("b", start=1, across_links=True), "a b L3")

        with self.assertRaises(kestrel.ConditionFailed):
            self.writer.append(b"apixaban", key="b", unchanged_since=3, timeout=HANG_SECONDS)
        receipt = self.writer.append(b"note", key="b", unchanged_since=client.lookup("a", timeout=HANG_SECONDS).as_of, timeout=HANG_SECONDS)
        file = self.cluster.folder / "receipt.json"
        file.write_bytes(client.export(receipt))
        self.assertEqual(json.loads(file.read_bytes())["entry"]["unchanged_since"], f"{1 << 62}:3")  # as earlier verifiers can read it
        self.cluster.run("verify", "--genesis", self.cluster.dir / "genesis.json", file)

        self.assertEqual(client.unlink("b", "a", **WHO).position, 4)
        self.assertEqual(client.unlink("a", "b", **WHO), (4, []))
        self.assertEqual((self.chart("a"), self.chart("b")), ("a a a 6", "b b b 6"))
        self.assert_refused("LINK_UNDONE", client.link, "a", "b", **WHO)
        self.assertEqual(client.link("a", "b", again=True, **WHO).position, 6)

    def test_an_unfinished_lookup_begins_again_after_a_link(self) -> None:
        self.client.link("a", "b", **WHO)
        self.client._unfinished[0, "b", ""] = dict.fromkeys(("n1", "n2", "n3"), Progress(0, 1, [], 0))  # b alone had nothing before position 1
        self.assertEqual(self.chart("b"), "a a b L3")

    def test_one_hospital_cannot_hide_a_link(self) -> None:
        lied = []

        def hide_once(answer: dict[str, Any], node: Any) -> dict[str, Any]:
            if node.name == "n1" or lied and node.name not in lied:
                return answer
            lied.append(node.name)
            return answer | {"chart": None, "selections": [], "as_of": "3"}

        self.client.link("a", "b", **WHO)
        intercept(self.client, "Lookup", hide_once)
        history = self.client.lookup("b", timeout=HANG_SECONDS)
        self.assertEqual((len(history.receipts), len(history.chart.keys)), (3, 2))
        self.assertNotIn(history.second_source, lied)

    def test_a_node_that_knows_no_links_is_asked_without_them(self) -> None:
        call = self.client._nodes.call

        def older(node: Any, method: str, request: dict[str, Any], *args: Any, **options: Any) -> Any:
            if "links" in request:
                raise kestrel.Refused("invalid_argument", 'want a JSON object of the request\'s fields (line 1:2): unknown field "links"', {})
            return call(node, method, request, *args, **options)

        self.client._nodes.call = older
        self.assertEqual(self.chart("a"), "a 1")
