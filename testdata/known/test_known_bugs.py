"""Open bugs that take several hospitals' operators. Each test passes only while its bug shows: see docs/known-issues.md."""
import shutil
import time
import unittest

from consortium import Consortium, until

TRY_AGAIN = 75


class KnownBugs(unittest.TestCase):
    def test_a_half_revoked_key_gets_no_answer(self):
        c = Consortium(self)
        c.key("bob", "east", "operator,writer")
        c.key("colleague", "east", "operator")
        c.must("append", "bob", b"before\n")
        c.must("revoke bob/certificate.pem", "colleague")
        self.assertEqual(c.run("append --timeout 10s", "bob", b"after\n")[0], TRY_AGAIN)

    def test_a_narrowed_key_reads_on_with_its_old_certificate(self):
        c = Consortium(self)
        c.key("ward", "east", "reader --whole-log")
        shutil.copytree(c.dir / "ward", c.dir / "old")
        time.sleep(1.1)  # a certificate's dates are in seconds
        c.enrol("ward", "east", "reader,scoped")
        c.install("ward")
        c.must("append --key ann", "op1", b"warfarin\n")
        until("the new certificate was served", lambda: c.run("read --fresh --raw", "ward") == (0, ""))
        self.assertIn("warfarin", c.must("read --fresh --raw", "old"))

    def test_a_shut_out_ends_at_a_restart(self):
        c = Consortium(self)
        c.key("kiosk", "h1", "reader --whole-log")
        c.must("append", "op1", b"warfarin\n")
        c.must("shut-out kiosk/certificate.pem", "op1")
        read = "read --raw --node n2 --timeout 5s"
        self.assertNotIn("warfarin", c.run(read, "kiosk")[1])
        c.kill("n2")
        c.start("n2")
        until("the key read again", lambda: "warfarin" in c.run(read, "kiosk")[1])
