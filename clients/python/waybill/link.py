"""The connections to the node that is in use, and one exchange on them."""

import contextlib
import http.client
import json
import math
import random
import re
import secrets
import socket
import ssl
import struct
import threading
from typing import Callable, Iterable, cast
from urllib.parse import urlsplit

from . import clusters
from .canvass import ANOTHER, Answer, Canvass
from .channel import Channel
from .clock import uptime
from .compass import Compass
from .names import Name
from .response import Response

_CONNECT_TIMEOUT = 3.0
# A node answers within this, also in a failover. Each byte that moves starts it again.
_SILENCE = 10.0
# A machine that runs accepts a connection however busy its node is, so a dial tells a dark one from a slow one. An exchange
# dials once nothing has moved for _LATE seconds. The first dial outlasts one lost packet, and later ones are quick.
_LATE, _FIRST_DIAL, _QUICK_DIAL = 2.0, 1.25, 0.5
# Buffers on the way hide a request's progress. So once a large one has timed out, the next get the time to go at this many bytes a second.
_SLOWEST = 2000
_LARGE, _READ_BYTES = 8 << 10, 120 << 10
# A node's largest answer has 4 MiB as protobuf, and JSON takes six bytes for a control character.
_MAX_ANSWER_BYTES = 64 << 20
# Once an answer was another request's, no connection is used twice for so long.
_WARY = 60.0
# Four batches and a claim.
_MAX_IDLE_CONNECTIONS = 5
# A distance is the least of so many round trips.
_PROBES = 4


class Link:
    def __init__(self, nodes: Iterable[str], tls: ssl.SSLContext | None, cluster: str = ""):
        self._nodes = [urlsplit(node) for node in nodes]
        schemes = {node.scheme for node in self._nodes}
        if not schemes or schemes - {"http", "https"} or not all(node.hostname and node.port != 0 for node in self._nodes):
            raise ValueError("nodes must be URLs, such as https://10.0.0.1:7400")
        if any(node.path.strip("/") or node.query or "@" in node.netloc for node in self._nodes):
            raise ValueError("a node's URL has only a host and a port: a path, a query or a user would not be sent")
        if "http" in schemes and (tls or "https" in schemes):
            raise ValueError("with TLS, every node's URL must begin with https://")
        if cluster and not clusters.is_id(cluster):
            raise ValueError("cluster must be an id, as on the first line of waybill status")
        random.shuffle(self._nodes)
        self._names = [Name(node.hostname or "", node.port or (443 if node.scheme == "https" else 80)) for node in self._nodes]
        self._tls = (tls or ssl.create_default_context()) if "https" in schemes else None
        self._lock = threading.RLock()  # A signal's handler may close the link while its own thread holds this.
        # It rises whenever the connections are dropped. Modulo their number, it is the address in use.
        self.visit = 0
        self._compass, self._surveying = Compass(len(self._nodes)), False
        # The last visit that a broken connection ended, and when.
        self._broke, self._broke_at = -1, -math.inf
        self._idle: list[socket.socket] = []
        # Each has whether the node may hold its request.
        self._busy: dict[socket.socket, bool] = {}
        self._slow = self._closed = False
        self._answered_at = [-math.inf] * len(self._nodes)
        self._wary_until = -math.inf
        # The cluster that requests are meant for, and the one that each address has named since that last answered.
        self._cluster, self._named = "", [""] * len(self._nodes)
        self._outvoted_at: dict[int, int] = {}  # For each address, its first visit at which most had named another.
        # The lineage that the client was last served under. Machines that a recovery gave up refuse a request that names it.
        self._lineage = ""
        self._canvass = Canvass(len(self._nodes), self._ask_cluster)
        self._is_new = not self._tls and len(self._nodes) > 1
        # The cluster that the program has named, and the first that the client has left for a restored one.
        self._told, self._first = cluster, ""
        # The client was told its cluster or remembers it, and that has not answered yet.
        self._is_unheard = False
        # What was last told in Waybill-Source, and whether an outbox has been opened on this client.
        self._source, self._has_outbox = "", False
        self._keep_to(cluster)

    def recall(self, remembered: str) -> None:
        """Keeps to the cluster that an outbox's file remembers, unless the program has named another, or an earlier outbox knows a later one."""
        with self._lock:
            if remembered and self._told in ("", *remembered.partition("/")[0].split("+")):
                if not self._has_outbox or self._cluster in ("", *clusters.ids_of(remembered)):
                    self._keep_to(remembered)
                elif set(clusters.ids_of(remembered)).isdisjoint(clusters.ids_of(self.to_remember())):
                    raise ValueError(f"this outbox is for cluster {remembered}, and another on its client for {self._cluster}: give each its own client")
            self._has_outbox = True

    def _keep_to(self, text: str) -> None:
        visited, _, source = text.partition("/")
        ids, self._source = visited.split("+"), source or self._source
        if self._cluster != ids[-1]:
            self._cluster, self._lineage, self._is_new = ids[-1], clusters.lineage_of(ids[0]), False
            self._first, self._source, self._is_unheard = ids[0], source, True
        elif len(ids) > 1 or not self._first:
            self._first = ids[0]

    def to_remember(self) -> str:
        with self._lock:
            return clusters.text_of(self._first, self._cluster, self._source)

    def exchange(
        self, visit: int, path: str, token: str, data: bytes, deadline: float, wait: float, own: list[socket.socket] | None = None, meant: str = ""
    ) -> tuple[http.client.HTTPResponse, bytes]:
        """Sends a request, which the node may hold for wait seconds, and reads its answer. A caller may keep its own connection."""

        def allow(seconds: float) -> float:
            if (left := min(seconds, deadline - uptime())) <= 0 or self._closed:
                raise TimeoutError("no time was left, or the client is closed")
            return left

        if self._is_new and own is None:
            cluster = self._cluster or self._canvass.cluster(visit % len(self._nodes), token, deadline)
            with self._lock:
                self._cluster = self._cluster or cluster
                self._is_new = not self._cluster
        names = {"Waybill-Cluster": meant or self._cluster, "Waybill-Lineage": (named := self._lineage), "Waybill-Known": self.to_remember()}
        if canvasses := self._is_new and own is not None:
            names["Waybill-Addresses"] = ",".join(_ascii(self._nodes[i].netloc) for i in self._canvass.addresses)
        node, began, large, reusable = self._nodes[visit % len(self._nodes)], uptime(), len(data) > _LARGE, False
        patience = _SILENCE + (len(data) / _SLOWEST if self._slow else 0)
        idle = self._take(visit) if own is None else own.pop() if own else None
        try:
            sock = idle or self._connect(self._names[visit % len(self._nodes)], allow(_CONNECT_TIMEOUT))
        except OSError:
            if own is None and uptime() - began > _LATE:
                self._find_light(visit, allow)
            raise
        channel = Channel(sock, allow, lambda: own is None and self._is_dark(visit, allow))
        try:
            with self._lock:
                self._busy[sock] = wait > 0
            if not idle and self._tls:
                sock.settimeout(allow(_SILENCE))
                sock.do_handshake()
            # Each call on the socket gives up the interpreter's lock, which a busy thread then keeps for 5 ms. So they are few.
            rest = memoryview(_head(node.netloc, path, token, names, tag := secrets.token_hex(8), len(data)) + data)
            channel.late_after, channel.patience = _LATE, patience
            while rest:
                rest = rest[channel.send(rest) :]

            with http.client.HTTPResponse(cast(socket.socket, channel)) as response:
                channel.late_after, channel.patience = _LATE + wait, patience + wait
                response.begin()
                channel.late_after, channel.patience = _LATE, _SILENCE
                self._answered_at[visit % len(self._nodes)] = uptime()
                if (echo := response.getheader("Waybill-Request")) and echo != tag:
                    self._wary_until = uptime() + _WARY
                    raise ConnectionError("the answer was that of another request")
                with self._lock:  # A late answer to a request that named an earlier lineage must not take the client back.
                    if not canvasses and self._lineage == named:
                        self._lineage = _name(response, "Waybill-Lineage") or named
                body = bytearray()
                while len(body) < _MAX_ANSWER_BYTES:
                    if not (piece := response.read1(_READ_BYTES)):
                        reusable = echo == tag and not response.will_close and uptime() > self._wary_until
                        break
                    body += piece
            if large:
                self._slow = uptime() - began > _SILENCE / 2
            return response, bytes(body)
        except TimeoutError:
            self._slow |= large
            raise
        except (OSError, http.client.HTTPException):
            if idle and own is None and uptime() - self._broke_at > _SILENCE:
                self._broke, self._broke_at = visit, uptime()
            raise
        finally:
            self._give_back(visit, sock, reusable, own)

    def hear(self, visit: int, cluster: str, unrelated: bool, source: str, token: str) -> None:
        """Another cluster becomes ours, as after a restore, only if it is related, has most addresses, and a round of all finds ours at none."""
        self._begin(self._survey, self.visit, token, self._compass.is_due)
        if re.fullmatch(r"[!-~]+", cluster):
            with self._lock:
                self._named[visit % len(self._nodes)] = cluster
                votes, count = self._named.count(cluster), len(self._nodes)
                # A restore may have fewer nodes, so dead addresses have no say at a client's start. The way back needs them.
                voters = count - self._named.count("") if self._is_unheard and cluster != self._first else count
                # Any address may close the round, as the one that began it may have died.
                went_round = 2 * votes > voters and visit > self._outvoted_at.setdefault(visit % count, visit)
                if self._cluster in ("", cluster) or not unrelated and (votes == count or went_round):
                    self._first = self._first or self._cluster
                    self._is_unheard = False
                    self._cluster, self._named, self._outvoted_at = cluster, [""] * count, {}
                    self._source = source or self._source

    def leave(self, visit: int) -> bool:
        """Goes on to another address, or returns False if only an old connection has broken."""
        with self._lock:
            here = visit % len(self._nodes)
            if visit == self.visit:  # Else another thread has left it already.
                self._move(here if visit == self._broke else self._compass.after(here))
            return visit != self._broke

    def look_around(self, visit: int, token: str) -> None:
        """Leaves a node that fails only some shards, once another has answered. A silent one would hold up all calls."""
        self._begin(self._scout, visit, token, lambda: visit == self.visit)

    def close(self) -> None:
        self._canvass.monitor.close()
        with self._lock:
            self._closed = True
            self._drop_idle()
            _cut(list(self._busy))

    def end_holds(self) -> None:
        """Breaks off the reads that wait for events, and so frees their connections."""
        with self._lock:
            _cut([sock for sock, held in self._busy.items() if held])

    def _move(self, address: int) -> None:
        """The connections go in any case, as behind a balancer only a new one leads elsewhere."""
        self.visit += 1 + (address - self.visit - 1) % len(self._nodes)
        self._drop_idle()

    def _is_dark(self, visit: int, allow: Callable[[float], float]) -> bool:
        """Returns whether a visit's machine accepts no connection although another does. If so, the link has left it."""
        here = visit % len(self._nodes)
        if len(self._nodes) == 1 or uptime() - self._answered_at[here] < _LATE:
            return False
        return not self._accepts(here, allow(_FIRST_DIAL)) and self._find_light(visit, allow)

    def _find_light(self, visit: int, allow: Callable[[float], float]) -> bool:
        """Leaves a machine that accepts no connection for one that does. Returns False if the fault may be this device's."""
        here, accepting = visit % len(self._nodes), set[int]()

        def dial(address: int) -> float:
            if self._accepts(address, allow(_QUICK_DIAL)):
                accepting.add(address)
            return 0 if accepting else math.inf

        there = self.visit % len(self._nodes)  # Another thread may have found one already.
        if there == here or dial(there):
            there = self._compass.scout(here, dial) if len(self._nodes) > 1 else here
        if there == here or there not in accepting or self._accepts(here, allow(_QUICK_DIAL)):
            return False
        with self._lock:
            if self.visit % len(self._nodes) != there:
                self._move(there)
        return True

    def _accepts(self, address: int, timeout: float) -> bool:
        try:
            self._names[address].connect(timeout).close()
        except OSError:
            return False
        return True

    def _begin(self, survey: Callable[[int, str], None], visit: int, token: str, is_due: Callable[[], bool]) -> None:
        with self._lock:
            if self._surveying or not is_due():
                return
            self._surveying = True
        try:
            threading.Thread(target=survey, args=(visit, token), name="waybill survey", daemon=True).start()
        except RuntimeError:  # Python is ending, or the system has no thread to spare.
            self._surveying = False

    def _survey(self, visit: int, token: str) -> None:
        here = visit % len(self._nodes)
        best = self._compass.survey(here, lambda address: self._measure(address, token))
        with self._lock:
            self._surveying = False
            if visit != self.visit:
                self._compass.look_again()
            elif best != here:
                self._move(best)

    def _scout(self, visit: int, token: str) -> None:
        best = self._compass.scout(visit % len(self._nodes), lambda address: self._measure(address, token))
        with self._lock:
            self._surveying = False
            if visit == self.visit:
                self._move(best)

    def _measure(self, address: int, token: str) -> float:
        least, own = math.inf, list[socket.socket]()
        try:
            for _ in range(_PROBES):
                began = uptime()
                if self.exchange(address, "/readyz?traffic", token, b"", began + _CONNECT_TIMEOUT, 0, own)[0].status != 200:
                    return math.inf
                least = min(least, uptime() - began)
            return least
        except (OSError, http.client.HTTPException):
            return math.inf
        finally:
            for sock in own:
                sock.close()

    def _ask_cluster(self, address: int, token: str, meant: str) -> Answer | None:
        own = list[socket.socket]()
        try:
            head, body = self.exchange(address, "/v1/time", token, b"", uptime() + _SILENCE, 0, own, meant)
            if cluster := _name(head, "Waybill-Cluster"):
                return Answer(address, cluster, bool(head.getheader("Waybill-Listed")))
            if not (response := Response(head.status, json.loads(body))).is_from_node("/v1/time"):
                return None
            if meant and response.cause == "NOT_SERVING":
                return Answer(address, ANOTHER)
            return Answer(address, meant) if head.status < 500 else None
        except (OSError, ValueError, RecursionError, http.client.HTTPException):
            return None
        finally:
            for sock in own:
                sock.close()

    def _drop_idle(self) -> None:
        """It leaves the list as it is, as the call that a handler has interrupted may be about to take from it."""
        idle, self._idle = self._idle, []
        for sock in idle:
            sock.close()

    def _connect(self, name: Name, timeout: float) -> socket.socket:
        sock = name.connect(timeout)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # What was given up must not go on filling a slow link.
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        return self._tls.wrap_socket(sock, server_hostname=name.host, do_handshake_on_connect=False) if self._tls else sock

    def _take(self, visit: int) -> socket.socket | None:
        with self._lock:
            return idle.pop() if visit == self.visit and (idle := self._idle) else None

    def _give_back(self, visit: int, sock: socket.socket, reusable: bool, own: list[socket.socket] | None) -> None:
        with self._lock:
            self._busy.pop(sock, None)
            if reusable and own is not None:
                own.append(sock)
            elif reusable and visit == self.visit and len(self._idle) < _MAX_IDLE_CONNECTIONS and not self._closed:
                self._idle.append(sock)
            else:
                sock.close()


def _cut(sockets: list[socket.socket]) -> None:
    for sock in sockets:
        with contextlib.suppress(OSError):
            socket.socket.shutdown(sock, socket.SHUT_RDWR)  # SSLSocket's own would let its user go on in the clear.


def _name(response: http.client.HTTPResponse, header: str) -> str:
    """Returns a header's value if it is safe to send back."""
    value = response.getheader(header, "")
    return value if re.fullmatch(r"[!-~]+", value) else ""


def _ascii(host: str) -> str:
    name, colon, rest = host.partition(":")
    return name.encode("idna").decode() + colon + rest


def _head(host: str, path: str, token: str, names: dict[str, str], tag: str, size: int) -> bytes:
    host = _ascii(host)
    lines = [f"{'POST' if size else 'GET'} {path} HTTP/1.1", f"Host: {host}", "Accept-Encoding: identity", f"Waybill-Request: {tag}"]
    if token:
        lines.append(f"Authorization: Bearer {token}")
    lines += [f"{header}: {name}" for header, name in names.items() if name]
    if size:
        lines += ["Content-Type: application/json", f"Content-Length: {size}"]
    return "\r\n".join([*lines, "", ""]).encode()
