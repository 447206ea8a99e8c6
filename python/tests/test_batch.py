"""Batch appends against real clusters."""

import base64
import itertools
import json
import unittest
from typing import Any

import kestrel
from kestrel import Draft
from kestrel.nodes import Node, TryAnother

from .cluster import HANG_SECONDS, Cluster, needs_cluster, wait_until
from .test_client import facts, flip_last_bit, intercept, take

Answer = dict[str, Any]


def orders(count: int) -> list[bytes]:
    return [b"order %d" % number for number in range(count)]


@needs_cluster
class BatchTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = Cluster(cls.addClassCleanup)
        cls.verifier = kestrel.Verifier((cls.cluster.dir / "genesis.json").read_bytes())

    def setUp(self) -> None:
        self.client = self.enterContext(kestrel.Client(self.cluster.profile))
        self.writer = self.client.writer(timeout=HANG_SECONDS)
        self.start = self.client.end(HANG_SECONDS)

    def assert_log_is(self, receipts: list[kestrel.Receipt], payloads: list[bytes]) -> None:
        """Asserts that the receipts are for the payloads, and that the log has gained those entries and no other."""
        self.assertTrue([receipt.entry.payload for receipt in receipts] == payloads)
        self.assertEqual(self.client.end(HANG_SECONDS), self.start + len(payloads))
        self.assertTrue(facts(take(self.client.follow(self.start, HANG_SECONDS), len(payloads))) == facts(receipts))
        for receipt in receipts[:: max(1, len(receipts) // 5)]:
            self.verifier.verify(self.client.export(receipt))

    def test_a_batch_may_be_larger_than_one_call(self) -> None:
        drafts = [Draft(payload, "\0" * 255) for payload in orders(1100)] + [Draft(bytes([i]) * (1 << 20)) for i in range(4)]
        receipts = self.writer.append_batch(iter(drafts), HANG_SECONDS)
        receipts.append(self.writer.append(b"one more", timeout=HANG_SECONDS))
        self.assert_log_is(receipts, [draft.payload for draft in drafts] + [b"one more"])

    def test_an_invalid_entry_stops_the_whole_batch(self) -> None:
        self.assertRaises(ValueError, self.writer.append_batch, [b"order", b""])
        self.assertEqual(self.writer.append_batch([]), [])
        self.assertEqual((self.writer.next_sequence, self.writer.pending), (1, None))
        self.assert_log_is([], [])

    def test_nothing_lands_behind_a_failed_condition(self) -> None:
        key = self.id()
        with self.assertRaises(kestrel.ConditionFailed) as raised:
            self.writer.append_batch([Draft(b"won", key, self.start), b"note", Draft(b"lost", key, self.start), b"dispense it"], HANG_SECONDS)
        failed = raised.exception
        self.assertEqual((failed.winner, failed.refusal.entry.payload, self.writer.next_sequence), (self.start, b"lost", 4))
        self.verifier.verify(self.client.export(failed.refusal))
        self.assert_log_is(failed.receipts + self.writer.append_batch([b"next"], HANG_SECONDS), [b"won", b"note", b"next"])

    def test_an_interrupted_batch_holds_the_writer_until_it_is_resent(self) -> None:
        calls = itertools.count()

        def fail_part_way(answer: Answer, _: Node) -> Answer:
            if next(calls):
                raise kestrel.Unavailable("the test lost this answer")
            for proof in answer["acknowledgements"]:
                kept = sum(int(number) < 4 for number in proof["indexes"])
                proof.update({name: proof[name][:kept] for name in ("indexes", "pack_indexes", "paths", "shared")})
            answer["acknowledgements"] = [proof for proof in answer["acknowledgements"] if proof["indexes"]]
            answer["outcomes"][4:] = 6 * [{"failure": {"reason": "REASON_OUTCOME_UNKNOWN", "message": ""}}]
            return answer

        intercept(self.client, "AppendBatch", fail_part_way)
        self.assertRaises(kestrel.Unavailable, self.writer.append_batch, orders(10), HANG_SECONDS)
        self.assertEqual((self.writer.pending.payload, self.writer.next_sequence), (b"order 4", 5))
        self.assertRaisesRegex(kestrel.Error, "call resend", self.writer.append, b"another")
        self.assertRaisesRegex(kestrel.Error, "call resend", self.writer.append_batch, [b"another"])
        del self.client._nodes.call
        self.assert_log_is(self.writer.resend(HANG_SECONDS), orders(10))

    def test_a_restarted_system_sends_its_batch_again(self) -> None:
        payloads = orders(12)
        first = self.writer.append_batch(payloads[:2], HANG_SECONDS)
        saved = (self.writer.id, self.writer.next_sequence, self.writer.link)
        self.writer.append_batch(payloads[2:5], HANG_SECONDS)
        with self.assertRaisesRegex(kestrel.Refused, "REASON_CONFLICT"):
            self.client.writer(*saved).append_batch([payloads[2], b"another", payloads[4], b"behind another"], HANG_SECONDS)
        self.client.writer(*saved).append_batch(payloads[2:8], HANG_SECONDS)
        with_no_link = self.client.writer(*saved[:2])
        self.assert_log_is(first + with_no_link.append_batch(payloads[2:], HANG_SECONDS), payloads)

    def test_false_answers_are_not_believed(self) -> None:
        def edit(answer: Answer, name: str, change: Any) -> None:
            proof = answer["acknowledgements"][-1]
            proof[name] = change(proof[name])

        def lie_in_turn(answer: Answer, _: Node) -> Answer:
            if untold:
                untold.pop()(answer)
            return answer

        intercept(self.client, "AppendBatch", lie_in_turn)
        receipts = []
        lies = (lambda answer: edit(answer, "commit", flip_last_bit),
                lambda answer: edit(answer, "placement", lambda _: base64.b64encode(receipts[0].placement.write()).decode()),
                lambda answer: edit(answer, "commit", lambda _: base64.b64encode(receipts[0].commit.write()).decode()),
                lambda answer: edit(answer, "pack_indexes", lambda indexes: [*indexes[:-1], int(indexes[-1]) ^ 1]),
                lambda answer: edit(answer, "paths", lambda paths: [*paths[:-1], base64.b64encode(bytes(32)).decode()]),
                lambda answer: answer["acknowledgements"].clear(),
                lambda answer: answer["outcomes"].clear())
        for lie in lies:
            untold = [lie]
            receipts += self.writer.append_batch(orders(4), HANG_SECONDS)
            self.assertEqual(untold, [])
            self.verifier.verify(self.client.export(receipts[-1]))
        self.assert_log_is(receipts, len(lies) * orders(4))

    def test_a_node_that_knows_no_acknowledgements_gives_receipts(self) -> None:
        call = self.client._nodes.call

        def misspell(node: Node, method: str, request: Answer, *args: Any, **options: Any) -> Answer:
            return call(node, method, json.loads(json.dumps(request).replace("with_acknowledgements", "unknown")), *args, **options)

        self.client._nodes.call = misspell
        self.assert_log_is(self.writer.append_batch(orders(5), HANG_SECONDS), orders(5))

    def test_a_batch_whose_answer_is_lost_goes_on_at_another_node(self) -> None:
        own = self.cluster.add_own_node("own", "127.0.0.4", "--replica")
        self.addCleanup(own.kill)
        wait_until(lambda: '"own"' in self.cluster.run("status", "--json", check=False))
        answered_by = []

        def lose_the_first_nodes(answer: Answer, node: Node) -> Answer:
            answered_by.append(node.name)
            if node.name == answered_by[0]:
                raise TryAnother("the test lost this answer")
            return answer

        intercept(self.client, "AppendBatch", lose_the_first_nodes)
        self.assert_log_is(self.writer.append_batch(orders(1500), HANG_SECONDS), orders(1500))
