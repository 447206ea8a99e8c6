"""A client's profile: the profile.toml that the consortium issues, and the files that it names."""

import os
import ssl
import tempfile
import tomllib
from contextlib import suppress
from pathlib import Path

from cryptography import x509
from cryptography.x509.oid import NameOID


class Profile:
    def __init__(self, path):
        path = Path(path)
        settings = tomllib.loads(path.read_text())
        key, genesis, root, certificate = (
            path.parent / settings[name] for name in ("key", "genesis", "root", "certificate"))
        self.genesis = genesis.read_bytes()
        self.addresses = settings.get("addresses", [])
        self.tls = ssl.create_default_context(cafile=root)
        self.tls.minimum_version = ssl.TLSVersion.TLSv1_3
        self.tls.load_cert_chain(certificate, key)
        subject = x509.load_pem_x509_certificate(certificate.read_bytes()).subject
        self.hospital = subject.get_attributes_for_oid(NameOID.ORGANIZATION_NAME)[0].value
        self.system = subject.get_attributes_for_oid(NameOID.COMMON_NAME)[0].value
        self._members = path.with_name(path.name + ".members")

    def remembered(self):
        """Returns the addresses that an earlier client learned, which outlive the profile's own."""
        with suppress(OSError, ValueError):
            return self._members.read_text().split()
        return []

    def remember(self, addresses):
        """Saves addresses for the next client, if the folder can be written to."""
        with suppress(OSError):
            with tempfile.NamedTemporaryFile("w", dir=self._members.parent, delete=False) as file:
                file.write("".join(f"{address}\n" for address in addresses))
            os.replace(file.name, self._members)
