"""The verifier against the test vectors. Run in python/: /usr/bin/python3 -m unittest tests.test_verifier"""

import base64
import json
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from kestrel import Invalid, Refusal, Verifier, structures
from kestrel.bundles import read_bundle
from kestrel.encoding import Kind, decode, digest, leaf, message
from kestrel.files import read_file, write_receipt
from kestrel.lineage import MAX_CHARTER_BYTES, Lineage

VECTORS = Path(__file__).resolve().parents[2] / "testdata" / "vectors"
CASES = [json.loads(line) for line in (VECTORS / "cases.jsonl").read_text().splitlines()]

# Words of a vector's reason, and the words that this verifier has for the same rule. The first
# row that fits counts. A reason that fits no row must be repeated from its last colon on.
REASONS = [
    ("a commit with no block", "R3"),
    ("malformed encoding", "malformed"),
    ("is not a mark", "malformed: a mark"),
    ("may not sign for", "does not speak for"),
    ("of another era than", "R6: the pack is not of"),
    ("the block skipped", "R8: the block skipped"),
    ("skips overlap", "R7: the skips"),
    ("does not list this pack", "R7: the block does not list"),
    ("does not hold this entry at", "R8: the entry is not at"),
    ("bad signature", "bad signature"),
    ("needless", "C7: .* is needless"),
    ("far longer", "C7: a list"),
    ("right to a seat", "C6: a node has no right"),
    ("two root keys", "has two roots"),
    ("lacks the recovery", "A1|not of its charter's era"),
    ("invalid entry", "R1"),
    ("does not follow", "R4: a block does not follow"),
    ("changes round away", "R4: a block changes round"),
    ("unknown charter", "unknown charter"),
    ("not of its charter's round", "not of its charter's round"),
    ("does not lie after", "does not lie after"),
    ("is counted twice", "is counted twice"),
    ("is not in the group", "is not in the group"),
    ("not enrolled as a node", "not enrolled for the role node"),
    ("operator", "not enrolled for the role operator"),
    ("group has", "wrong size of group"),
    ("group repeats", "nodes of a group do not ascend"),
    ("says something else", "answers another question|C5: a promise is above"),
    ("not of an earlier round", "C1"),
    ("names another base", "C2: the recovery names"),
    ("does not begin an era", "does not begin an era"),
    ("the vouch is for round", "C3"),
    ("lacks the stops", "C4: there is not one quorum of stops|no recovery of era|not of its charter's era"),
    ("first matchmakers", "C4: the first group"),
    ("the floor of", "C4: a floor"),
    ("is recalled, for another round", "C5: a yield"),
    ("is not settled", "C5: a round is not settled"),
    ("its enrolments", "C6"),
    ("an honest node could sign", "do not contradict"),
    ("the statements show", "P1: the statements show"),
    ("did not vouch", "P2|the accused are not"),
    ("it shows no fork", "P4: it shows no fork"),
    ("no part in its fork", "P4: its statements had no part"),
    ("the quorums are empty", "P3: the quorums"),
    ("the common members", "P3: the common seats"),
]

# These name the log id as a block's charter. Kestrel finds fault with the round, while by the
# specification the log id is simply not in the lineage.
OTHER_REASONS = {
    "receipts/header-under-genesis.json": "unknown charter",
    "receipts/charter-base-false-genesis.json": "unknown charter",
}

# Between them these hold every structure.
FLIPPED = [
    "receipts/across-rounds.json", "receipts/key-and-condition.json",
    "receipts/among-packs-and-skips.json", "receipts/era-anchor.json", "refusals/conflict.json",
    "receipts/charter-by-yield.json", "receipts/charter-by-stops.json",
    "receipts/charter-vouched.json", "receipts/charter-recovery.json",
    "proofs/double-proposal-overlap.json", "proofs/hidden-round-middle.json",
    "proofs/wrong-vouch.json", "proofs/lost-state.json",
]
CHARTER_STRIDE = 13  # charters are long, and each flip costs dozens of signature checks


def read(name):
    return (VECTORS / name).read_bytes()


def flips(data, stride=1):
    """Yields the data with one bit flipped, once for every stride bytes."""
    for at in range(0, len(data), stride):
        yield data[:at] + bytes([data[at] ^ (1 << at % 8)]) + data[at + 1 :]


def damaged(value, name=None):
    """Yields copies of a JSON value, each with one bit flipped in what some field stands for."""
    if isinstance(value, dict):
        for key, field in value.items():
            yield from ({**value, key: bad} for bad in damaged(field, key))
    elif isinstance(value, list):
        for i, item in enumerate(value):
            yield from (value[:i] + [bad] + value[i + 1 :] for bad in damaged(item, name))
    elif isinstance(value, int):
        yield from (value ^ (1 << bit) for bit in range(64))
    elif name in ("pack", "commit", "lineage", "evidence", "payload"):
        stride = CHARTER_STRIDE if name == "lineage" else 1
        yield from (base64.b64encode(bad).decode() for bad in flips(base64.b64decode(value), stride))
    else:
        yield from (bad.decode("latin-1") for bad in flips(value.encode()))


class VerifierTest(unittest.TestCase):
    def test_every_file_is_a_case(self):
        files = {str(path.relative_to(VECTORS)) for path in VECTORS.glob("*/*.json")}
        self.assertEqual({case["file"] for case in CASES}, files)

    def test_valid_vectors(self):
        for case in (case for case in CASES if case["valid"]):
            with self.subTest(case["file"]):
                result = Verifier(read(case["genesis"])).verify(read(case["file"]))
                if "named" in case:
                    named = [{"node": accused.name, "offence": proof.offence}
                             for proof in result for accused in proof.accused]
                    self.assertEqual(named, case["named"])
                elif "position" in case:
                    self.assertEqual(result.position, case["position"])
                else:
                    self.assertIsInstance(result, Refusal)

    def test_invalid_vectors_fail_for_their_reason(self):
        for case in (case for case in CASES if not case["valid"]):
            verifier = Verifier(read(case["genesis"]))
            reason = OTHER_REASONS.get(case["file"], case["reason"])
            same_words = reason.rpartition(": ")[2]
            ours = next((ours for theirs, ours in REASONS if theirs in reason), same_words)
            with self.subTest(case["file"]), self.assertRaisesRegex(Invalid, ours):
                verifier.verify(read(case["file"]))

    def test_flipped_bits_fail(self):
        verifier = Verifier(read("genesis.json"))
        for name in FLIPPED:
            with self.subTest(name):
                verifier.verify(read(name))
                for bad in damaged(json.loads(read(name))):
                    self.assertRaises(Invalid, verifier.verify, json.dumps(bad).encode())

    def test_flipped_bits_of_genesis_fail(self):
        receipt = read("receipts/plain.json")
        for bad in flips(json.dumps(json.loads(read("genesis.json"))).encode()):
            with self.assertRaises(Invalid):
                Verifier(bad).verify(receipt)

    def test_a_receipt_says_who_sent_and_who_signed(self):
        verifier = Verifier(read("genesis.json"))
        for name, role in [("plain", "node"), ("signed-by-its-system", "writer")]:
            receipt = verifier.verify(read(f"receipts/{name}.json"))
            self.assertEqual((receipt.entry.origin, receipt.entry.system), ("hospital-n1", "pharmacy"))
            self.assertEqual(receipt.placement.pack.signer.role, role)

    def test_files_are_written_as_they_were_read(self):
        verifier = Verifier(read("genesis.json"))
        for case in (case for case in CASES if case["valid"] and "named" not in case):
            with self.subTest(case["file"]):
                receipt, lineage = read_file(read(case["file"])), Lineage(verifier.log)
                self.assertEqual(json.loads(write_receipt(receipt)), json.loads(read(case["file"])))
                for charter in receipt.lineage:
                    lineage.add(charter)
                verifier.verify(write_receipt(receipt._replace(lineage=lineage.needed_by(receipt.commit))))

    def test_a_padded_charter_fails(self):  # too large to keep as a vector
        receipt = json.loads(read("receipts/charter-by-yield.json"))
        charter = decode(structures.Charter, base64.b64decode(receipt["lineage"][-1]))
        padded = charter._replace(yields=charter.yields * (MAX_CHARTER_BYTES // 200))
        receipt["lineage"].append(base64.b64encode(padded.write()).decode())
        with self.assertRaisesRegex(Invalid, "C7: the charter is too large"):
            Verifier(read("genesis.json")).verify(json.dumps(receipt).encode())

    def test_messages(self):
        log = Verifier(read("genesis.json")).log
        want = {name: bytes.fromhex(text) for name, text in json.loads(read("messages.json")).items()}
        self.assertEqual((log.genesis.write(), log.id), (want["genesis encoded"], want["genesis hash"]))
        for name, type_, hash_, hash_name in [
            ("entry", structures.Entry, leaf, "entry leaf hash"),
            ("group", structures.Group, lambda b: digest(Kind.GROUP, b), "group hash"),
            ("header", structures.Header, lambda b: digest(Kind.HEADER, b), "header hash"),
            ("pack header", structures.PackHeader, lambda b: digest(Kind.PACK_ID, b), "pack id"),
        ]:
            self.assertEqual(hash_(type_.write(decode(type_, want[f"{name} encoded"]))), want[hash_name])
        for name in ("proposal", "vote", "promise", "yield", "match", "stop", "ready"):
            excerpt = structures.excerpt_of(decode(structures.Statement, want[f"{name} encoded"]))
            self.assertEqual(message(excerpt.kind, log.id + excerpt.body()), want[f"{name} message"])

    def test_the_sample_bundle_verifies_and_outlives_a_torn_write(self):
        bundle = read("sample.evidence")
        *charters, commit = read_bundle(bundle[:100] + bundle)
        lineage = Lineage(Verifier(read("genesis.json")).log)
        for charter in charters:
            lineage.add(charter)
        lineage.check_commit(commit)
        self.assertEqual(len(charters), 2)
        self.assertEqual([p.header.height for p in commit.proposals], [1, 2, 3, 4])

    def test_exit_codes(self):
        for name, code in [("receipts/plain.json", 0), ("proofs/two.json", 0), ("refusals/conflict.json", 0),
                           ("receipts/vote-forged.json", 1), ("sample.evidence", 1), ("absent", 1)]:
            with self.subTest(name):
                run = subprocess.run(
                    [sys.executable, "-m", "kestrel", "--genesis", VECTORS / "genesis.json", VECTORS / name],
                    cwd=Path(__file__).resolve().parents[1], capture_output=True, text=True)
                self.assertEqual(run.returncode, code)
                self.assertNotIn("Traceback", run.stderr)

    def test_files_that_windows_saved_verify(self):
        for encoding in ("utf-8-sig", "utf-16"):
            with self.subTest(encoding), tempfile.TemporaryDirectory() as folder:
                genesis, receipt = Path(folder, "genesis.json"), Path(folder, "receipt.json")
                genesis.write_text(read("genesis.json").decode(), encoding, newline="\r\n")
                receipt.write_text(read("receipts/plain.json").decode(), encoding, newline="\r\n")
                run = subprocess.run(
                    [sys.executable, "-m", "kestrel", "--genesis", genesis, receipt],
                    cwd=Path(__file__).resolve().parents[1], capture_output=True, text=True)
                self.assertEqual(run.returncode, 0, run.stderr)
