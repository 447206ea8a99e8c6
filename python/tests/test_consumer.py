"""Consumers on a real cluster, alone and beside the Go program's."""

import json
import shutil
import subprocess
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest import mock

import kestrel
from kestrel.consumer_instance import Instance, Start, _Held
from kestrel.consumer_records import (
    Member,
    Record,
    Shard,
    Store,
    decode_record,
    filter_hash,
    shard_of,
)

from .cluster import HANG_SECONDS, KESTREL, Cluster, needs_cluster, wait_until


@needs_cluster
class ConsumerTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = Cluster(cls.addClassCleanup)

    def setUp(self):
        self.client = self.enterContext(kestrel.Client(self.cluster.profile))
        self.name = self.id().rpartition(".")[2][:60]
        self.keys = [f"{self.name}-é{i}" for i in range(8)]
        self.sent, self.got = [], {}  # keys and positions; those that were got are by id, in the order that they first came

    def append(self):
        writer = self.client.writer(timeout=HANG_SECONDS)
        self.sent += [(key, writer.append(b"order", key, timeout=HANG_SECONDS).position) for key in self.keys]

    def receive(self, delivery):
        self.got.setdefault(delivery.id, (delivery.key, delivery.position))

    def start(self, handle=None):
        consumer = kestrel.Consumer(self.client, self.name, keys=self.keys, shards=4)
        running = self.enterContext(ThreadPoolExecutor()).submit(consumer.run, handle or self.receive)
        self.addCleanup(consumer.stop)
        return consumer, running

    def record(self):
        store = Store(self.client, self.name)
        store.find()
        return store.current

    def test_neither_key_passes_a_link_until_both_have_reached_it(self):
        self.keys = [f"{self.name}-{i}" for i in range(32)]  # some in every shard
        old, stuck, got = self.keys[0], threading.Event(), []

        def handle(delivery):
            if delivery.payload == b"slow":
                stuck.wait(HANG_SECONDS)
            got.append((delivery.key, delivery.link or delivery.payload))

        def holders():
            return [shard.holder for shard in self.record().shards]

        self.start(handle)
        self.start(handle)
        self.addCleanup(stuck.set)
        wait_until(lambda: len(set(holders()) - {""}) == 2 and "" not in holders())
        held = holders()
        survivor = next(key for key in self.keys if held[shard_of(key, 4)] != held[shard_of(old, 4)])
        bystander = next(key for key in self.keys if held[shard_of(key, 4)] == held[shard_of(old, 4)] and shard_of(key, 4) != shard_of(old, 4))
        writer = self.client.writer(timeout=HANG_SECONDS)
        position = writer.append(b"slow", survivor, timeout=HANG_SECONDS).position
        self.cluster.run("link", old, survivor, "--user", "clerk-7", "--reason", "same person", "--timeout", "1m")
        writer.append(b"after", old, timeout=HANG_SECONDS)
        writer.append(b"later still", bystander, timeout=HANG_SECONDS)
        wait_until(lambda: got)
        self.assertEqual(got[0], (bystander, b"later still"))
        stuck.set()
        wait_until(lambda: len(set(got)) == 5)
        firsts = list(dict.fromkeys(got))
        link = firsts[2][1]
        self.assertEqual(link._replace(position=0), kestrel.Link(old, survivor, False, 0, "clerk-7", "same person"))
        self.assertGreater(link.position, position)
        self.assertEqual(firsts[1:3], [(survivor, b"slow"), (old, link)])
        self.assertCountEqual(firsts[3:], [(survivor, link), (old, b"after")])

    def assert_all_in_order(self):
        wait_until(lambda: len(self.got) >= len(self.sent))
        for key in self.keys:
            self.assertEqual([e for e in list(self.got.values()) if e[0] == key], [e for e in self.sent if e[0] == key])

    def test_an_entry_comes_again_if_its_handler_fails(self):
        def fail_at_the_third(delivery):
            if len(self.got) == 2:
                raise KeyError
            self.receive(delivery)

        self.append()
        self.assertIsInstance(self.start(fail_at_the_third)[1].exception(HANG_SECONDS), KeyError)
        consumer, _ = self.start()
        self.assert_all_in_order()
        wait_until(lambda: consumer.lag().entries == 0)
        with self.assertRaisesRegex(ValueError, "other origins, keys or shards"):
            kestrel.Consumer(self.client, self.name).run(self.fail)

    def test_the_place_is_found_where_no_index_reaches(self):
        def unindexed(*args, **options):
            history = lookup(*args, **options)
            return history._replace(receipts=[], complete_from=history.as_of.position)

        consumer, running = self.start()
        self.append()
        self.assert_all_in_order()
        consumer.stop()
        running.result(HANG_SECONDS)
        saved, lookup = self.record(), self.client.lookup
        with mock.patch.object(self.client, "lookup", unindexed):
            self.assertGreaterEqual(self.record().revision, saved.revision)  # an append that timed out may land late

    def test_bad_settings_are_refused(self):
        for name, settings in [("a b", {}), ("a", {"keys": "ann"}), ("a", {"origins": [""]}), ("a", {"shards": 0}), ("a", {"start": 1 << 40})]:
            with self.subTest(settings), self.assertRaises(ValueError):
                kestrel.Consumer(self.client, name, **settings).run(self.fail)

    def test_it_shares_with_a_go_instance_and_takes_over_what_that_left_waiting(self):
        test = self

        class Webhook(BaseHTTPRequestHandler):
            def do_POST(self):
                post = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                taken = post["key"] in test.keys[:4]
                if taken:
                    test.got.setdefault(post["id"], (post["key"], post["position"]))
                self.send_response_only(200 if taken else 422)
                self.end_headers()

        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Webhook))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        self.append()
        go = self.enterContext(subprocess.Popen(
            [KESTREL, "consume", self.name, "--profile", self.cluster.profile, "--shards", "4", "--timeout", "1m",
             "--webhook", f"http://127.0.0.1:{server.server_port}", *(f"--key={key}" for key in self.keys)],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        self.addCleanup(go.kill)
        wait_until(lambda: sum(len(s.waiting) for s in self.record().shards) == 4)
        self.start()
        wait_until(lambda: len({s.holder for s in self.record().shards}) == 2)
        self.append()
        go.kill()
        self.append()
        self.assert_all_in_order()

    def test_a_discarded_waiting_entry_holds_up_only_its_shard(self):
        self.append()
        (key, waiting), end = self.sent[0], self.client.end(HANG_SECONDS)
        stuck = shard_of(key, 4)
        shards = [Shard(next=end, waiting=[waiting] * (i == stuck)) for i in range(4)]
        record = Record(revision=1, seen=end, era=self.client._lineage.latest_era, filter=filter_hash(frozenset(), frozenset(self.keys)), shards=shards)
        self.client.writer().append(record.encode(), Store(self.client, self.name).key, timeout=HANG_SECONDS)
        await_page = self.client._await_page

        def discarding(before, timeout):
            if before.next < end:
                raise kestrel.Refused("REASON_GONE", "discarded", {"firstPosition": str(end)})
            return await_page(before, timeout)

        self.enterContext(mock.patch.object(self.client, "_await_page", discarding))
        with self.assertLogs("kestrel", "ERROR") as logs:
            self.start()
            self.append()
            self.sent = [(key, position) for key, position in self.sent if position >= end and shard_of(key, 4) != stuck]
            self.assert_all_in_order()
        self.assertIn(f"--skip era{record.era}-before-{end}-discarded", "".join(logs.output))
        self.assertTrue(self.got)
        self.assertEqual(self.record().shards[stuck].first, waiting)

    def test_it_goes_on_after_a_restore(self):
        folders = [node["data_dir"] for node in json.loads(self.cluster.dev("status", "--json"))["nodes"]]
        self.start()
        self.append()
        self.assert_all_in_order()
        self.cluster.dev("down")
        for folder in folders:
            shutil.copytree(folder, folder + ".copy")
        self.cluster.dev("up")
        self.append()
        self.assert_all_in_order()
        given_up = self.client.end(HANG_SECONDS)
        self.cluster.dev("down")
        for folder in folders:
            shutil.rmtree(folder)
            shutil.move(folder + ".copy", folder)
        self.cluster.dev("restore", "--give-up", "10m", "--give-up-pending")
        self.cluster.dev("up")
        self.append()
        self.assert_all_in_order()
        self.append()
        with self.assertRaisesRegex(ValueError, "start_era=1"):
            kestrel.Consumer(self.client, "lost", start=given_up).run(self.fail)
        with self.assertLogs("kestrel") as logged, self.assertRaises(ZeroDivisionError):
            kestrel.Consumer(self.client, "lost").run(lambda _: 1 / 0)
        self.assertIn("has been restored", "".join(logged.output))

    def test_a_consumer_whose_record_may_be_out_of_reach_is_not_taken_for_new(self):
        def short_index(key, from_position, *args, **options):
            return lookup(key, max(from_position, start), *args, **options)

        self.append()
        start, lookup = self.client.end(HANG_SECONDS), self.client.lookup
        self.append()
        era = lookup(self.name, timeout=HANG_SECONDS).as_of.era
        with mock.patch.object(self.client, "lookup", short_index):
            with self.assertRaisesRegex(ValueError, "new=True"):
                kestrel.Consumer(self.client, self.name, start=start, start_era=era).run(self.fail)
            with self.assertRaises(ZeroDivisionError):
                kestrel.Consumer(self.client, self.name, start=start, start_era=era, new=True).run(lambda _: 1 / 0)


class StandbyTest(unittest.TestCase):
    """An instance whose reader is at position 10, beside a holder that has saved position 2,000."""

    def setUp(self):
        self.instance = Instance(mock.Mock(), "pharmacy", frozenset(), frozenset(), 2, Start(0, 0, False), threading.Event())
        self.instance._reader, self.instance._read_to, self.instance._store.end = mock.Mock(), 10, 2001
        self.read_from = self.enterContext(mock.patch.object(self.instance, "_read_from"))

    def hold(self, second_shard):
        self.instance._hold(Record(revision=3, instances=[Member("holder"), Member(self.instance._id)], shards=[Shard("holder", 1, 2000), second_shard]))

    def test_a_standby_reads_on_from_the_holders_place(self):
        self.hold(Shard("holder", 1, 1900))
        self.read_from.assert_called_once_with(1900)

    def test_an_instance_that_lags_on_its_own_shard_skips_nothing_and_doubts_the_holder(self):
        self.hold(Shard(self.instance._id, 2, 1900, [10]))
        self.read_from.assert_not_called()
        self.assertTrue(self.instance._has_work("holder"))
        self.instance._read_to = 2000
        self.assertFalse(self.instance._has_work("holder"))


class PlaceTest(unittest.TestCase):
    def test_what_was_delivered_of_inherited_entries_is_saved(self):
        held = _Held(Shard("me", 1, 4, [0, 1]), 0)
        for position, key in enumerate(["ann", "bob", "ann", "ann"]):
            self.assertFalse(held.may_deliver(position, full=False))
            held.add(mock.Mock(position=position, entry=mock.Mock(key=key)))
        held.queue.popleft()
        held.queue.popleft()
        self.assertEqual(held.place(4), Shard("me", 1, 4, [2]))

    def test_a_record_that_lands_in_a_later_era_is_not_in_force(self):
        late = Record(revision=9, era=0, shards=[Shard(next=40)]).encode()
        self.assertEqual([decode_record(late, 60, era).revision for era in (0, 1)], [9, 0])

    def test_a_record_with_fields_of_other_programs_is_in_force(self):
        known = Record(revision=9, instances=[Member("a", variant="narrow"), Member("b")], shards=[Shard(next=40)])
        stored = json.loads(known.encode().partition(b" ")[2])
        self.assertEqual(stored["variants"], {"a": "narrow"})
        self.assertEqual([sorted(member) for member in stored["instances"]], [["due", "id", "wrote"]] * 2)
        later = known.encode().replace(b'"wrote"', b'"new":1,"wrote"').replace(b'"fence"', b'"new":1,"fence"')
        self.assertEqual(decode_record(later, 60, 0), known)

    def test_an_hl7_bridges_record_is_in_force(self):
        payload = (b'kestrel-consumer/1 {"revision":7,"seen":50,"era":0,"filter":"f","from":0,"reads":"log",'
                   b'"instances":[{"id":"a","wrote":7,"due":true,"variant":"with FHIR documents"}],"shards":[{"holder":"a","fence":3,"next":48}]}')
        self.assertEqual(decode_record(payload, 60, 0).revision, 7)
        self.assertEqual(decode_record(payload, 60, 0).instances[0].variant, "with FHIR documents")
