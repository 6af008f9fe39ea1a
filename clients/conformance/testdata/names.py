"""Gives the library a resolver that hangs, fails and changes its mind."""

import http.server
import socket
import threading
import time

from waybill import Client, Unavailable

LONG = "n" * 63


class Node(http.server.BaseHTTPRequestHandler):
    def do_GET(self):  # It hangs up, so each call dials.
        self.send_response_only(200)
        self.end_headers()
        self.wfile.write(b'{"counters":{"cents":"40"}}')


def resolve(host, *args, **options):
    if host not in ("node.test", LONG):
        return real(host, *args, **options)
    looks.append(host)
    mended.wait()
    if not addresses:
        raise socket.gaierror("no such name")
    return [found for address in addresses for found in real(address, *args, **options)]


def reads(timeout):
    began = time.monotonic()
    try:
        return client.get("parcel", timeout=timeout).counters == {"cents": 40}
    except Unavailable:
        return False
    finally:
        assert time.monotonic() - began < timeout + 2, "the resolver kept a call past its time"


node = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Node)
threading.Thread(target=node.serve_forever, daemon=True).start()
real, socket.getaddrinfo = socket.getaddrinfo, resolve
mended, looks, addresses = threading.Event(), [], ["127.0.0.2", "127.0.0.1"]  # Nothing listens at the first.
rescue = threading.Timer(10, mended.set)
rescue.daemon = True
rescue.start()
client = Client("scanner-17", [f"http://node.test:{node.server_port}"])

assert not reads(0.3) and not reads(0.3) and len(looks) == 1
mended.set()
assert reads(5)
addresses = []
assert reads(5), "a failure replaced an answer"
mended.clear()
assert reads(1), "it waited for the resolver, though it had an answer"
addresses = ["127.0.0.2"]
mended.set()
assert not all(reads(0.3) for _ in range(100)), "a new answer did not count"

addresses, client = ["127.0.0.1"], Client("scanner-17", [f"http://{LONG}:{node.server_port}"])
assert reads(5), "the port is no part of a name's label"
