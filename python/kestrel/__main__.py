"""Check a Kestrel receipt, refusal or proof, offline, against genesis alone."""

import argparse
import sys
from pathlib import Path

from . import Invalid, Receipt, Verifier
from .saved import read_saved


def describe(content):
    if isinstance(content, list):
        return "\n".join(
            f"Valid proof of {proof.offence}, by {', '.join(e.name for e in proof.accused)}."
            for proof in content)
    entry, signer = content.entry, content.placement.pack.signer
    sender = f"It is from {entry.system} at {entry.origin}, and the {signer.role} {signer.name} signed it."
    if isinstance(content, Receipt):
        return f"Valid receipt: the log holds this entry at position {content.position}. {sender}"
    return f"Valid refusal: this entry's condition failed ({content.reason}, {content.detail}). {sender}"


def main():
    parser = argparse.ArgumentParser(
        prog="kestrel-verify", description=__doc__,
        epilog="Exits 0 if the file is valid, and 1 if not.")
    parser.add_argument("--genesis", required=True, type=Path, metavar="FILE")
    parser.add_argument("path", type=Path, metavar="PATH", help="a receipt, a refusal or a proof")
    args = parser.parse_args()
    at_fault = args.genesis
    try:
        verifier = Verifier(read_saved(args.genesis))
        at_fault = args.path
        print(describe(verifier.verify(read_saved(args.path))))
    except OSError as error:
        sys.exit(str(error))
    except (Invalid, UnicodeError) as error:
        sys.exit(f"{at_fault} is not valid: {error}")


if __name__ == "__main__":
    main()
