"""What an earlier release's registrar could do to a key, with several hospitals' operators."""
import shutil
import time
import unittest

from consortium import Consortium, until


class Renewals(unittest.TestCase):
    def test_a_key_that_an_earlier_release_narrowed_is_refused_though_it_never_shows_its_new_certificate(self):
        c = Consortium(self)
        c.key("ward", "east", "reader --whole-log")
        shutil.copytree(c.dir / "ward", c.dir / "old")
        (c.dir / "c/issued/ward/certificate.pem").unlink()  # an earlier release did not compare the rights
        time.sleep(1.1)  # a certificate's dates are in seconds
        c.enrol("ward", "east", "reader,scoped")
        c.install("ward")
        c.must("append --key ann", "op1", b"warfarin\n")
        self.assertIn("warfarin", c.must("read --fresh --raw", "old"))
        c.must(f"access renewals {c.dir}/c/issued/ward/certificate.pem", "op1")
        until("the old certificate was refused", lambda: c.run("read --fresh --raw", "old")[0] != 0)
        self.assertEqual(c.run("read --fresh --raw", "ward"), (0, ""))
