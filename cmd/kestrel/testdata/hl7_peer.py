"""Sends orders to two bridges with python-hl7, and listens for their delivery. It prints its listener's address."""

import asyncio
import ssl
import sys

import hl7
import hl7.client
import hl7.mllp

plain, guarded, certificate, key = sys.argv[1:]


def order(control_id, mark):
    return hl7.parse(
        f"MSH|^~\\&|CPOE|NORTH|PHARMACY|SOUTH|20270104120000||RDE^O11^RDE_O11|{control_id}|P|2.5\r"
        f"PID|1||943^^^NHS^NH\rRXE||warfarin\rZKC|{mark}"
    )


def expect(ack, status, control_id, segment, position):
    got = [ack["MSA.1"], ack["MSA.2"], ack[segment + ".1"]]
    assert got == [status, control_id, position], got


def tls(purpose, with_certificate=True):
    context = ssl.create_default_context(purpose, cafile=certificate)
    context.verify_mode = ssl.CERT_REQUIRED
    if with_certificate:
        context.load_cert_chain(certificate, key)
    return context


async def send_securely(message, with_certificate):
    reader, writer = await hl7.mllp.open_hl7_connection(*guarded.split(":"), ssl=tls(ssl.Purpose.SERVER_AUTH, with_certificate))
    writer.writemessage(message)
    return await reader.readmessage()


async def main():
    delivered = asyncio.Queue()

    async def receive(reader, writer):
        for _ in range(2):
            message = await reader.readmessage()
            writer.writemessage(message.create_ack())
            await writer.drain()
            delivered.put_nowait(message)

    server = await hl7.mllp.start_hl7_server(receive, "127.0.0.1", 0, ssl=tls(ssl.Purpose.CLIENT_AUTH))
    print("127.0.0.1:%d" % server.sockets[0].getsockname()[1], flush=True)

    host, port = plain.split(":")
    with hl7.client.MLLPClient(host, int(port)) as client:
        for control_id, status, segment in ("a", "AA", "ZKR"), ("a", "AA", "ZKR"), ("b", "AE", "ZKW"):
            ack = client.send_message(order(control_id, 0)).strip(b"\x0b\x1c\r")
            expect(hl7.parse(ack), status, control_id, segment, "0")
    try:
        await send_securely(order("stranger", 1), with_certificate=False)
    except (OSError, asyncio.IncompleteReadError):
        pass
    else:
        raise AssertionError("a sender with no certificate was answered")
    expect(await send_securely(order("b", 1), with_certificate=True), "AA", "b", "ZKR", "1")
    for position in 0, 1:
        got = await delivered.get()
        assert got["MSH.10"].startswith(f"{position}-"), got["MSH.10"]
        assert str(got) == str(order(got["MSH.10"], position))


asyncio.run(main())
