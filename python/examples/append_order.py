#!/usr/bin/python3
"""Append one order over HTTP and JSON (docs/api.md), and check its receipt."""

import argparse
import base64
import http.client
import json
import secrets
import ssl
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

from kestrel import Invalid, Receipt, Verifier

ATTEMPTS = 10
TIMEOUT_SECONDS = 15  # longer than a node waits for a quorum


def call(tls, url, method, request):
    """Makes a call, and sends the same bytes again while its outcome is unknown."""
    post = urllib.request.Request(
        f"{url}/kestrel.v1.{method}", json.dumps(request).encode(),
        {"Content-Type": "application/json"})
    for _ in range(ATTEMPTS):
        try:
            with urllib.request.urlopen(post, timeout=TIMEOUT_SECONDS, context=tls) as answer:
                return json.load(answer)
        except urllib.error.HTTPError as error:
            problem = error.read().decode()
            if "Retry-After" not in error.headers:
                sys.exit(f"{method} was refused: {problem}")
        except (OSError, http.client.HTTPException) as error:
            problem = error
        time.sleep(1)
    sys.exit(f"The outcome of {method} is unknown: {problem}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", required=True, type=Path,
                        help="holds genesis.json, root.pem, certificate.pem and key.pem")
    parser.add_argument("--url", required=True, help="a node of your own hospital, as https://HOST:PORT")
    parser.add_argument("order")
    args = parser.parse_args()

    verifier = Verifier((args.dir / "genesis.json").read_bytes())
    tls = ssl.create_default_context(cafile=args.dir / "root.pem")
    tls.load_cert_chain(args.dir / "certificate.pem", args.dir / "key.pem")

    # A new writer: an id that nobody else has, dated with the length of the log.
    length = call(tls, args.url, "Log/Head", {})["next_position"]
    writer, payload = f"example-{secrets.token_hex(8)}@{length}", args.order.encode()
    answer = call(tls, args.url, "Log/Append", {
        "writer": writer, "sequence": 1, "payload": base64.b64encode(payload).decode(),
        "with_lineage": True})

    try:
        receipt = verifier.verify(answer["receipt"].encode())
    except Invalid as error:
        sys.exit(f"The receipt is not valid: {error}")
    # A valid receipt for some other entry would say nothing of this order.
    entry = receipt.entry if isinstance(receipt, Receipt) else None
    if not entry or (entry.writer, entry.sequence, entry.payload) != (writer, 1, payload):
        sys.exit("The receipt is not for this order.")
    print(f"The order is at position {receipt.position}, and its receipt is valid.")


if __name__ == "__main__":
    main()
