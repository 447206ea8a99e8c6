"""Reads text as people save it: Windows programs add a byte order mark, or write UTF-16."""

import json
from pathlib import Path


def read_saved(path: Path) -> bytes:
    """Returns a file's text in UTF-8. Bytes that are not valid there are left for the parser to refuse."""
    data = path.read_bytes()
    return data.decode(json.detect_encoding(data), "surrogateescape").encode(errors="surrogateescape")
