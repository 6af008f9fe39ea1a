"""Runs Python outboxes behind a gateway, one life at a time. The story comes on the standard input."""
import http.client
import http.server
import os
import subprocess
import sys
import threading

T, CONTROL = os.environ["T"], os.environ["CONTROL"]
DEVICE = """
import sys
from waybill import Client, Outbox, add
with Outbox(sys.argv[1], Client("van", [sys.argv[2]])) as outbox:
    if outbox.last() == 0:
        outbox.put("parcel", [add("cod", 40)])
    outcome = outbox.wait(1).outcome
    print(getattr(outcome, "cause", "") or type(outcome).__name__)
"""


def ask(method, path, body=None):
    node = http.client.HTTPConnection("127.0.0.1", int(os.environ["PORT"]))
    node.request(method, path, body)
    return node.getresponse()


class Gateway(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.pass_on(self.rfile.read(int(self.headers.get("Content-Length", 0))))

    def pass_on(self, body):
        if self.server.dies and self.path.startswith("/v1/write"):
            return self.server.device.kill()
        answer = ask(self.command, self.path, body or None)
        self.send_response_only(answer.status)
        for header in answer.getheaders():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(answer.read())

    do_POST = do_GET


def live(folder, library="clients/python", dies=False):
    """Returns how the folder's one write ended, or nothing if the device dies as the write leaves."""
    os.makedirs(f"{T}/{folder}", exist_ok=True)
    gateway = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
    gateway.dies = dies
    command = [sys.executable, "-Bc", DEVICE, f"{T}/{folder}/o.db", f"http://127.0.0.1:{gateway.server_port}"]
    device = gateway.device = subprocess.Popen(command, env=os.environ | {"PYTHONPATH": library}, stdout=subprocess.PIPE, text=True)
    threading.Thread(target=gateway.serve_forever, daemon=True).start()
    try:
        told = device.communicate(timeout=40)[0].strip()
    finally:
        device.kill()
    assert told or device.returncode == -9
    return told


exec(sys.stdin.read())
