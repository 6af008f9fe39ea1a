// The TypeScript library dials a name by its last answer when the resolver fails or hangs, tries each address, and follows a new answer.

import { equal } from "node:assert/strict";
import dns from "node:dns";
import { once } from "node:events";
import http from "node:http";

import { Client } from "@parcelwise/waybill";

async function node(host, port) {
  const server = http.createServer((_, response) => response.setHeader("Connection", "close").end(JSON.stringify({ states: { host } })));
  await once(server.listen(port, host).unref(), "listening");
  return server.address().port;
}

const port = await node("127.0.0.1", 0);
await node("127.0.0.3", port);
const client = new Client({ name: "scanner-17", nodes: [`http://store.invalid:${port}`] });
const answer = (...hosts) => async () => hosts.map((address) => ({ address, family: 4 }));

async function reached(lookup) {
  dns.promises.lookup = lookup;
  dns.lookup = (_, __, done) => void lookup().then((found) => done(null, found), done);
  return (await client.get("parcel", { signal: AbortSignal.timeout(5000) })).states.host;
}

equal(await reached(answer("127.0.0.2", "127.0.0.1")), "127.0.0.1");
equal(await reached(() => Promise.reject(new Error("no such host"))), "127.0.0.1");
equal(await reached(answer("127.0.0.3")), "127.0.0.3");
let hung = 0;
for (let dials = 0; dials < 3; dials++) {
  equal(await reached(() => new Promise(() => hung++)), "127.0.0.3");
}
equal(hung, 1);
