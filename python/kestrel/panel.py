"""The nodes whose answers are joined to show that no entry is left out."""

from .nodes import Node


class Panel:
    """Each entry has a proof, so a joined answer is whole if any one node of the panel is honest.

    A panel has nodes of two hospitals. If the first is not the client's own, it has most of the acceptors.
    """

    def __init__(self, acceptors: dict[str, str], first: Node, own: bool) -> None:
        """acceptors has the hospital of each by its name."""
        self._acceptors = acceptors
        self._own = own
        self._hospitals = {first.name: first.hospital}

    def add(self, node: Node) -> None:
        self._hospitals[node.name] = node.hospital

    def wanted(self) -> set[str]:
        """Returns the names of the acceptors that would bring the panel nearer to sufficing."""
        if self._own:
            return {name for name, hospital in self._acceptors.items() if hospital not in self._hospitals.values()}
        return self._acceptors.keys() - self._hospitals.keys()

    def suffices(self) -> bool:
        hospitals = set(self._hospitals.values())
        if len(hospitals) < 2:
            return hospitals.issuperset(self._acceptors.values())
        return self._own or 2 * len(self._hospitals.keys() & self._acceptors.keys()) > len(self._acceptors)
