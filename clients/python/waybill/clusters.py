"""How a client is told its cluster, and how an outbox remembers that.

Both are an id. Once the client has followed a restore, an outbox keeps the first cluster's id too, and a plus sign between them.
Nodes are asked whether they have replaced the first, since a second restore of one backup may not know of the other.
After any restore, a slash, the id of a source, a hyphen and the restore's time come last, so that nodes can tell a later restore from an earlier one.
"""

import base64
import re

from .keys import hash_of


def is_id(cluster: str) -> bool:
    return re.fullmatch(r"[A-Za-z0-9_-]{1,64}", cluster) is not None


def text_of(first: str, present: str, source: str) -> str:
    """It leaves out a name that is no id, as a gateway might tell one that would damage a file."""
    text = "+".join(dict.fromkeys(filter(is_id, (first, present))))
    return f"{text}/{source}" if text and is_id(source) else text


def ids_of(text: str) -> list[str]:
    return re.split("[+/]", re.sub("(/.*)-[0-9]+$", r"\1", text))


def lineage_of(cluster: str) -> str:
    """The lineage of a cluster before any recovery."""
    return base64.urlsafe_b64encode((hash_of(cluster) | 1).to_bytes(8, "big")).decode().rstrip("=")
