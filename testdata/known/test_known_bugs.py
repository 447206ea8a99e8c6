"""Open bugs that take several hospitals' operators. Each test passes only while its bug shows: see docs/known-issues.md."""
import shutil
import signal
import subprocess
import time
import unittest

from consortium import Consortium, until

TRY_AGAIN = 75


class KnownBugs(unittest.TestCase):
    def with_a_dead_newcomer(self, **settings):
        c = Consortium(self, spares=2, **settings)
        c.kill("n4")
        c.begin_to_replace("n1", "n4").kill()
        return c

    def test_cancel_goes_in_a_circle(self):
        c = self.with_a_dead_newcomer()
        c.kill("n5")
        c.must("member replace n4=n5", "op1")
        self.assertIn("n4 has been replaced in its turn", c.run("member cancel n1")[1])
        self.assertIn("n4 is not being replaced", c.run("member cancel n4")[1])

    def test_cancel_undoes_another_replacement(self):
        c = self.with_a_dead_newcomer()
        c.kill("n5")
        c.must("member replace n4=n5", "op1")
        c.start("n4")
        c.begin_to_replace("n2", "n4", "op2")
        c.must("member cancel n1", "op1")
        c.start("n5")
        until("the cancelled n5 took the seat of n4", lambda: c.status().get("acceptors") == ["n1", "n3", "n5"])

    def test_replace_says_that_a_dead_newcomer_took_over(self):
        c = self.with_a_dead_newcomer()
        c.nodes["n5"].send_signal(signal.SIGSTOP)
        self.assertIn("took over", c.must("member replace n4=n5", "op1"))
        self.assertNotIn("n5", until("a status came", c.status)["acceptors"])

    def test_a_dead_newcomer_does_not_lapse(self):
        c = self.with_a_dead_newcomer(hospitals={"n5": "h1"})
        self.assertEqual(c.run("member replace n2=n5 --timeout 40s", "op2")[0], TRY_AGAIN)

    def test_a_repeated_add_holds_up_every_change(self):
        c = Consortium(self, spares=2)
        c.kill("n4")
        self.assertEqual(c.run("member add n4 --timeout 10s")[0], TRY_AGAIN)
        other = c.spawn("member replace n1=n5 --timeout 40s --profile op2/profile.toml", stdout=subprocess.DEVNULL)
        while other.poll() is None:
            c.run("member add n4 --timeout 3s")
        self.assertEqual(other.returncode, TRY_AGAIN)

    def test_an_ask_for_a_scope_cannot_be_taken_back(self):
        c = Consortium(self)
        for key, days in ("op1", 36500), ("op1", 365), ("op2", 36500):
            c.must(f"scope {days}", key)
        until("the mistaken ask counted", lambda: c.settle()["scope_days"] == 36500)

    def test_a_third_hospital_erases_an_ask_for_a_scope(self):
        c = Consortium(self)
        for key, days in ("op1", 90), ("op3", 30), ("op2", 90):
            c.must(f"scope {days}", key)
        self.assertEqual(c.settle()["scope_days"], 365)

    def test_a_revoked_operators_ask_still_counts(self):
        c = Consortium(self)
        c.must("scope 36500", "op3")
        for key in "op1", "op2":
            c.must("revoke c/issued/op3/certificate.pem", key)
        c.must("scope 36500", "op1")
        until("one operator set the period", lambda: c.settle()["scope_days"] == 36500)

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
