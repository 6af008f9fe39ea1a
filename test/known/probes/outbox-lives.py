"""Runs Python outboxes behind a gateway, one life at a time. The story comes on the standard input."""
import http.client, http.server, json, os, shutil, subprocess, sys, threading, time

T, CONTROL = os.environ["T"], os.environ["CONTROL"]
DEVICE = """
import sys
from waybill import Client, Expired, NotApplied, Outbox, add
with Outbox(sys.argv[1], Client("van", [sys.argv[2]])) as outbox:
    if outbox.last() == 0:
        outbox.put("parcel", [add("cod", 40)])
    outcome = outbox.wait(1).outcome
    print(outcome.cause if isinstance(outcome, (Expired, NotApplied)) else type(outcome).__name__)
"""


def ask(method, path, body=None):
    node = http.client.HTTPConnection("127.0.0.1", int(os.environ["PORT"]))
    node.request(method, path, body)
    return node.getresponse()


class Gateway(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault = self.server.faults.get(self.path, "")
        if "drop" in fault:
            return self.server.device.kill()
        if "cancel" in fault:  # As a person would.
            ask("POST", "/v1/cancel", json.dumps({name: json.loads(body)[name] for name in ("client", "seq", "key")})).read()
        answer = ask(self.command, self.path, body[:-5] if "garble" in fault else body or None)
        if "die" in fault:
            return self.server.device.kill()
        self.send_response_only(answer.status)
        for header in answer.getheaders():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(answer.read())

    do_POST = do_GET


def live(folder, library="clients/python", **faults):
    """Returns how the folder's one write ended, or nothing if a fault killed the device. The faults are for `write` and `cancel`."""
    os.makedirs(f"{T}/{folder}", exist_ok=True)
    gateway = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
    gateway.faults = {"/v1/" + call: fault for call, fault in faults.items()}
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
