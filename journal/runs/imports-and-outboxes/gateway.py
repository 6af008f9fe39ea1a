"""A device's way to a cluster, which can be cut."""
import http.server
import sys
import threading
from typing import Callable
import os
import random
import shutil
from lib import Any, PORT, T

sys.path.insert(0, os.environ["LIBRARY"])
import waybill  # noqa: E402


class Gateway(http.server.ThreadingHTTPServer):
    daemon_threads = True

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", PORT + 99), Relay)
        self.to: Callable[[str, bytes], dict | None] = lambda path, body: None
        self.loses = 0.0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: Any) -> None:
        pass

    def open(self, folder: str) -> waybill.Outbox:
        os.makedirs(f"{T}/{folder}", exist_ok=True)
        return waybill.Outbox(f"{T}/{folder}/o.db", waybill.Client("van", [f"http://127.0.0.1:{PORT + 99}"]))


class Relay(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if not (node := self.server.to(self.path, body)):
            return
        link = http.client.HTTPConnection(node["http"][7:], timeout=10)
        link.request(self.command, self.path, body or None, {k: v for k, v in self.headers.items() if k.lower().startswith("waybill")})
        answer = link.getresponse()
        text = answer.read()
        if random.random() < self.server.loses:
            return
        self.send_response_only(answer.status)
        for header in answer.getheaders():
            if header[0].lower() != "transfer-encoding":
                self.send_header(*header)
        self.end_headers()
        self.wfile.write(text)

    do_POST = do_GET


def copy(source: str, target: str) -> None:
    shutil.copytree(f"{T}/{source}", f"{T}/{target}")


def fates(box: waybill.Outbox, numbers: range) -> str:
    return " ".join(type(box.wait(n, timeout=90).outcome).__name__ for n in numbers)
