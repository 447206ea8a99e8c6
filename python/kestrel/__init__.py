"""A second verifier of Kestrel's receipts, refusals and proofs.

It is written from docs/formats.md and not from the Go code. The names of its structures and
of its rules (C1, R3, P2) are those of that document.
"""

from .encoding import Invalid
from .structures import Entry, Mark, Proof, Receipt, Refusal
from .verifier import Verifier

__all__ = ["Entry", "Invalid", "Mark", "Proof", "Receipt", "Refusal", "Verifier"]
