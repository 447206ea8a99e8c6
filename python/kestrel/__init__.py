"""A client of Kestrel, and a second verifier of its receipts, refusals and proofs.

Both are written from docs/reference/formats.md and docs/use/api.md, and not from the Go code. The names of the
structures and of the rules (C1, R3, P2) are those of docs/reference/formats.md.
"""

from .batch import Draft
from .charts import Chart, ChartLink, Linked, LinkHalf, hash_key, link_half
from .client import Client, History, Writer
from .consumer import Consumer
from .consumer_instance import Delivery, Lag
from .consumer_links import Link
from .consumer_records import is_record
from .encoding import Invalid
from .errors import ConditionFailed, Error, NewEra, Refused, Unavailable
from .structures import Entry, Mark, Proof, Receipt, Refusal
from .verifier import Verifier

__all__ = [
    "Chart", "ChartLink", "Client", "ConditionFailed", "Consumer", "Delivery", "Draft", "Entry", "Error", "History", "Invalid", "Lag", "Link", "LinkHalf",
    "Linked", "Mark", "NewEra", "Proof", "Receipt", "Refusal", "Refused", "Unavailable", "Verifier", "Writer", "hash_key", "is_record", "link_half",
]
