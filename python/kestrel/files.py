"""The JSON files: genesis, receipts, refusals and proofs (docs/reference/formats.md, sections 1, 3, 7 and 8).

Each json_ function checks the form of one value strictly, and returns it in its binary type.
"""

import base64
import json
import re

from .encoding import Invalid, decode, require
from .structures import (
    Charter, Commit, Enrolment, Entry, Founder, Genesis, Mark, Placement, Proof, Receipt, Refusal,
    TwoExcerpts, TwoQuorums, VouchedExcerpts, WHOLE_CHART,
)

RECEIPT_FORMAT = "kestrel-receipt-2"
REFUSAL_FORMAT = "kestrel-refusal-2"
PROOF_FORMAT = "kestrel-proof-1"


def read_genesis(data):
    return json_genesis(parse(data))


def read_file(data):
    """Returns the Receipt, the Refusal or the list of Proofs that a file holds, unverified."""
    value = typed(parse(data), dict)
    readers = {RECEIPT_FORMAT: json_receipt, REFUSAL_FORMAT: json_refusal, PROOF_FORMAT: json_proofs}
    format_ = json_string(value.pop("format", None))
    require(format_ in readers, f"malformed: the format is none of {', '.join(readers)}")
    return readers[format_](value)


def write_receipt(receipt):
    """Returns the file of a Receipt or a Refusal."""
    def text(data):
        return base64.b64encode(data).decode()

    entry = receipt.entry._asdict()
    condition = entry.pop("condition")
    entry.update(unchanged_since=condition.numbers() if condition else "", payload=text(entry["payload"]))
    if isinstance(receipt, Receipt):
        outcome = {"format": RECEIPT_FORMAT, "position": receipt.position}
    else:
        outcome = {"format": REFUSAL_FORMAT, "reason": receipt.reason, "detail": receipt.detail}
    return json.dumps({
        **outcome, "entry": {name: value for name, value in entry.items() if value != ""},
        "index": receipt.index, "path": [hash_.hex() for hash_ in receipt.path],
        "pack": text(receipt.placement.write()), "commit": text(receipt.commit.write()),
        "lineage": [text(charter.write()) for charter in receipt.lineage]}).encode()


def parse(data):
    def integer(text):  # int() alone would take "-0"
        require(not text.startswith("-"), "malformed: a number has a sign")
        return int(text)

    def object_(pairs):
        require(len(dict(pairs)) == len(pairs), "malformed: a field is repeated")
        return dict(pairs)

    try:
        return json.loads(data.decode(), parse_int=integer, object_pairs_hook=object_)
    except (ValueError, RecursionError):
        raise Invalid("malformed: not JSON in UTF-8") from None


def typed(value, type_):
    require(type(value) is type_, f"malformed: {type(value).__name__} where {type_.__name__} is due")
    return value


def json_object(value, **fields):
    """Returns the fields, in the order given, each passed through its function."""
    require(typed(value, dict).keys() == fields.keys(), "malformed: a field is missing or unknown")
    return [convert(value[name]) for name, convert in fields.items()]


def json_list(convert):
    return lambda value: tuple(map(convert, typed(value, list)))


def json_number(bits):
    def convert(value):
        require(typed(value, int) < 1 << bits, f"malformed: a number does not fit u{bits}")
        return value

    return convert


def json_hex(size):
    def convert(value):
        require(re.fullmatch(f"[0-9a-f]{{{2 * size}}}", typed(value, str)), "malformed: bad hex")
        return bytes.fromhex(value)

    return convert


def json_bool(value):
    return typed(value, bool)


def json_decimal(value):
    require(re.fullmatch("0|[1-9][0-9]{0,19}", typed(value, str)), "malformed: bad decimal number")
    return json_number(64)(int(value))


def json_mark(value):
    era, colon, position = typed(value, str).removeprefix("L").rpartition(":")
    mark = Mark(json_decimal(era) if colon else 0, json_decimal(position))
    if value.startswith("L"):
        mark = Mark(mark.plain().era | WHOLE_CHART, mark.position)
    require(value in (str(mark), mark.numbers()), "malformed: a mark names era 0")
    return mark


def json_string(value):
    try:
        size = len(typed(value, str).encode())
    except UnicodeEncodeError:
        raise Invalid("malformed: a string has half a surrogate pair") from None
    require(size <= 255, "malformed: a string has more than 255 bytes")
    return value


def json_base64(value):
    try:
        data = base64.b64decode(typed(value, str))
    except ValueError:
        raise Invalid("malformed: bad base64") from None
    require(base64.b64encode(data).decode() == value, "malformed: base64 is not canonical")
    return data


def json_path(value: object) -> tuple[bytes, ...]:
    data = json_base64(value)
    require(len(data) % 32 == 0, "malformed: a path is not made of hashes")
    return tuple([data[at : at + 32] for at in range(0, len(data), 32)])


def json_encoded(type_):
    return lambda value: decode(type_, json_base64(value))


def json_enrolment(value):
    return Enrolment(*json_object(
        value, role=json_string, name=json_string, hospital=json_string,
        key=json_hex(32), seatable=json_bool, signature=json_hex(64)))


def json_genesis(value):
    def policy(value):
        u8 = json_number(8)
        return json_object(value, least_acceptors=u8, least_matchmakers=u8, margin=u8)

    def founder(value):
        return Founder(*json_object(
            value, enrolment=json_enrolment, life=json_decimal, acceptor=json_bool,
            matchmaker=json_bool, peer_address=json_string, client_address=json_string))

    root, recovery, limits, founders = json_object(
        value, root=json_hex(32), recovery=json_hex(32), policy=policy, founders=json_list(founder))
    return Genesis(root, recovery, *limits, founders)


def json_entry(value):
    require("" not in (typed(value, dict).get("key"), value.get("unchanged_since")),
            "malformed: an empty key or condition is not left out")
    return Entry(*json_object(
        {"key": "", "unchanged_since": "", **value},
        origin=json_string, system=json_string, writer=json_string, sequence=json_number(64),
        key=json_string, unchanged_since=lambda mark: None if mark == "" else json_mark(mark),
        payload=json_base64))


# The fields that a receipt and a refusal share.
LISTING = dict(
    entry=json_entry, index=json_number(64), path=json_list(json_hex(32)),
    pack=json_encoded(Placement), commit=json_encoded(Commit),
    lineage=json_list(json_encoded(Charter)))


def json_receipt(value):
    return Receipt(*json_object(value, position=json_number(64), **LISTING))


def json_refusal(value):
    return Refusal(*json_object(value, reason=json_string, detail=json_number(64), **LISTING))


def json_proofs(value):
    def proof(value):
        offence, accused, evidence = json_object(
            value, offence=json_string, accused=json_list(json_enrolment), evidence=json_base64)
        type_ = {"lost state": TwoQuorums, "wrong vouch": VouchedExcerpts}.get(offence, TwoExcerpts)
        return Proof(offence, accused, decode(type_, evidence))

    (proofs,) = json_object(value, proofs=json_list(proof))
    require(proofs, "malformed: the file holds no proof")
    return list(proofs)
