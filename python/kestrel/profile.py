"""A client's profile: the profile.toml that the consortium issues, and the files that it names."""

import datetime
import os
import ssl
import tomllib
from contextlib import suppress
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.x509.oid import NameOID

from .saved import read_saved


class Profile:
    def __init__(self, path):
        path = Path(path)
        settings = tomllib.loads(read_saved(path).decode())
        key, genesis, root, certificate = (
            path.parent / settings[name] for name in ("key", "genesis", "root", "certificate"))
        self.genesis = read_saved(genesis)
        self.addresses = settings.get("addresses", [])
        self._key, self._root, self._certificate = key, read_saved(root).decode(), certificate
        if not self._root:  # which to ssl would mean the system's roots
            raise ValueError(f"{root} is empty")
        text = certificate.read_bytes()
        self._in_use = text, self._new_tls()
        self._subject = subject = x509.load_pem_x509_certificate(text).subject
        self.hospital = subject.get_attributes_for_oid(NameOID.ORGANIZATION_NAME)[0].value
        self.system = subject.get_attributes_for_oid(NameOID.COMMON_NAME)[0].value
        self.scoped = any(right.value == "scoped" for right in subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME))
        self.kept = path.parent / (settings.get("kept") or path.name + ".kept")
        self._members = path.with_name(path.name + ".members")

    @property
    def tls(self):
        """The settings for a new connection. A renewed certificate is used from the moment that it is in its file, and in date."""
        with suppress(OSError, ValueError, TypeError, InvalidSignature):  # the old one serves until a good one comes
            text = self._certificate.read_bytes()
            if text != self._in_use[0]:
                renewed = x509.load_pem_x509_certificate(text)
                root = x509.load_pem_x509_certificate(self._root.encode())
                root.public_key().verify(renewed.signature, renewed.tbs_certificate_bytes)
                if renewed.subject == self._subject and is_in_date(renewed):
                    self._in_use = text, self._new_tls()
        return self._in_use[1]

    def _new_tls(self):
        tls = ssl.create_default_context(cadata=self._root)
        tls.check_hostname = False  # a node may move, so Nodes goes by the name and role that the root has signed
        tls.minimum_version = ssl.TLSVersion.TLSv1_3
        tls.load_cert_chain(self._certificate, self._key)
        return tls

    def remembered(self):
        """Returns the addresses that an earlier client learned, which outlive the profile's own."""
        with suppress(OSError, ValueError):
            return self._members.read_text().split()
        return []

    def remember(self, addresses):
        """Saves addresses for the next client, if the folder can be written to.

        It waits for no sync. So it writes over the old list and never shortens the file, since a power cut would leave
        a new or a truncated file empty.
        """
        text = "".join(f"{address}\n" for address in addresses).encode()
        if os.path.lexists(self._members) and not os.access(self._members, os.W_OK):  # another user's, as after sudo
            with suppress(OSError):
                self._members.unlink()
        with suppress(OSError), open(os.open(self._members, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.write(text.ljust(os.fstat(file.fileno()).st_size, b"\n"))


def is_in_date(certificate):
    now = datetime.datetime.now(datetime.UTC)
    if hasattr(certificate, "not_valid_after_utc"):  # since cryptography 42, which warns of the others
        return certificate.not_valid_before_utc <= now <= certificate.not_valid_after_utc
    return certificate.not_valid_before <= now.replace(tzinfo=None) <= certificate.not_valid_after
