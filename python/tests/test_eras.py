"""Where a follower is told to go on from after a recovery, with the lineage and the nodes faked."""

import threading
import unittest
from types import SimpleNamespace

import kestrel


def told(heights, parted_at, start=0):
    """The follower has had these blocks, of one entry each. The recovery's base is block 5, and it names no fork."""
    client = object.__new__(kestrel.Client)
    client._lineage_lock = threading.Lock()
    heir = SimpleNamespace(base=SimpleNamespace(height=5), end=5, proof=b"")
    client._lineage = SimpleNamespace(heir=lambda era: heir)
    client._nodes = SimpleNamespace(retry=lambda attempt, seconds, avoid=None: attempt("n1", seconds))
    client._is_kept = lambda block, node, seconds: block.height < parted_at
    trail = [SimpleNamespace(height=h, first=h - 1, count=1) for h in heights]
    return client._kept_until(start, heights[-1], trail, 0, 1)


class EraTest(unittest.TestCase):
    def test_a_restore_keeps_all_below_its_base(self):
        self.assertEqual(told(range(1, 10), parted_at=6), 5)

    def test_a_longer_branch_of_a_fork_does_not_pass_for_a_restore(self):
        self.assertEqual(told(range(1, 10), parted_at=2), 0)

    def test_only_what_is_proved_is_kept(self):
        self.assertEqual(told([1, 3, 8, 9], parted_at=4), 3)

    def test_a_long_loss_does_not_send_a_follower_back_to_its_start(self):
        top, trail = 20_000, []
        for height in range(1, top + 1):
            kestrel.client.remember(trail, SimpleNamespace(height=height))
            self.assertLessEqual(len(trail), kestrel.client.MAX_TRAIL)
        for below, above in zip(trail, trail[1:]):
            base = above.height - 1
            self.assertLessEqual(base - below.height, (top - base) // 2)

    def test_a_follower_with_nothing_below_the_base_goes_back_to_its_start_or_to_the_base(self):
        self.assertEqual(told([8, 9], parted_at=2, start=3), 3)
        self.assertEqual(told([8, 9], parted_at=2, start=7), 5)
