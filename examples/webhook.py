"""A webhook for `kestrel consume` that prints each entry once. Usage: webhook.py PORT

A real one keeps the ids in its database, in the transaction that acts on the entry.
"""

import base64
import json
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

seen: set[str] = set()
lock = threading.Lock()


class Receiver(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        entry = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        with lock:
            if entry["id"] not in seen:
                print(entry["position"], ascii(entry["key"]), base64.b64decode(entry["payload"]), flush=True)
                seen.add(entry["id"])
        self.send_response_only(204)
        self.end_headers()


ThreadingHTTPServer.request_queue_size = 256  # each shard has a connection
server = ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Receiver)
print(f"Listening at http://127.0.0.1:{server.server_port}", flush=True)
server.serve_forever()
