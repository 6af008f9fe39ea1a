// Reads lines of "PARCEL CENTS", records each as cash collected, and prints the answers.

import { createInterface } from "node:readline";
import { parseArgs } from "node:util";
import { Scanner } from "./scanner.js";

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    name: { type: "string", default: "scanner-17" },
    "window-seconds": { type: "string", default: "900" },
  },
});
const scanner = new Scanner({
  name: values.name,
  nodes: positionals.length > 0 ? positionals : ["http://127.0.0.1:7400"],
  token: process.env.WAYBILL_TOKEN,
  windowSeconds: Number(values["window-seconds"]),
});

for await (const line of createInterface({ input: process.stdin })) {
  const [parcel, cents] = line.trim().split(/\s+/);
  if (!cents) {
    console.error(`expected "PARCEL CENTS", and got "${line}"`);
    continue;
  }
  const answer = await scanner.write(`parcel/${parcel}`, [
    { add: { field: "cod_cents", amount: cents } },
    { append: { field: "history", event: `collected ${cents}` } },
  ]);
  console.log(JSON.stringify(answer));
}
