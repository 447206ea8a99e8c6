"""Where a follower is told to go on from after a recovery, with the lineage and the nodes faked."""

import contextlib
import threading
import unittest
from types import SimpleNamespace

import kestrel
from kestrel.lineage import Lineage
from kestrel.structures import GENERATIONS_PER_ERA, ZERO_HEADER, tip_of


def told(heights, parted_at, start=0, strayed=None, base=5):
    """The follower has had these blocks, of one entry each, and the one at strayed was of another branch. The recovery names no fork."""
    client = object.__new__(kestrel.Client)
    client._lineage_lock = threading.Lock()
    heir = SimpleNamespace(base=SimpleNamespace(height=base, round=ZERO_HEADER.round), end=base, proof=b"")
    client._lineage = SimpleNamespace(heir=lambda era: heir)
    client._nodes = SimpleNamespace(retry=lambda attempt, seconds, avoid=None: attempt("n1", seconds))
    client._is_kept = lambda block, node, seconds: block.height < parted_at and block.height != strayed
    trail = []
    for h in heights:
        kestrel.client.remember(trail, SimpleNamespace(height=h, first=h - 1, count=1))
    return client._kept_until(start, heights[-1], trail, 0, 1)


def follower_shown(blocks, recovered_at_head=False):
    """Returns a follower that is shown these blocks, one to a page, and then a recovery that names no fork."""
    client = object.__new__(kestrel.Client)
    client._lineage_lock = threading.Lock()
    heir = SimpleNamespace(base=blocks[-1], end=len(blocks), proof=b"")
    client._lineage = SimpleNamespace(latest_era=0, heir=lambda era: heir)
    client._profile = SimpleNamespace(scoped=False)
    client._nodes = SimpleNamespace(
        retry=lambda attempt, seconds, avoid=None: attempt("n1", seconds),
        until=lambda deadline: contextlib.nullcontext(),
        call=lambda node, method, request, seconds: {"selection": [request["from"]]})
    client._is_kept = lambda block, node, seconds: block.time == 0
    heads = []

    def head(node, seconds):
        client._lineage.latest_era = int(recovered_at_head and bool(heads))
        heads.append(node)

    def receipts(selection, node, seconds):
        (position,) = selection
        client._lineage.latest_era = int(position == len(blocks) - 1)
        return [SimpleNamespace(position=position, commit=SimpleNamespace(proposals=[SimpleNamespace(header=blocks[position])]))]

    client._head, client._receipts = head, receipts
    return client.follow()


def chain(length, strayed):
    """Returns blocks of one entry each. The one at the height strayed is of another branch, and has another time."""
    blocks = [ZERO_HEADER]
    for height in range(1, length + 1):
        blocks.append(ZERO_HEADER._replace(height=height, parent=tip_of(blocks[-1]).hash, first=height - 1, count=1))
    blocks[strayed] = blocks[strayed]._replace(time=1)
    return blocks[1:]


def told_after_disowning(era: int, heights: range) -> int:
    """Era 1 began after block 3, and era 2 has disowned it from block 7 of era 0. The follower has had these blocks of an era, of one entry each."""
    client = object.__new__(kestrel.Client)
    client._lineage_lock = threading.Lock()
    client._lineage = Lineage(SimpleNamespace(genesis=SimpleNamespace(root=b"")))
    for later, end in {1: 3, 2: 7}.items():
        client._lineage.recoveries[later] = SimpleNamespace(base=ZERO_HEADER._replace(height=end), end=end, proof=b"")
    client._lineage.latest_era = 2
    client._nodes = SimpleNamespace(retry=lambda attempt, seconds, avoid=None: attempt("n1", seconds))
    client._is_kept = lambda block, node, seconds: era == 0
    round_ = ZERO_HEADER.round._replace(generation=era * GENERATIONS_PER_ERA)
    trail = [ZERO_HEADER._replace(round=round_, height=h, first=h - 1, count=1) for h in heights]
    return client._kept_until(heights[0] - 1, heights[-1], trail, era, 1)


class EraTest(unittest.TestCase):
    def test_disowning_an_era_keeps_all_of_the_true_branch(self):
        self.assertEqual(told_after_disowning(0, range(1, 8)), 7)

    def test_a_follower_of_a_disowned_era_goes_back_to_where_that_era_began(self):
        self.assertEqual(told_after_disowning(1, range(9, 12)), 3)

    def test_a_block_of_another_branch_stops_a_follower_before_the_trail_can_drop_it(self):
        delivered = []
        with self.assertRaisesRegex(kestrel.Refused, "REASON_FORKED"):
            delivered.extend(receipt.position for receipt in follower_shown(chain(1001, strayed=3)))
        self.assertEqual(delivered, [0, 1, 2])

    def test_a_page_that_does_not_link_because_of_a_recovery_sends_a_follower_back(self):
        with self.assertRaises(kestrel.NewEra) as raised:
            list(follower_shown(chain(1001, strayed=3), recovered_at_head=True))
        self.assertEqual(raised.exception.position, 0)

    def test_a_restore_keeps_all_below_its_base(self):
        self.assertEqual(told(range(1, 10), parted_at=6), 5)

    def test_a_longer_branch_of_a_fork_does_not_pass_for_a_restore(self):
        self.assertEqual(told(range(1, 10), parted_at=2), 0)

    def test_only_what_is_proved_is_kept(self):
        self.assertEqual(told([1, 3, 8, 9], parted_at=4), 3)

    def test_a_follower_that_passed_from_one_branch_to_the_other_is_sent_back(self):
        self.assertLess(told(range(1, 6), parted_at=6, strayed=3), 3)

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
