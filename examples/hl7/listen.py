"""An MLLP listener that prints each message and accepts it. It needs Debian's python3-hl7. Usage: listen.py PORT"""

import asyncio
import sys

import hl7.mllp


async def receive(reader, writer):
    try:
        while True:
            message = await reader.readmessage()
            print(str(message).replace("\r", "\n"), flush=True)
            writer.writemessage(message.create_ack())
            await writer.drain()
    except asyncio.IncompleteReadError:  # the bridge has hung up
        writer.close()


async def main():
    server = await hl7.mllp.start_hl7_server(receive, "127.0.0.1", int(sys.argv[1]), encoding="utf-8")
    await server.serve_forever()


asyncio.run(main())
