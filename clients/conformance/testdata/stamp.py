"""stamp.py FILE LANGUAGE leaves one write queued in a file of 1.0.0, with a fresh id, as if its program had died before it sent it.

It prints that id's seq.
"""

import hashlib
import json
import sqlite3
import sys
import time
import zlib

with sqlite3.connect(sys.argv[1]) as db:
    settled, entry = (json.loads(text) for (text,) in db.execute("SELECT entry FROM writes WHERE number IN (2, 3) ORDER BY number"))
    entry["id"] = settled["id"] | {"seq": type(settled["id"]["seq"])(time.time_ns() // 1000)}
    text = json.dumps(entry)
    row = f"3 0 {text}".encode()
    checksum = int.from_bytes(hashlib.sha256(row).digest()[:4], "big") if sys.argv[2] == "typescript" else zlib.crc32(row)
    db.execute("UPDATE writes SET entry = ?, checksum = ? WHERE number = 3", (text, checksum))
    db.execute("DELETE FROM writes WHERE number = 4")
db.close()
print(entry["id"]["seq"])
