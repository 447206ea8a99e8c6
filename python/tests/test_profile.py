"""Profiles and enrolments, with no cluster."""

import datetime
import tempfile
import unittest
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat, PublicFormat
from cryptography.x509.oid import NameOID

from kestrel import Invalid
from kestrel.encoding import Kind, message
from kestrel.log import check_enrolment
from kestrel.profile import Profile
from kestrel.structures import Enrolment


def certify(key, signer, name="pharmacy", years=(2000, 2100)):
    subject = x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, "mercy"), x509.NameAttribute(NameOID.COMMON_NAME, name)])
    builder = x509.CertificateBuilder(subject, subject, key.public_key(), x509.random_serial_number(),
                                      *(datetime.datetime(year, 1, 1) for year in years))
    return builder.sign(signer, None).public_bytes(Encoding.PEM)


class ProfileTest(unittest.TestCase):
    def test_a_renewed_certificate_is_used_and_an_unsound_one_is_not(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        root, key, other = (Ed25519PrivateKey.generate() for _ in range(3))
        certificate = folder / "certificate"
        certificate.write_bytes(certify(key, root))
        (folder / "root").write_bytes(certify(root, root, "root"))
        (folder / "key").write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
        (folder / "genesis").touch()
        (folder / "profile.toml").write_text("".join(f'{name} = "{name}"\n' for name in ("key", "genesis", "root", "certificate")))
        profile = Profile(folder / "profile.toml")
        first = profile.tls
        out_of_date = certify(key, root, years=(2000, 2001)), certify(key, root, years=(2099, 2100))
        for unsound in b"", certify(key, other), certify(other, root), certify(key, root, "kiosk"), *out_of_date:
            certificate.write_bytes(unsound)
            self.assertIs(profile.tls, first)
        certificate.unlink()
        self.assertIs(profile.tls, first)
        certificate.write_bytes(certify(key, root))
        self.assertIsNot(profile.tls, first)
        self.assertIs(profile.tls, profile.tls)

    def test_an_operators_role_may_have_a_date(self):
        root = Ed25519PrivateKey.generate()

        def check(role, wanted):
            enrolment = Enrolment(role, "ann", "mercy", bytes(32), False, bytes(64))
            signed = enrolment._replace(signature=root.sign(message(Kind.ENROLMENT, enrolment.body())))
            check_enrolment(signed, root.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw), wanted)

        check("operator until 1800000000000", "operator")
        self.assertRaises(Invalid, check, "operator until 1", "node")
        for role in "operator until ", "operator until 01", f"operator until {1 << 64}", "node until 1":
            self.assertRaises(Invalid, check, role, "operator")


class RememberedMembers(unittest.TestCase):
    def test_a_power_cut_cannot_empty_them(self):
        """The file is not synced, so it must be neither replaced nor truncated."""
        with tempfile.TemporaryDirectory() as folder:
            profile = Profile.__new__(Profile)
            profile._members = Path(folder, "members")
            profile.remember(["north:7401", "south:7401"])
            before = profile._members.stat()
            profile.remember(["west:7401"])
            after = profile._members.stat()
            self.assertEqual((after.st_ino, after.st_size), (before.st_ino, before.st_size))
            self.assertEqual(profile.remembered(), ["west:7401"])

    def test_a_file_that_cannot_be_opened_is_replaced(self):
        """A link that leads nowhere stands for another user's file."""
        with tempfile.TemporaryDirectory() as folder:
            profile = Profile.__new__(Profile)
            profile._members = Path(folder, "members")
            profile._members.symlink_to("no/such/folder")
            profile.remember(["west:7401"])
            self.assertEqual(profile.remembered(), ["west:7401"])
