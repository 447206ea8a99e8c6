"""Sends the message on standard input, a segment to a line, and prints the answer. It needs Debian's python3-hl7. Usage: send.py PORT"""

import sys

import hl7.client

message = b"".join(segment + b"\r" for segment in sys.stdin.buffer.read().splitlines())
with hl7.client.MLLPClient("127.0.0.1", int(sys.argv[1])) as client:
    answer = client.send_message(message)
sys.stdout.buffer.write(answer.strip(b"\x0b\x1c\r").replace(b"\r", b"\n") + b"\n")
