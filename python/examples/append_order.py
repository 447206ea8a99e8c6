#!/usr/bin/python3
"""Append an order for a patient, unless the patient has had the same one already."""

import argparse

import kestrel

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--profile", required=True, help="a profile.toml with the rights to read and write")
parser.add_argument("patient")
parser.add_argument("order")
args = parser.parse_args()

with kestrel.Client(args.profile) as client:
    writer = client.writer()
    while True:
        history = client.lookup(args.patient)
        if any(receipt.entry.payload == args.order.encode() for receipt in history.receipts):
            raise SystemExit("The patient has this order already.")
        try:
            receipt = writer.append(args.order.encode(), key=args.patient, unchanged_since=history.as_of)
            break
        except kestrel.ConditionFailed:
            continue  # someone else wrote about the patient first, so look again
    print(f"The order is at position {receipt.position}, and its receipt is valid.")
