"""Every reader, crossed with every event. Each gets exactly what it is owed, or a clear error."""

import os
import re
import shutil
import signal
import unittest

import kestrel

from . import readers
from .cluster import HANG_SECONDS, Cluster, needs_cluster, wait_until

CLINIC = "hospital-02"  # the readers'


@needs_cluster
class ReadersByEventsTest(unittest.TestCase):
    def begin(self, *flags, scoped=False):
        """Starts a cluster, and has each reader take the first orders."""
        self.cluster = Cluster(self.addCleanup, "--spares", "0", *flags)
        self.whole, self.scoped = self.enrol("whole", "reader,writer"), self.enrol("scoped", "reader,writer,scoped")
        self.readers = {
            "Go": readers.Go(), "JSON": readers.Json(), "Python": readers.Python(), "Python consumer": readers.PythonConsumer(),
            "webhook": readers.Webhook(), "HL7 cursor": readers.HL7("--cursor", self.cluster.folder / "cursor"),
            "HL7 consumer": readers.HL7("--consumer", "hl7")}
        self.had, self.chart = {name: set() for name in self.readers}, []
        self.each_gets(self.write(1, scoped), self.scoped if scoped else self.whole)

    def enrol(self, name, rights):
        folder, consortium = self.cluster.folder / name, self.cluster.dir / "consortium"
        self.cluster.run("profile", "init", "--dir", folder, "--name", name)
        self.cluster.run("consortium", "enrol", "--dir", consortium, "--hospital", CLINIC, "--rights", rights,
                         f"--whole-log={'scoped' not in rights}", folder / "request.json")
        shutil.copytree(consortium / "issued" / name, folder, dirs_exist_ok=True)
        return folder / "profile.toml"

    def write(self, turn, scoped=False):
        """Writes the clinic's order for Ann, and another hospital's for Bob and for Ann. Returns those that a key is owed."""
        orders = []
        for profile, who, patients in (self.whole, "own", ["ann"]), (self.cluster.profile, "other", ["bob", "ann"]):
            with readers.fhir_bridge(profile) as call:
                for patient in patients:
                    orders.append(f"order-{who}-{patient}-{turn}")
                    call(resource={"resourceType": "MedicationRequest", "status": "active", "intent": "order",
                                   "subject": {"reference": f"Patient/{patient}"}, "medicationCodeableConcept": {"text": orders[-1]}})
        anns = [order for order in orders if "ann" in order]
        self.chart += anns
        return anns if scoped else orders

    stop = signal.SIGTERM

    def each_gets(self, owed, profile):
        """A reader whose place is saved after its deliveries may be given earlier orders again."""
        for name, reader in self.readers.items():
            with self.subTest(name):
                got = reader.turn(profile, owed[-1], self.stop)
                if isinstance(reader, readers.Webhook | readers.PythonConsumer):
                    got = [order for order in dict.fromkeys(got) if order not in self.had[name]]
                self.had[name].update(got)
                self.assertEqual(got, owed)

    def search(self, profile):
        with readers.fhir_bridge(profile) as call:
            found = readers.orders_in(call("?patient=ann&_sort=_lastUpdated"))
        self.assertEqual(readers.chart(profile, "ann"), found)
        return found

    def ends_well(self, owed, profile):
        self.each_gets(owed, profile)
        self.assertEqual(self.search(profile), self.chart)
        wait_until(lambda: "FHIR search" in self.cluster.run("access", "--key", "ann", check=False))

    def test_a_kill(self):
        self.stop = signal.SIGKILL
        self.begin()
        self.ends_well(self.write(2), self.whole)

    def test_a_scoped_key_that_is_then_widened(self):
        self.begin(scoped=True)
        self.ends_well(self.write(2, scoped=True), self.scoped)
        self.ends_well(self.write(3), self.whole)

    def test_a_restore(self):
        self.begin()
        for step in ("down", "restore", "up"):
            self.cluster.dev(step)
        owed = self.write(2)
        with self.assertRaisesRegex(readers.Told, "--era 1"):
            self.readers["HL7 consumer"].turn(self.whole, owed[-1], self.stop)
        self.readers["HL7 consumer"].place += ("--era", "1")
        self.ends_well(owed, self.whole)

    def link(self, *undo):
        self.cluster.run("link", *undo, "bob", "ann", "--user", "clerk-7", "--reason", "a test", "--timeout", "1m")

    def test_a_link_and_its_undo(self):
        self.begin()
        self.link()
        owed = self.write(2)
        self.each_gets(owed, self.whole)
        self.assertEqual(self.search(self.whole), [f"order-{whose}-{turn}" for turn in (1, 2) for whose in ("own-ann", "other-bob", "other-ann")])
        self.link("undo")
        self.ends_well(self.write(3), self.whole)

    def test_a_scoped_key_is_owed_a_linked_patient_until_the_undo(self):
        self.begin(scoped=True)
        self.link()
        self.each_gets(self.write(2), self.scoped)
        self.link("undo")
        self.ends_well(self.write(3, scoped=True), self.scoped)

    def test_a_link_that_a_restore_keeps(self):
        self.begin()
        self.link()
        for step in ("down", "restore", "up"):
            self.cluster.dev(step)
        self.readers["HL7 consumer"].place += ("--era", "1")
        self.each_gets(self.write(2), self.whole)
        self.assertEqual(len(self.search(self.whole)), 6)

    def test_discarded_orders(self):
        self.begin("--retain", "8MiB")
        self.write(2)
        with kestrel.Client(self.cluster.profile) as client:
            writer, end = client.writer(timeout=HANG_SECONDS), client.end(HANG_SECONDS)

            def is_discarded():
                writer.append(os.urandom(1 << 19), timeout=HANG_SECONDS)
                return all(not self.cluster.run("read", "--from", str(end), "--limit", "1", "--node", node, "--timeout", "1m", check=False)
                           for node in ("n1", "n2", "n3")) and client._is_discarded(end, "any", HANG_SECONDS)

            writer.append_batch([os.urandom(1 << 19) for _ in range(24)], HANG_SECONDS)
            wait_until(is_discarded)
        last = self.write(3)[-1]
        for name, reader in self.readers.items():
            with self.subTest(name), self.assertRaisesRegex((readers.Told, kestrel.Refused), "discarded"):
                reader.turn(self.whole, last, self.stop)
        with self.assertRaisesRegex(readers.Told, "only from position"):
            self.search(self.whole)
        with self.assertRaisesRegex(readers.Told, "orders from before position"):
            readers.chart(self.whole, "ann")

    def test_a_short_index(self):
        self.begin("--retain", "1GiB")  # only a log that discards has an index that forgets
        owed = self.write(2)
        with kestrel.Client(self.cluster.profile) as client:
            client.writer(timeout=HANG_SECONDS).append_batch([b"filler"] * 200, HANG_SECONDS)
            for _ in range(20):
                client.writer(timeout=HANG_SECONDS).append_batch([b"filler"] * 10, HANG_SECONDS)
        self.cluster.dev("down")
        for settings in self.cluster.dir.rglob("node.toml"):
            text, found = re.subn(r"(?m)^#? ?retain_entries = .*", "retain_entries = 100", settings.read_text())
            settings.write_text(text if found else text + "\n[index]\nretain_entries = 100\n")
        for index in list(self.cluster.dir.rglob("keys")):
            shutil.rmtree(index)
        self.cluster.dev("up")
        self.each_gets(owed + self.write(3), self.whole)
        with self.assertRaisesRegex(readers.Told, "only from position"):
            self.search(self.whole)
        with self.assertRaisesRegex(readers.Told, "orders from before position"):
            readers.chart(self.whole, "ann")
