"""The client against real clusters. Run in python/: KESTREL_BINARY=PATH /usr/bin/python3 -m unittest"""

import base64
import itertools
import json
import logging
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from unittest import mock

import kestrel
from kestrel.client import Progress
from kestrel.nodes import Node, PacedSocket, TryAnother, hang_up

from .cluster import HANG_SECONDS, HOSPITAL, Cluster, needs_cluster, wait_until

logging.getLogger("kestrel").addHandler(logging.NullHandler())


def intercept(client, method, change):
    """Passes each real answer to a method through change(answer, node), as a bad node or link might."""
    call = client._nodes.call

    def intercepted(node, called, *args, **options):
        answer = call(node, called, *args, **options)
        return change(answer, node) if called == method else answer

    client._nodes.call = intercepted


class Crawler:
    """Has the key of n2, and answers one call with so many bytes each tenth of a second, until the client hangs up."""

    def __init__(self, cluster, step):
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.tls.load_cert_chain(cluster.dir / "n2/certificate.pem", cluster.dir / "n2/key.pem")
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.step, self.outlasted = step, False

    def stand_in(self, client, method, besides="n1"):
        """Takes the first such call to another node than the client's own, or the one given."""
        call, unused = client._nodes.call, [Node(f"127.0.0.1:{self.listener.getsockname()[1]}")]

        def diverted(node, called, *args, **options):
            if called == method and node.name != besides and unused:
                threading.Thread(target=self._serve, daemon=True).start()
                node = unused.pop()
            return call(node, called, *args, **options)

        client._nodes.call = diverted

    def _serve(self):
        with self.listener, suppress(OSError), self.tls.wrap_socket(self.listener.accept()[0], server_side=True) as peer:
            peer.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 60000000\r\n\r\n")
            for _ in range(10 * HANG_SECONDS):
                peer.sendall(b" " * self.step)
                time.sleep(0.1)
            self.outlasted = True


def take(iterator, count):
    return list(itertools.islice(iterator, count))


def facts(receipts):
    return [(receipt.position, receipt.entry) for receipt in receipts]


@needs_cluster
class ReplacementTest(unittest.TestCase):
    WRITERS = 3

    def test_every_member_is_replaced_under_appends_whose_answers_get_lost(self):
        cluster = Cluster(self.addCleanup)
        first_node = json.loads(cluster.dev("status", "--json"))["nodes"][0]
        profile = cluster.profile_of([first_node["client_url"].removeprefix("https://")])
        client = self.enterContext(kestrel.Client(profile))
        answered_by = []

        def lose_some(answer, node):
            answered_by.append(node.name)
            if len(answered_by) % 10 == 0:
                raise ConnectionResetError("the test lost this answer")
            return answer

        intercept(client, "Append", lose_some)
        receipts, followed, stop = [[] for _ in range(self.WRITERS)], [], threading.Event()

        def write(mine):
            writer = client.writer(timeout=HANG_SECONDS)
            while not stop.wait(0.005):
                mine.append(writer.append(f"{writer.id} {len(mine)}".encode(), key="ward", timeout=HANG_SECONDS))

        def follow():
            for receipt in client.follow(timeout=HANG_SECONDS):
                if receipt.entry.payload == b"the end":
                    return
                followed.append(receipt)

        def await_headway():
            wanted = [len(done) + 20 for done in (*receipts, followed)]
            wait_until(lambda: any(writer.done() for writer in writers) or all(
                len(done) >= count for done, count in zip((*receipts, followed), wanted)))
            for writer in filter(lambda writer: writer.done(), writers):
                writer.result()

        pool = self.enterContext(ThreadPoolExecutor())
        self.addCleanup(stop.set)
        writers = [pool.submit(write, mine) for mine in receipts]
        follower = threading.Thread(target=follow, daemon=True)
        follower.start()
        await_headway()

        # The newcomers are in no file that the client has, so it must discover them.
        own = {"own1": cluster.add_own_node("own1", "127.0.0.2"),
               "own2": cluster.add_own_node("own2", "127.0.0.3", "--replica")}
        wait_until(lambda: all(name in cluster.run("status", "--json", check=False) for name in own))
        cluster.run("member", "replace", "n1=own1", "n2=n4", "n3=n5")
        await_headway()
        for name in ("n1", "n2", "n3"):
            cluster.dev("stop", name)
        await_headway()
        for paused in own.values():  # which keeps its connections open, and never answers
            paused.send_signal(signal.SIGSTOP)
            await_headway()
            paused.send_signal(signal.SIGCONT)
        stop.set()
        for writer in writers:
            writer.result()
        end = client.writer().append(b"the end", timeout=HANG_SECONDS)
        follower.join(HANG_SECONDS)

        self.assertEqual(set(answered_by), {"n1", "own1", "own2"})
        for mine in receipts:
            self.assertEqual(facts(mine), sorted(facts(mine)))
        everything = sorted(facts(itertools.chain(*receipts)))
        self.assertEqual(facts(followed), everything)
        self.assertEqual([position for position, _ in everything], list(range(end.position)))
        by_go = cluster.run("read", "--fresh", "--raw").splitlines()
        self.assertEqual(by_go, [entry.payload.decode() for _, entry in everything] + ["the end"])

        # The profile's only address is dead, so a new client needs what the first one remembered.
        # Its lineage may begin at the anchor, and must then be filled in for the older entries.
        cluster.run("consortium", "anchor", "--dir", cluster.dir / "consortium")
        later = self.enterContext(kestrel.Client(profile))
        self.assertEqual(later.end(HANG_SECONDS), end.position + 1)
        history = later.lookup("ward", timeout=HANG_SECONDS).receipts
        self.assertEqual(facts(history), everything)
        for file in (client.export(end), later.export(history[0]), later.export(history[-1])):
            (cluster.folder / "receipt.json").write_bytes(file)
            cluster.run("verify", "--genesis", cluster.dir / "genesis.json", cluster.folder / "receipt.json")


@needs_cluster
class EraTest(unittest.TestCase):
    def test_a_follower_stops_at_a_new_era(self):
        cluster = Cluster(self.addCleanup)
        with kestrel.Client(cluster.profile) as client:
            client.writer().append(b"before", timeout=HANG_SECONDS)
            follower = client.follow(timeout=HANG_SECONDS)
            next(follower)
            cluster.dev("down")
            cluster.dev("restore")
            cluster.dev("up")
            client.writer(timeout=HANG_SECONDS).append(b"after", timeout=HANG_SECONDS)
            self.assertRaises(kestrel.NewEra, next, follower)
            self.assertEqual(next(client.follow(1, timeout=HANG_SECONDS)).entry.payload, b"after")

    def test_a_follower_is_told_of_a_restore_that_took_the_log_below_it(self):
        cluster = Cluster(self.addCleanup)
        client = self.enterContext(kestrel.Client(cluster.profile))
        writer = client.writer(timeout=HANG_SECONDS)
        writer.append(b"kept", timeout=HANG_SECONDS)
        cluster.run("read", "--fresh", "--node", "n3", "--timeout", "2m")
        cluster.dev("stop", "n3")
        writer.append(b"lost", timeout=HANG_SECONDS)
        follower = client.follow(timeout=HANG_SECONDS)
        take(follower, 2)
        replayed = client._nodes.retry(lambda node, seconds: client._nodes.call(
            node, "ReadPage", {"from": 1, "limit": 1, "follow": True, "spans": True, "selections": True}, seconds), HANG_SECONDS)
        cluster.dev("down")
        for name in ("n1", "n2", "n4", "n5"):
            shutil.rmtree(cluster.dir / name / "data")
        cluster.dev("restore", "--give-up", "10m")
        cluster.dev("up")
        with kestrel.Client(cluster.profile) as later:
            later.writer(timeout=HANG_SECONDS).append(b"new", timeout=HANG_SECONDS)
            lies = [replayed]
            intercept(later, "ReadPage", lambda answer, _: lies.pop() if lies else answer)
            self.assertEqual(next(later.follow(1, timeout=HANG_SECONDS)).entry.payload, b"new")
            later.writer(timeout=HANG_SECONDS).append(b"newer", timeout=HANG_SECONDS)
        with self.assertRaises(kestrel.NewEra) as raised:
            next(follower)
        self.assertEqual((raised.exception.position, raised.exception.era), (1, 1))


@needs_cluster
class LinkTest(unittest.TestCase):
    def test_a_follower_does_not_pass_to_another_branch(self):
        cluster = Cluster(self.addCleanup)
        client = self.enterContext(kestrel.Client(cluster.profile))
        client.writer(timeout=HANG_SECONDS).append(b"admit", timeout=HANG_SECONDS)
        cluster.dev("down")
        shutil.copytree(cluster.dir, cluster.folder / "backup", ignore=shutil.ignore_patterns("*.sock"))
        cluster.dev("up")
        client.writer(timeout=HANG_SECONDS).append(b"order morphine", timeout=HANG_SECONDS)
        follower = client.follow(timeout=HANG_SECONDS)
        take(follower, 2)
        cluster.dev("down")
        shutil.rmtree(cluster.dir)
        (cluster.folder / "backup").rename(cluster.dir)  # every node forgets, so the log forks
        cluster.dev("up")
        with kestrel.Client(cluster.profile) as other:
            writer = other.writer(timeout=HANG_SECONDS)
            for payload in b"order aspirin", b"cancel the last order":
                writer.append(payload, timeout=HANG_SECONDS)
        self.assertRaisesRegex(kestrel.Refused, "REASON_FORKED", next, follower)

    def test_a_follower_crosses_empty_blocks_at_any_node_that_proves_them(self):
        cluster = Cluster(self.addCleanup)
        cluster.add_own_node("front", "127.0.0.2", "--gateway-only")
        client = self.enterContext(kestrel.Client(cluster.profile))
        reader = self.enterContext(kestrel.Client(cluster.profile))
        writer = client.writer(timeout=HANG_SECONDS)
        first = writer.append(b"order", timeout=HANG_SECONDS)
        follower = reader.follow(timeout=HANG_SECONDS)
        self.assertEqual(facts(take(follower, 1)), facts([first]))
        serving, linked_by, call = None, [], reader._nodes.call

        def only_at_one_node(node, method, request, *args, **options):
            if method != "Members" and node.name not in ("", serving):
                raise TryAnother("it is down")
            answer = call(node, method, request, *args, **options)
            if "seen" in request:
                linked_by.append(node.name)
                if len(linked_by) == 1 or node.name != serving:
                    answer["descent"] = []
            return answer

        reader._nodes.call = only_at_one_node
        for serving in "n2", "front", "n4":  # an acceptor, a node with no log, and a spare
            for _ in range(50):
                client.end(HANG_SECONDS)  # each makes an empty block
            receipt = writer.append(b"order", timeout=HANG_SECONDS)
            linked_by.clear()
            self.assertEqual(facts(take(follower, 1)), facts([receipt]))
            self.assertNotEqual(len(linked_by), 1, "it took a page with no proof")


@needs_cluster
class ClientTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = Cluster(cls.addClassCleanup)

    def setUp(self):
        self.client = self.enterContext(kestrel.Client(self.cluster.profile))
        self.writer = self.client.writer()
        self.key = self.id()

    def test_a_receipt_names_the_sender(self):
        entry = self.writer.append(b"order").entry
        self.assertEqual((entry.origin, entry.system, entry.payload), (HOSPITAL, "dev", b"order"))

    def test_one_racer_wins_and_the_others_can_prove_that_they_lost(self):
        as_of = self.client.lookup(self.key).as_of

        def race(writer):
            try:
                return writer.append(b"order", key=self.key, unchanged_since=as_of)
            except kestrel.ConditionFailed as failed:
                return failed

        writers = [self.client.writer() for _ in range(4)]
        with ThreadPoolExecutor(4) as pool:
            outcomes = list(pool.map(race, writers))
        (won,) = (outcome for outcome in outcomes if isinstance(outcome, kestrel.Receipt))
        verifier = kestrel.Verifier((self.cluster.dir / "genesis.json").read_bytes())
        for lost in (outcome for outcome in outcomes if outcome is not won):
            self.assertEqual(lost.winner, won.position)
            self.assertEqual(verifier.verify(self.client.export(lost.refusal)).reason, "conflict")
        self.assertEqual(facts(self.client.lookup(self.key).receipts), facts([won]))
        for writer in writers:
            writer.append(b"next", key=self.key, unchanged_since=self.client.lookup(self.key).as_of)

    def test_a_long_history_comes_whole(self):
        receipts = [self.writer.append(bytes([i]) * (1 << 20), key=self.key) for i in range(6)]
        pages = []
        intercept(self.client, "Lookup", lambda answer, node: pages.append(node.name) or answer)
        history = self.client.lookup(self.key)
        self.assertTrue(facts(history.receipts) == facts(receipts))
        self.assertEqual(history.complete_from, 0)
        self.assertGreater(pages.count("n1"), 1)

    def test_an_entry_with_no_outcome_holds_the_writer_until_it_is_resent(self):
        positions = []

        def lose(answer, _):
            positions.append(int(answer["position"]))
            raise TryAnother("the test lost this answer")

        intercept(self.client, "Append", lose)
        self.assertRaises(kestrel.Unavailable, self.writer.append, b"first", timeout=0.3)
        self.assertRaisesRegex(kestrel.Error, "call resend", self.writer.append, b"second")
        while not positions:
            self.assertRaises(kestrel.Unavailable, self.writer.resend, timeout=1)
        del self.client._nodes.call
        self.assertEqual(self.writer.resend().position, positions[0])
        self.assertEqual(self.writer.append(b"second").position, positions[0] + 1)

    def test_a_restarted_system_resends_under_its_old_numbers(self):
        position = self.writer.append(b"order").position
        self.assertEqual(self.client.writer(self.writer.id, 1).append(b"order").position, position)
        with self.assertRaisesRegex(kestrel.Refused, "REASON_CONFLICT"):
            self.client.writer(self.writer.id, 1).append(b"another order")

    def test_an_entry_lands_only_behind_those_that_its_link_stands_for(self):
        self.writer.append(b"admit")
        backup = (self.writer.id, self.writer.next_sequence, self.writer.link)
        self.writer.append(b"order morphine")
        resumed = self.client.resume(self.writer.id)
        self.assertEqual((resumed.next_sequence, resumed.link), (3, self.writer.link))
        with self.assertRaisesRegex(kestrel.Refused, "REASON_UNLINKED"):
            self.client.writer(backup[0], 3, backup[2]).append(b"dispense the last order")
        restored = self.client.writer(*backup)
        restored.append(b"order morphine")
        self.assertEqual(restored.append(b"dispense it").entry.sequence, 3)

    def test_a_writer_with_no_link_resends_and_then_goes_on_with_the_logs(self):
        self.writer.append(b"admit")
        position = self.writer.append(b"order morphine").position
        restarted = self.client.writer(self.writer.id, 2)
        self.assertEqual(restarted.append(b"order morphine").position, position)
        self.assertEqual(restarted.append(b"dispense it").entry.sequence, 3)
        self.assertEqual(restarted.link, self.client.resume(self.writer.id).link)

    def test_an_invalid_entry_uses_no_number(self):
        self.assertRaises(ValueError, self.writer.append, b"")
        self.assertRaises(ValueError, self.writer.append, b"order", unchanged_since=0)
        self.assertEqual(self.writer.append(b"order").entry.sequence, 1)

    def lie_once(self, method, lie):
        """Has the next answer to a method changed in place by lie(answer). Returns the lies not yet told."""
        untold = [lie]

        def change(answer, _):
            if untold:
                untold.pop()(answer)
            return answer

        intercept(self.client, method, change)
        return untold

    def test_false_receipts_are_not_believed(self):
        def edit(answer, **fields):
            answer["receipt"] = json.dumps({**json.loads(answer["receipt"]), **fields})

        other = self.client.export(self.writer.append(b"other")).decode()
        for lie in (lambda answer: answer.update(receipt=other),
                    lambda answer: edit(answer, position=0xBAD),
                    lambda answer: edit(answer, commit=flip_last_bit(json.loads(answer["receipt"])["commit"])),
                    lambda answer: answer.clear()):
            end, untold = self.client.end(), self.lie_once("Append", lie)
            receipt = self.writer.append(b"order")
            self.assertEqual((untold, receipt.position, receipt.entry.payload), ([], end, b"order"))
            kestrel.Verifier((self.cluster.dir / "genesis.json").read_bytes()).verify(self.client.export(receipt))

    def test_false_pages_are_not_believed(self):
        receipts = [self.writer.append(b"order") for _ in range(2)]

        def forge_entry(answer):
            entries = answer["selection"]["packs"][0]["entries"]
            entries[0] = flip_last_bit(entries[0])

        def forge_vote(answer):
            answer["selection"]["commit"] = flip_last_bit(answer["selection"]["commit"])

        def skip_entry(answer):
            request = {"from": receipts[1].position, "fresh": True, "spans": True, "selections": True}
            answer.update(self.client._nodes.retry(
                lambda node, seconds: self.client._nodes.call(node, "ReadPage", request, seconds), HANG_SECONDS))

        verifier = kestrel.Verifier((self.cluster.dir / "genesis.json").read_bytes())
        for lie in (forge_entry, forge_vote, skip_entry):
            untold = self.lie_once("ReadPage", lie)
            followed = take(self.client.follow(receipts[0].position), 2)
            self.assertEqual((untold, facts(followed)), ([], facts(receipts)))
            verifier.verify(self.client.export(followed[0]))

    def test_a_node_that_holds_entries_back_is_left(self):
        receipt = self.writer.append(b"order")
        intercept(self.client, "ReadPage", lambda answer, node: {} if node.name == "n1" else answer)
        self.assertEqual(facts(take(self.client.follow(receipt.position), 1)), facts([receipt]))

    def test_no_one_node_can_leave_an_entry_out_of_a_lookup(self):
        receipts = [self.writer.append(payload, key=self.key) for payload in (b"order", b"cancel")]
        for liars in ({"n1"}, {"n2", "n3"}):  # the hospital's own node, and whichever is asked second
            def leave_out(answer, node):
                return {**answer, "selections": answer["selections"][:-1]} if node.name in liars else answer

            with kestrel.Client(self.cluster.profile) as client:
                intercept(client, "Lookup", leave_out)
                self.assertEqual(facts(client.lookup(self.key, timeout=HANG_SECONDS).receipts), facts(receipts))

    def test_a_node_that_sends_a_byte_at_a_time_is_left(self):
        receipt = self.writer.append(b"order", key=self.key)
        crawler = Crawler(self.cluster, 1)
        crawler.stand_in(self.client, "Lookup")
        with self.assertLogs("kestrel") as logged:
            self.assertEqual(facts(self.client.lookup(self.key, timeout=4 * HANG_SECONDS).receipts), facts([receipt]))
        self.assertIn("TimeoutError", " ".join(logged.output))
        self.assertFalse(crawler.outlasted)

    def test_another_hospital_cannot_hold_a_lookup_beyond_its_timeout(self):
        crawler = Crawler(self.cluster, 16 << 10)
        crawler.stand_in(self.client, "Lookup")
        with suppress(kestrel.Unavailable):  # half of the time is left for the next node, which a busy machine may use up
            self.client.lookup(self.key, timeout=2)
        self.assertFalse(crawler.outlasted)

    def slow_down_lookups(self):
        """Gives each page one entry, which takes 0.3 of HANG_SECONDS by the client's clock."""
        monotonic, delays = time.monotonic, []
        self.enterContext(mock.patch("time.monotonic", lambda: monotonic() + sum(delays)))

        def from_the_archive(answer, node):
            selections = answer["selections"]
            if selections:
                delays.append(0.3 * HANG_SECONDS)
            if len(selections) <= 1:
                return answer
            second = self.client._receipts(selections[1], node, HANG_SECONDS)[0]
            return {**answer, "selections": selections[:1], "as_of": "", "next": second.position}

        intercept(self.client, "Lookup", from_the_archive)

    def look_up_until_it_ends(self, entries):
        for _ in range(2 * entries):  # enough for one page a call, at each of two nodes
            with suppress(kestrel.Unavailable):
                return self.client.lookup(self.key, timeout=HANG_SECONDS)
        return self.fail("no call goes on from where the last ran out of time")

    def test_calls_get_through_a_history_that_is_too_slow_for_one(self):
        receipts = [self.writer.append(b"order", key=self.key) for _ in range(4)]
        self.slow_down_lookups()
        self.assertRaises(kestrel.Unavailable, self.client.lookup, self.key, timeout=HANG_SECONDS)
        receipts += [self.writer.append(b"meanwhile", key=self.key) for _ in range(4)]
        history = self.look_up_until_it_ends(len(receipts))
        self.assertEqual((facts(history.receipts), history.complete_from), (facts(receipts), 0))
        self.assertIsNotNone(history.second_source)
        self.assertEqual(self.client._unfinished, {})

    def test_a_lookup_goes_on_from_nothing_of_another_era(self):
        receipts = [self.writer.append(b"order", key=self.key) for _ in range(2)]
        empty = Progress(1, receipts[-1].position + 1, [], 0)
        self.client._unfinished[0, self.key, ""] = dict.fromkeys(("n1", "n2", "n3"), empty)
        self.assertEqual(facts(self.client.lookup(self.key, timeout=HANG_SECONDS).receipts), facts(receipts))

    def test_a_follower_leaves_a_node_whose_page_keeps_coming_too_slowly(self):
        receipt = self.writer.append(b"order", key=self.key)
        crawler = Crawler(self.cluster, 1 << 10)  # which is above the least rate
        crawler.stand_in(self.client, "ReadPage", besides=None)
        self.assertEqual(facts(take(self.client.follow(receipt.position), 1)), facts([receipt]))
        self.assertFalse(crawler.outlasted)

    def test_a_renewal_keeps_the_guard_against_slow_answers(self):
        self.client._profile._in_use = b"another certificate", self.client._profile.tls  # so the file's is a renewal
        self.client.close()
        self.client.end(HANG_SECONDS)
        sockets = {type(connection.sock) for node in self.client._nodes._known.values() for connection in node.idle}
        self.assertEqual(sockets, {PacedSocket})

    def test_a_lookup_takes_one_nodes_word_only_if_it_is_named(self):
        def out_of_reach(answer, node):
            if node.name != "n1":
                raise TryAnother("it is behind a firewall")
            return answer

        intercept(self.client, "Lookup", out_of_reach)
        self.assertRaises(kestrel.Unavailable, self.client.lookup, self.key, timeout=1)
        with kestrel.Client(self.cluster.profile, trust_node="n1") as client:
            intercept(client, "Lookup", out_of_reach)
            self.assertIsNone(client.lookup(self.key, timeout=HANG_SECONDS).second_source)

    def test_another_keys_history_is_not_believed(self):
        self.writer.append(b"order", key=self.key)
        answers = []
        intercept(self.client, "Lookup", lambda answer, _: answers.append(answer) or answer)
        self.client.lookup(self.key)
        untold = self.lie_once("Lookup", lambda answer: answer.update(answers[0]))
        self.assertEqual((self.client.lookup("nobody").receipts, untold), ([], []))

    def test_a_node_is_barred_on_the_word_of_two_hospitals_and_not_of_one(self):
        for accusers, barred in [({"n2"}, False), ({"n1", "n2", "n3", "n4", "n5"}, True)]:
            def accuse(answer, node):
                for member in answer["members"]:
                    member["barred"] = node.name in accusers and member["name"] == "n1"
                return answer

            addresses = [n["client_url"].removeprefix("https://")
                         for n in json.loads(self.cluster.dev("status", "--json"))["nodes"]]
            with kestrel.Client(self.cluster.profile_of(addresses)) as client:
                intercept(client, "Members", accuse)
                writer = client.writer()
                if barred:  # and n1 is the hospital's only node
                    self.assertRaises(kestrel.Unavailable, writer.append, b"order", timeout=1)
                else:
                    writer.append(b"order")

    def test_a_node_that_only_itself_lists_has_no_word(self):
        def release(answer, node):
            if node.name != "n1":
                answer["members"] = [member for member in answer["members"] if member["name"] != "n1"]
            return answer

        def out_of_reach(answer, node):
            if node.name != "n1":
                raise TryAnother("it is behind a firewall")
            return answer

        def one_accomplice(answer, node):
            return answer if node.name == "n2" else out_of_reach(answer, node)

        old_head = self.client._nodes.retry(
            lambda node, seconds: self.client._nodes.call(node, "Head", {"nonce": "A" * 43 + "="}, seconds), HANG_SECONDS)
        for others in (release, out_of_reach, one_accomplice):
            with kestrel.Client(self.cluster.profile) as client:
                intercept(client, "Members", others)  # and n1 is the hospital's only node
                intercept(client, "Head", lambda *_: old_head)  # a released node has no later block that seats it
                self.assertRaises(kestrel.Unavailable, client.resume, self.writer.id, timeout=1)
                self.assertRaises(kestrel.Unavailable, client.lookup, self.key, timeout=1)
        with kestrel.Client(self.cluster.profile, trust_node="n1") as client:
            intercept(client, "Members", out_of_reach)
            client.lookup(self.key)

    def test_a_node_that_proves_its_seat_has_a_word(self):
        def out_of_reach(answer, node):
            if node.name != "n1":
                raise TryAnother("it is behind a firewall")
            return answer

        with kestrel.Client(self.cluster.profile) as client:
            intercept(client, "Members", out_of_reach)
            client.lookup(self.key)

    def test_an_old_head_does_not_pass_for_the_end(self):
        heads = []
        intercept(self.client, "Head", lambda answer, _: heads.append(answer) or answer)
        self.client.end()
        receipt = self.writer.append(b"order")
        untold = self.lie_once("Head", lambda answer: answer.update(heads[0]))
        self.assertEqual((self.client.end(), untold), (receipt.position + 1, []))

    def test_an_old_history_does_not_pass_for_a_fresh_one(self):
        answers = []
        intercept(self.client, "Lookup", lambda answer, _: answers.append(answer) or answer)
        self.client.lookup(self.key)
        receipt = self.writer.append(b"order", key=self.key)
        untold = self.lie_once("Lookup", lambda answer: answer.update(answers[0]))
        self.assertEqual((facts(self.client.lookup(self.key).receipts), untold), (facts([receipt]), []))

    def test_a_new_node_is_used_at_the_address_of_one_that_is_not(self):
        nodes = self.client._nodes
        nodes._barred.add("revoked")
        for name, hospital in (("revoked", HOSPITAL), ("released", "another-hospital")):
            self.writer.append(b"order")
            for node in nodes._known.values():
                if node.name == "n1":  # the hospital's only node
                    hang_up(node)
                    node.name, node.hospital = name, hospital  # as its address last showed
                    node.failed_at = time.monotonic()  # so that other nodes are asked for the members
            self.writer.append(b"order", timeout=HANG_SECONDS)

    def test_two_hospitals_are_believed_only_as_far_as_they_agree(self):
        claims = {"n2": 900, "n3": 5}

        def refuse(_, node):
            if node.name not in claims:
                raise TryAnother("it is down")
            raise kestrel.Refused("REASON_GONE", "discarded", {"firstPosition": str(claims[node.name])})

        self.writer.append(b"order")
        intercept(self.client, "ReadPage", refuse)
        with self.assertRaises(kestrel.Refused) as caught:
            next(self.client.follow())
        self.assertEqual(caught.exception.failure["firstPosition"], "5")
        del claims["n3"]
        self.assertRaises(kestrel.Unavailable, next, self.client.follow(timeout=1))

    def test_one_hospital_cannot_send_a_reader_past_what_another_finds_left(self) -> None:
        claims = {"n2": {"firstPosition": "900", "leftPosition": "3"}, "n3": {"firstPosition": "5"}}

        def refuse(_, node):
            if node.name not in claims:
                raise TryAnother("it is down")
            raise kestrel.Refused("REASON_GONE", "discarded", claims[node.name])

        self.writer.append(b"order")
        intercept(self.client, "ReadPage", refuse)
        with self.assertRaises(kestrel.Refused) as caught:
            next(self.client.follow())
        self.assertEqual(kestrel.nodes.first_position(caught.exception), 3)

    def test_the_example(self):
        python = Path(__file__).resolve().parents[1]
        command = [sys.executable, "-m", "examples.append_order", "--profile", self.cluster.profile, "p17", "aspirin"]
        runs = [subprocess.run(command, cwd=python, capture_output=True, text=True) for _ in range(2)]
        self.assertIn("its receipt is valid", runs[0].stdout)
        self.assertIn("has this order already", runs[1].stderr)


def flip_last_bit(text):
    data = base64.b64decode(text)
    return base64.b64encode(data[:-1] + bytes([data[-1] ^ 1])).decode()
