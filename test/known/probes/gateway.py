"""Prints how a write ends in an outbox behind a gateway that refuses large bodies."""

import http.client
import http.server
import os
import threading

import waybill

port, control = int(os.environ["PORT"]), os.environ["CONTROL"]
limit = 1 << 20 if control else 32 << 10


class Gateway(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, headers, answer = 413, [], b""
        if len(body) <= limit:
            node = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
            node.request(self.command, self.path, body or None, dict(self.headers))
            response = node.getresponse()
            status, headers, answer = response.status, response.getheaders(), response.read()
            node.close()
        self.send_response_only(status)
        for name, value in headers:
            if name.startswith("Waybill-"):
                self.send_header(name, value)
        self.send_header("Content-Length", len(answer))
        self.end_headers()
        self.wfile.write(answer)

    do_POST = do_GET


gateway = http.server.ThreadingHTTPServer(("127.0.0.1", port + 95), Gateway)
gateway.handle_error = lambda *_: None  # The outbox hangs up as it closes.
threading.Thread(target=gateway.serve_forever, daemon=True).start()
with waybill.Outbox(f"{os.environ['T']}/outbox.db", waybill.Client("scanner", [f"http://127.0.0.1:{port + 95}"])) as outbox:
    outbox.put("photo", [waybill.append("history", "x" * 60_000)])
    try:
        outcome = outbox.wait(outbox.put("parcel", [waybill.add("cod", 4000)]), timeout=15).outcome
        print(type(outcome).__name__)
    except TimeoutError:
        print("Waiting")
