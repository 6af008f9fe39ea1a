// A proxy on loopback that adds a round trip, also to connecting, and counts the requests. It has a thread of its own, as a put blocks the program's.

import { once } from "node:events";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";

export async function delay(port, roundTrip) {
  const requests = new Int32Array(new SharedArrayBuffer(4));
  const worker = new Worker(new URL(import.meta.url), { workerData: { port, roundTrip, requests } });
  const [url] = await once(worker, "message");
  worker.unref();
  return { url, requests: () => Atomics.load(requests, 0) };
}

function carry(from, to) {
  from.on("error", () => to.destroy()).on("data", (piece) => {
    Atomics.add(workerData.requests, 0, /^(GET|POST) \/v1\//.test(piece.toString("latin1", 0, 10)) ? 1 : 0);
    setTimeout(() => to.write(piece), workerData.roundTrip / 2);
  });
}

if (!isMainThread) {
  const server = net.createServer({ noDelay: true }, async (near) => {
    const far = net.connect({ host: "127.0.0.1", port: workerData.port, noDelay: true });
    carry(far, near);
    await sleep(workerData.roundTrip);
    carry(near, far);
  });
  server.listen(0, "127.0.0.1", () => parentPort.postMessage(`http://127.0.0.1:${server.address().port}`));
}
