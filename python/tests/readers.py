"""Each way to read the log, behind one interface: turn() reads on from the reader's own place, and returns the orders that it was given."""

import base64
import http.server
import json
import re
import signal
import socketserver
import subprocess
import tempfile
import threading
import urllib.error
import urllib.request
from contextlib import contextmanager

import kestrel

from .cluster import HANG_SECONDS, KESTREL, wait_until


class Told(Exception):
    """The reader was told, in so many words, that it cannot be given what it is owed."""


def orders_in(text):
    return re.findall(r"order-[a-z]+-[a-z]+-\d", text)


@contextmanager
def running(*args, stop=signal.SIGTERM):
    with tempfile.TemporaryFile("w+") as log, subprocess.Popen(
            [KESTREL, *args, "--json", "--timeout", "1m"], stdout=subprocess.PIPE, stderr=log, text=True) as process:
        try:
            yield process
        finally:
            failed = process.poll()
            process.send_signal(stop)
        if failed:
            log.seek(0)
            raise Told(log.read())


@contextmanager
def fhir_bridge(profile):
    """Yields a function that searches MedicationRequests, or creates one."""
    with running("bridge", "fhir", "--listen", "127.0.0.1:0", "--any-system", "--resend-window", "1", "--profile", profile) as bridge:
        url = json.loads(bridge.stdout.readline())["url"] + "/MedicationRequest"

        def call(query="", resource=None):
            headers = {"Content-Type": "application/fhir+json", "Kestrel-User": "nurse"}
            request = urllib.request.Request(url + query, resource and json.dumps(resource).encode(), headers)
            try:
                with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=HANG_SECONDS) as response:
                    return response.read().decode()
            except urllib.error.HTTPError as error:
                with error:
                    raise Told(error.read().decode()) from None

        yield call


def chart(profile, patient):
    """Returns the patient's open orders, by `kestrel chart`."""
    done = subprocess.run([KESTREL, "chart", patient, "--json", "--user", "nurse", "--purpose", "care", "--profile", profile, "--timeout", "1m"],
                          capture_output=True, text=True, timeout=HANG_SECONDS, check=False)
    if done.returncode:
        raise Told(done.stdout + done.stderr)
    return [order["drug"]["text"] for order in json.loads(done.stdout)["open"]]


class Go:
    next = 0

    def turn(self, profile, *_):
        done = subprocess.run([KESTREL, "read", "--fresh", "--json", "--from", str(self.next), "--profile", profile, "--timeout", "1m"],
                              capture_output=True, text=True, timeout=HANG_SECONDS, check=False)
        if done.returncode:
            raise Told(done.stdout + done.stderr)
        return self.take(map(json.loads, done.stdout.splitlines()))

    def take(self, entries):
        orders = []
        for entry in entries:
            self.next = int(entry["position"]) + 1
            orders += orders_in(base64.b64decode(entry["payload"]).decode("latin-1"))
        return orders


class Json(Go):
    block = ""

    def turn(self, profile, *_):
        orders = []
        with kestrel.Client(profile) as client:
            def read_page(node, seconds):
                return client._nodes.call(node, "ReadPage", {"from": self.next, "after_block": self.block, "fresh": True}, seconds)

            while True:
                page = client._nodes.retry(read_page, HANG_SECONDS)
                orders += self.take(page["entries"])
                self.next, self.block = int(page["next"]), page["last_block"]
                if self.next >= int(page["end"]):
                    return orders


class Python:
    next = 0

    def turn(self, profile, last, _):
        orders = []
        with kestrel.Client(profile) as client:
            while last not in orders:
                try:
                    for receipt in client.follow(self.next, HANG_SECONDS):
                        self.next = receipt.position + 1
                        orders += orders_in(receipt.entry.payload.decode("latin-1"))
                        if last in orders:
                            break
                except kestrel.NewEra as era:
                    self.next = era.position
        return orders


class PythonConsumer:
    def turn(self, profile, last, _):
        orders = []
        with kestrel.Client(profile) as client:
            consumer = kestrel.Consumer(client, "python")

            def handle(delivery):
                orders.extend(orders_in(delivery.payload.decode("latin-1")))
                if last in orders:
                    consumer.stop()

            watchdog = threading.Timer(HANG_SECONDS, consumer.stop)
            watchdog.start()
            try:
                consumer.run(handle)
            except ValueError as error:
                raise Told(error) from None
            finally:
                watchdog.cancel()
        return orders


class Webhook:
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            post = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            self.server.orders += orders_in(base64.b64decode(post["payload"]).decode("latin-1"))
            self.send_response_only(204)
            self.end_headers()

    def command(self, address):
        return "consume", "webhook", "--shards", "1", "--webhook", f"http://{address}"

    def turn(self, profile, last, stop):
        with socketserver.ThreadingTCPServer(("127.0.0.1", 0), self.Handler) as server:
            server.orders, server.handle_error = [], lambda *_: None  # a sender that is killed breaks its connection
            threading.Thread(target=server.serve_forever, daemon=True).start()
            try:
                with running(*self.command(f"127.0.0.1:{server.server_address[1]}"), "--profile", profile, stop=stop) as process:
                    wait_until(lambda: last in server.orders or process.poll())
            finally:
                server.shutdown()
            return server.orders


class HL7(Webhook):
    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            frames = b""
            while part := self.rfile.read1():
                *whole, frames = (frames + part).split(b"\x1c\r")
                for message in whole:
                    self.server.orders += orders_in(message.decode())
                    self.wfile.write(b"\x0bMSH|^~\\&\rMSA|AA|" + message.split(b"|")[9] + b"\r\x1c\r")

    def __init__(self, *place):
        self.place = place

    def command(self, address):
        return "bridge", "mllp", "--deliver", address, *self.place
