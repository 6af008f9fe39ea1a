"""Gives the library text whose str() is not its value."""

import os
import ssl
from enum import Enum

from waybill import Client, WriteID, append


class Name(str, Enum):
    DEVICE = "scanner-17"
    PARCEL = "parcel/1Z9"
    HISTORY = "history"


tls = ssl.create_default_context(cafile=os.environ["CA"])
client = Client(Name.DEVICE, [os.environ["NODE"]], tls=tls, token=os.environ["TOKEN"])

id = client.new_id(Name.PARCEL)
assert id.client.startswith("scanner-17/"), id
assert client.retry(id, [append(Name.HISTORY, "delivered")]).results == [1]
assert client.get(Name.PARCEL).histories == {"history": 1}
assert len(client.history(Name.PARCEL, Name.HISTORY).events) == 1
assert len(client.newest(Name.PARCEL, Name.HISTORY, 5).events) == 1
assert len(next(client.follow(Name.PARCEL, Name.HISTORY)).events) == 1

# An id's key only finds the shard, so a wrong one may pass by chance.
Saved = Enum("Saved", {"CLIENT": id.client}, type=str)
saved = WriteID(Saved.CLIENT, id.seq, Name.PARCEL)
assert str(saved.key) == "parcel/1Z9"
assert client.outcome(saved).results == [1]
