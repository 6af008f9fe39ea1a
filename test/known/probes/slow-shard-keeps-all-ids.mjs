import { setTimeout as sleep } from "node:timers/promises";

const { T, PORT, SLOW, SOUND, BACKLOG } = process.env;
const { Client, add } = await import(`${T}/library/index.js`);
const [hub, other] = ["hub-ts", "other-ts"].map((name) => new Client({ name, nodes: [`http://127.0.0.1:${Number(PORT)}`] }));
const ops = [add("scans", 1)];
async function timed(c) {
  const began = Date.now();
  if ((await c.writeAsync(SOUND, ops)).outcome !== "APPLIED") throw new Error("a write did not apply");
  return String(Date.now() - began);
}
await Promise.all(Array.from({ length: 3000 }, () => hub.writeAsync(SOUND, ops))); // Its batches have grown to their full size.
for (let i = 0; i < BACKLOG; i++) void hub.writeAsync(SLOW, ops);
await sleep(1000);
console.log(await timed(other), await timed(hub));
process.exit();
