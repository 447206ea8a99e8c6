"""Lookups of a history that the nodes know only in part."""

import unittest
from typing import Any

import kestrel

from .cluster import HANG_SECONDS, Cluster, needs_cluster
from .test_client import intercept


@needs_cluster
class PartialHistoryTest(unittest.TestCase):
    def test_half_a_history_gives_no_mark_unasked(self) -> None:
        def from_position_one(answer: dict[str, Any], _: object) -> dict[str, Any]:
            return answer | {"selections": [], "complete_from": "1"}

        client = self.enterContext(kestrel.Client(Cluster(self.addCleanup).profile))
        for key in "ann", "bob":
            client.writer(timeout=HANG_SECONDS).append(b"warfarin", key=key, timeout=HANG_SECONDS)
        intercept(client, "Lookup", from_position_one)
        with self.assertRaises(kestrel.Refused) as refused:
            client.lookup("ann", timeout=HANG_SECONDS)
        self.assertEqual(refused.exception.reason, "REASON_GONE")
        self.assertEqual(client.lookup("ann", timeout=HANG_SECONDS, partial=True).complete_from, 1)
        self.assertEqual(client.lookup("ann", 1, timeout=HANG_SECONDS).as_of.position, 2)
