// How a client is told its cluster, and how an outbox remembers that.
//
// Both are an id. Once the client has followed a restore, an outbox keeps the first cluster's id too, and a plus sign between them.
// Nodes are asked whether they have replaced the first, since a second restore of one backup may not know of the other.
// After any restore, a slash, the id of a source, a hyphen and the restore's time come last, so that nodes can tell a later restore from an earlier one.

import { hashOf } from "./machine/hash.js";

export const isID = (cluster: string): boolean => /^[\w-]{1,64}$/.test(cluster);

/** It leaves out a name that is no id, as a gateway might tell one that would damage a file. */
export function textOf(first: string, present: string, source: string): string {
  const text = [...new Set([first, present])].filter(isID).join("+");
  return text && isID(source) ? `${text}/${source}` : text;
}

export const idsOf = (text: string): string[] => text.replace(/(\/.*)-\d+$/, "$1").split(/[+/]/);

/** The lineage of a cluster before any recovery. */
export function lineageOf(cluster: string): string {
  const digest = Buffer.alloc(8);
  digest.writeBigUInt64BE(hashOf(cluster) | 1n);
  return digest.toString("base64url");
}
