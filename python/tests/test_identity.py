"""Whom the client takes for a node. None of these certificates names the address that it is shown at."""

import datetime
import socket
import ssl
import tempfile
import threading
import unittest
from contextlib import suppress
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
)

from kestrel import Invalid
from kestrel.nodes import Node, Nodes
from kestrel.profile import Profile

from .cluster import HANG_SECONDS

ROOT = "CN=root,O=consortium"


def certify(subject: str, key: Ed25519PrivateKey, root: Ed25519PrivateKey) -> bytes:
    names = map(x509.Name.from_rfc4514_string, (ROOT, subject))
    dates = (datetime.datetime(year, 1, 1, tzinfo=datetime.UTC) for year in (2000, 2100))
    builder = x509.CertificateBuilder(*names, key.public_key(), x509.random_serial_number(), *dates)
    builder = builder.add_extension(x509.BasicConstraints(subject == ROOT, None), critical=True)
    return builder.sign(root, None).public_bytes(Encoding.PEM)


class IdentityTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.root = Ed25519PrivateKey.generate()
        (self.folder / "root").write_bytes(certify(ROOT, self.root, self.root))
        (self.folder / "genesis").touch()
        self.enrol("own", "CN=pharmacy,O=mercy", self.root)
        profile = self.folder / "profile.toml"
        profile.write_text('key = "own"\ncertificate = "own"\nroot = "root"\ngenesis = "genesis"\n')
        self.nodes = Nodes(Profile(profile), None)

    def enrol(self, file: str, subject: str, root: Ed25519PrivateKey) -> Path:
        key = Ed25519PrivateKey.generate()
        private = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        (self.folder / file).write_bytes(certify(subject, key, root) + private)
        return self.folder / file

    def connect_to(self, subject: str, root: Ed25519PrivateKey) -> Node:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(self.enrol("server", subject, root))
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))

        def serve() -> None:
            with suppress(OSError), tls.wrap_socket(listener.accept()[0], server_side=True) as peer:
                peer.recv(1)

        threading.Thread(target=serve, daemon=True).start()
        node = Node(f"127.0.0.1:{listener.getsockname()[1]}")
        self.nodes._connect(node, HANG_SECONDS).close()
        return node

    def test_a_node_that_has_moved_is_known_by_its_certificate(self) -> None:
        node = self.connect_to("CN=n2,OU=node,O=south", self.root)
        self.assertEqual((node.name, node.hospital), ("n2", "south"))

    def test_a_client_is_no_node(self) -> None:
        with self.assertRaises(Invalid):
            self.connect_to("CN=kiosk,OU=reader,O=south", self.root)

    def test_a_node_under_another_root_is_refused(self) -> None:
        with self.assertRaises(ssl.SSLCertVerificationError):
            self.connect_to("CN=n2,OU=node,O=south", Ed25519PrivateKey.generate())
