// Tells a dark machine from a slow node. A machine that runs accepts a connection, however busy its node is.

import net, { type LookupFunction } from "node:net";

import type { Compass } from "./compass.js";

/** An exchange looks for the cause once nothing has moved for so many milliseconds. */
export const late = 2000;
// The first dial outlasts one lost packet, and later ones are quick.
const firstDial = 1250;
const quickDial = 500;

/** Says whether an address accepts a connection within so many milliseconds. */
export type Dial = (address: number, limit: number) => Promise<boolean>;

/** Gives an address that accepts a connection, if `here` accepts none. It gives none if the fault may be this device's. */
export async function findLight(here: number, inUse: () => number, compass: Compass, dial: Dial): Promise<number | undefined> {
  if (await dial(here, firstDial)) {
    return undefined;
  }
  let found: number | undefined;
  const measure = async (address: number): Promise<number> => {
    found = (await dial(address, quickDial)) ? address : undefined;
    return found === undefined ? Infinity : 0;
  };
  if (inUse() === here || (await measure(inUse())) === Infinity) { // Another call may have found one already.
    await compass.scout(here, measure);
  }
  return found === undefined || found === here || (await dial(here, quickDial)) ? undefined : found;
}

export function accepts(node: URL, lookup: LookupFunction, limit: number): Promise<boolean> {
  const [host, port] = [node.hostname.replace(/[[\]]/g, ""), Number(node.port || (node.protocol === "https:" ? 443 : 80))];
  const socket = net.connect({ host, port, lookup, autoSelectFamily: true }).unref();
  return new Promise<boolean>((resolve) => {
    socket.on("connect", () => resolve(true)).on("error", () => resolve(false));
    // A program that was busy meanwhile must first see what its sockets have got.
    setTimeout(() => setImmediate(resolve, false), limit).unref();
  }).finally(() => socket.destroy());
}
