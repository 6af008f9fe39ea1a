// XXH64 with the seed 0, which finds a key's shard.

const [p1, p2, p3, p4, p5] = [0x9e3779b185ebca87n, 0xc2b2ae3d27d4eb4fn, 0x165667b19e3779f9n, 0x85ebca77c2b2ae63n, 0x27d4eb2f165667c5n];

const wrap = (n: bigint): bigint => BigInt.asUintN(64, n);
const rotate = (n: bigint, by: bigint): bigint => wrap(n << by) | (wrap(n) >> (64n - by));
const round = (sum: bigint, word: bigint): bigint => wrap(rotate(sum + word * p2, 31n) * p1);

export function hashOf(key: string): bigint {
  const bytes = Buffer.from(key);
  let [h, at] = [p5, 0];
  if (bytes.length >= 32) {
    let sums = [p1 + p2, p2, 0n, -p1];
    for (; at + 32 <= bytes.length; at += 32) {
      sums = sums.map((sum, i) => round(sum, bytes.readBigUInt64LE(at + 8 * i)));
    }
    h = rotate(sums[0], 1n) + rotate(sums[1], 7n) + rotate(sums[2], 12n) + rotate(sums[3], 18n);
    h = sums.reduce((merged, sum) => wrap((merged ^ round(0n, sum)) * p1 + p4), h);
  }
  h += BigInt(bytes.length);
  for (; at + 8 <= bytes.length; at += 8) {
    h = rotate(h ^ round(0n, bytes.readBigUInt64LE(at)), 27n) * p1 + p4;
  }
  for (; at + 4 <= bytes.length; at += 4) {
    h = rotate(h ^ (BigInt(bytes.readUInt32LE(at)) * p1), 23n) * p2 + p3;
  }
  for (; at < bytes.length; at++) {
    h = rotate(h ^ (BigInt(bytes[at]) * p5), 11n) * p1;
  }
  h = wrap(h);
  h = wrap((h ^ (h >> 33n)) * p2);
  h = wrap((h ^ (h >> 29n)) * p3);
  return h ^ (h >> 32n);
}
