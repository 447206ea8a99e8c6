"""An MLLP listener that prints each message and accepts it. It needs Debian's python3-hl7. Usage: listen.py PORT"""

import asyncio
import sys

import hl7
import hl7.mllp

# Python's codec for each name in MSH-18.
CODECS = {
    **{f"8859/{part}": f"iso8859-{part}" for part in (*range(1, 10), 15)},
    "BIG-5": "cp950",
    "GB 18030-2000": "gb18030",
    "GBK": "gb18030",
    "Shift_JIS": "cp932",
    "ISO IR87": "iso2022_jp_ext",
    "ISO IR159": "iso2022_jp_ext",
    "KS X 1001": "euc_kr",
}
MAX_FRAME_BYTES = 2 << 20  # a message may have 1 MiB, and the bridge adds a little


def codec_of(block: bytes) -> str:
    """The header is in the character set that it names, so each codec must find its own name there."""
    header = block.partition(b"\r")[0]
    for name, codec in CODECS.items():
        fields = header.decode(codec, "replace").split("|")
        if len(fields) >= 18 and name in fields[17].split("~"):
            return codec
    return "utf-8"


async def receive(reader: hl7.mllp.HL7StreamReader, writer: hl7.mllp.HL7StreamWriter) -> None:
    try:
        while True:
            block = await reader.readblock()
            codec = codec_of(block)
            message = hl7.parse(block.decode(codec, "backslashreplace"))
            print(str(message).replace("\r", "\n"), flush=True)
            writer.writeblock(str(message.create_ack()).encode(codec, "replace"))
            await writer.drain()
    except asyncio.IncompleteReadError:  # the bridge has hung up
        writer.close()


async def main() -> None:
    server = await hl7.mllp.start_hl7_server(receive, "127.0.0.1", int(sys.argv[1]), limit=MAX_FRAME_BYTES)
    print(f"Listening at 127.0.0.1:{server.sockets[0].getsockname()[1]}", flush=True)
    await server.serve_forever()


asyncio.run(main())
