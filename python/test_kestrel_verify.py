"""Run from the repository's root: /usr/bin/python3 -m unittest discover -s python"""

import base64
import json
import subprocess
import sys
import unittest
from pathlib import Path

import kestrel_verify
from kestrel_verify import Invalid, Verifier

VECTORS = Path(__file__).resolve().parent.parent / "testdata" / "vectors"
CASES = [json.loads(line) for line in (VECTORS / "cases.jsonl").read_text().splitlines()]

# Words of a vector's reason, and the words that this verifier has for the same rule. The first
# row that fits counts. A reason that fits no row must be repeated from its last colon on.
REASONS = [
    ("a commit with no block", "R3"),
    ("malformed encoding", "malformed"),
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
    ("does not begin an era", "C2: the generation"),
    ("the vouch is for round", "C3"),
    ("lacks the stops", "C4: there is not one quorum of stops"),
    ("first matchmakers", "C4: the first group"),
    ("the floor of", "C4: a floor"),
    ("is recalled, for another round", "C5: a yield"),
    ("is not settled", "C5: a round is not settled"),
    ("its enrolments", "C6"),
    ("an honest node could sign", "do not contradict"),
    ("the statements show", "P1: the statements show"),
    ("did not vouch", "P2"),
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
    "receipts/across-rounds.json", "receipts/key-and-signature.json",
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
    elif name in ("commit", "lineage", "evidence", "payload"):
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
                    named = [{"node": accused.name.decode(), "offence": proof.offence.decode()}
                             for proof in result for accused in proof.accused]
                    self.assertEqual(named, case["named"])
                else:
                    self.assertEqual(result.position, case["position"])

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

    def test_strings_that_are_not_unicode_fail(self):
        for text in (b'"\\ud800"', b'"\xff"'):
            with self.assertRaises(Invalid):
                kestrel_verify.json_string(kestrel_verify.parse_json(text))

    def test_a_padded_charter_fails(self):  # too large to keep as a vector
        receipt = json.loads(read("receipts/charter-by-yield.json"))
        charter = kestrel_verify.decode(kestrel_verify.Charter, base64.b64decode(receipt["lineage"][-1]))
        padded = charter._replace(yields=charter.yields * (kestrel_verify.MAX_CHARTER // 200))
        receipt["lineage"].append(base64.b64encode(padded.write()).decode())
        with self.assertRaisesRegex(Invalid, "C7"):
            Verifier(read("genesis.json")).verify(json.dumps(receipt).encode())

    def test_exit_codes(self):
        for name, code in [("receipts/plain.json", 0), ("proofs/two.json", 0),
                           ("receipts/vote-forged.json", 1), ("sample.evidence", 1), ("absent", 1)]:
            with self.subTest(name):
                run = subprocess.run(
                    [sys.executable, kestrel_verify.__file__, "--genesis", "genesis.json", name],
                    cwd=VECTORS, capture_output=True, text=True)
                self.assertEqual(run.returncode, code)
                self.assertNotIn("Traceback", run.stderr)
