"""Sends a file of orders for 50 patients to a bridge, and checks the answer as python-hl7 parses it."""

import socket
import sys

import hl7

PATIENTS, ORDERS = 50, 300
orders = "".join(
    f"MSH|^~\\&|CPOE|NORTH|PHARMACY|SOUTH|20270104120000||OMP^O09|m{i}|P|2.5\rPID|1||{i % PATIENTS}^^^NHS^NH\rRXO|warfarin\r"
    for i in range(ORDERS)
)
sent = hl7.parse_file(f"FHS|^~\\&|CPOE||||||||file-1\rBHS|^~\\&|CPOE||||||||batch-1\r{orders}BTS|{ORDERS}\rFTS|1\r")

host, port = sys.argv[1].split(":")
with socket.create_connection((host, int(port))) as connection:
    connection.sendall(b"\x0b" + str(sent).encode() + b"\x1c\r")
    connection.shutdown(socket.SHUT_WR)
    answer = hl7.parse_file(connection.makefile("rb").read().strip(b"\x0b\x1c\r"))

(batch,) = answer
assert (str(answer.header[12]), str(batch.header[12]), str(batch.trailer[1])) == ("file-1", "batch-1", str(ORDERS))
assert [(ack["MSA.1"], ack["MSA.2"]) for ack in batch] == [("AA", f"m{i}") for i in range(ORDERS)]
positions = [int(ack["ZKR.1"]) for ack in batch]
assert all(positions[i - PATIENTS] < positions[i] for i in range(PATIENTS, ORDERS)), positions
