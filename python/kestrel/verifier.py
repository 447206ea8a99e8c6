"""Checking a file offline, against genesis alone."""

from .files import read_file, read_genesis
from .lineage import Lineage
from .log import Log
from .proofs import check_proof
from .receipts import check_receipt


class Verifier:
    """Checks files against one genesis, given as the bytes of its file."""

    def __init__(self, genesis_file):
        self.log = Log(read_genesis(genesis_file))

    def verify(self, file):
        """Returns the Receipt, the Refusal or the list of Proofs that the bytes of a file hold.

        It raises Invalid if the file breaks any rule.
        """
        content = read_file(file)
        if isinstance(content, list):
            for proof in content:
                check_proof(proof, self.log)
        else:
            check_receipt(content, Lineage(self.log))
        return content
