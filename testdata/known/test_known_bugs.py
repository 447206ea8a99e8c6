"""Open bugs that take several hospitals' operators. Each test passes only while its bug shows: see docs/known-issues.md."""
import shutil
import time
import unittest

from consortium import Consortium, until


class KnownBugs(unittest.TestCase):
    def test_a_key_that_an_earlier_release_narrowed_reads_on_until_it_shows_its_new_certificate(self):
        c = Consortium(self)
        c.key("ward", "east", "reader --whole-log")
        shutil.copytree(c.dir / "ward", c.dir / "old")
        (c.dir / "c/issued/ward/certificate.pem").unlink()  # an earlier release did not compare the rights
        time.sleep(1.1)  # a certificate's dates are in seconds
        c.enrol("ward", "east", "reader,scoped")
        c.install("ward")
        c.must("append --key ann", "op1", b"warfarin\n")
        self.assertIn("warfarin", c.must("read --fresh --raw", "old"))
        until("the old certificate was refused", lambda: c.run("read --fresh --raw", "ward") == (0, "") and c.run("read --fresh --raw", "old")[0] != 0)
