"""The commits that a client keeps as evidence."""

import unittest
from pathlib import Path
from unittest import mock

import kestrel
from kestrel.bundles import read_bundle
from kestrel.structures import Commit

from .cluster import HANG_SECONDS, Cluster, needs_cluster, wait_until


@needs_cluster
class KeptTest(unittest.TestCase):
    def setUp(self):
        self.cluster = Cluster(self.addCleanup, "--spares", "0")
        self.folder = Path(f"{self.cluster.profile}.kept")

    def bundles(self):
        return list(self.folder.glob("python-*"))

    def kept(self):
        return {r.certificate.tip for path in self.bundles() for r in read_bundle(path.read_bytes()) if isinstance(r, Commit)}

    def test_a_commit_is_kept_until_two_hospitals_have_it(self):
        with kestrel.Client(self.cluster.profile) as client:
            writer = client.writer(timeout=HANG_SECONDS)
            tips = {writer.append(b"order", timeout=HANG_SECONDS).commit.certificate.tip for _ in range(3)}
            self.assertLessEqual(tips, self.kept())
            call = client._nodes.call
            with mock.patch.object(client._nodes, "call", lambda *a, **k: (answer := call(*a, **k)) | {"heads": answer.get("heads", [])[:1] * 2}):
                client.close()
            self.assertLessEqual(tips, self.kept())
            self.cluster.run("audit", "--genesis", Path(self.cluster.profile).parent / "consortium" / "genesis.json", "--profile", self.cluster.profile,
                             "--out", self.cluster.folder / "proof.json", *self.bundles())

            def next_client_confirms_them():
                with kestrel.Client(self.cluster.profile) as successor:
                    successor.end(HANG_SECONDS)
                return not tips & self.kept()

            wait_until(next_client_confirms_them)
            self.assertEqual(len(self.bundles()), 1)
            self.assertTrue(self.kept())

    def test_a_writer_goes_on_while_only_one_hospital_confirms(self):
        with mock.patch.multiple("kestrel.kept", CROWDED=2, THIN=4, MAX_KEPT=16), kestrel.Client(self.cluster.profile) as client:
            call = client._nodes.call
            with mock.patch.object(client._nodes, "call", lambda *a, **k: (answer := call(*a, **k)) | {"heads": answer.get("heads", [])[:1]}):
                writer = client.writer(timeout=HANG_SECONDS)
                receipts = [writer.append(b"order", timeout=HANG_SECONDS) for _ in range(40)]
                client.close()
            self.assertIn(receipts[-1].commit.certificate.tip, self.kept())

    def test_a_disk_that_refuses_stops_no_order(self):
        with (kestrel.Client(self.cluster.profile) as client, mock.patch("os.fsync", side_effect=OSError("no space")),
              self.assertLogs("kestrel", "WARNING")):
            client.writer(timeout=HANG_SECONDS).append(b"order", timeout=HANG_SECONDS)
