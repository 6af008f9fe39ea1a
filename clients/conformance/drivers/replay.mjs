// replay.mjs DIST FILE... plays transcripts to the TypeScript library's machine, and prints how many lines it has played.

import { deepStrictEqual } from "node:assert";
import { readFileSync } from "node:fs";
import { resolve } from "node:path";

const [dist, ...files] = process.argv.slice(2);
const { Machine } = await import(resolve(dist, "machine/machine.js"));
const { noState } = await import(resolve(dist, "machine/messages.js"));

const writeOf = ({ number, key, with: partKeys, size = 0, ...state }) => ({ number, key, with: partKeys, size, state: { ...noState, ...state } });
const withoutZeros = (value) => JSON.parse(JSON.stringify(value, (_, part) => (!part || part.length === 0 ? undefined : part)));

let machine;
const events = {
  open({ config, tags, writes = [] }) {
    let count = 0;
    machine = new Machine({ past: "", ...config, tag: () => tags + ++count }, writes.map(writeOf));
  },
  token: ({ issued = 0, expires = 0 }) => machine.token(issued, expires),
  shouldWait: ({ now, key, wait = false }) => deepStrictEqual(machine.shouldWait(now, key), wait),
  put: ({ now, number, key, with: partKeys, size = 0 }) => machine.put(now, number, key, partKeys, size),
  answered: ({ now, id, reply }) => machine.answered(now, id, reply),
  step({ now, output }) {
    const got = machine.step(now);
    deepStrictEqual(withoutZeros({ ...got, saves: got.saves.map(({ state, ...save }) => ({ ...save, ...state })) }), output);
  },
  unsaved: () => machine.unsaved(),
};

let played = 0;
for (const file of files) {
  readFileSync(file, "utf8").trimEnd().split("\n").forEach((text, i) => {
    const line = JSON.parse(text);
    try {
      events[line.event](line);
    } catch (cause) {
      throw new Error(`${file}:${i + 1}`, { cause });
    }
    played++;
  });
}
console.log(played);
