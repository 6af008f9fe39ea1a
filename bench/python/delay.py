"""A proxy on loopback that adds a round trip, also to connecting, and counts the requests. It has a process of its own."""

import asyncio
import contextlib
import multiprocessing
import socket
from typing import Any


class Delay:
    def __init__(self, port: int, round_trip: float) -> None:
        self._port, self._round_trip = port, round_trip
        context = multiprocessing.get_context("spawn")
        self.requests: Any = context.Value("q", 0)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.url = f"http://127.0.0.1:{listener.getsockname()[1]}"
            context.Process(target=self._run, args=(listener,), daemon=True).start()
        with socket.create_connection(("127.0.0.1", int(self.url.rpartition(":")[2]))) as first:  # It waits until the process serves.
            first.sendall(b"GET /readyz HTTP/1.0\r\n\r\n")
            first.recv(1)

    def _run(self, listener: socket.socket) -> None:
        async def serve() -> None:
            await (await asyncio.start_server(self._join, sock=listener)).serve_forever()

        asyncio.run(serve())

    async def _join(self, near_in: asyncio.StreamReader, near_out: asyncio.StreamWriter) -> None:
        near_out.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        await asyncio.sleep(self._round_trip)
        far_in, far_out = await asyncio.open_connection("127.0.0.1", self._port)
        await asyncio.gather(self._carry(near_in, far_out), self._carry(far_in, near_out))

    async def _carry(self, source: asyncio.StreamReader, target: asyncio.StreamWriter) -> None:
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            while piece := await source.read(1 << 20):
                self.requests.value += piece.startswith((b"GET /v1/", b"POST /v1/"))
                loop.call_later(self._round_trip / 2, target.write, piece)
        loop.call_later(self._round_trip / 2, target.close)
