// The token, and its renewal. No message here may hold one.

import { Unavailable } from "./errors.js";
import { until, withAny } from "./signals.js";

const renewalTimeout = 10_000;
/** A token's last moments are so many seconds, or a quarter of its life, and one more for the nodes' clocks. */
const lastMoments = 5;

export class Token {
  value: string;

  constructor(
    value: string,
    readonly renewal?: () => string | Promise<string>,
  ) {
    this.value = checked(value);
  }

  /** In milliseconds, and 0 if the cluster's time is not in them, or the token does not tell. */
  lastMomentsLeft(now: bigint): number {
    try {
      const { iat, exp } = JSON.parse(Buffer.from(this.value.split(".")[1] ?? "", "base64url").toString());
      const left = exp - Number(now) / 1e6;
      return -1 < left && left < Math.min(lastMoments, (exp - iat) / 4) ? 1000 * (left + 1) : 0;
    } catch {
      return 0;
    }
  }

  /** Returns once there may be a better token. A renewal that is late is no longer waited for, but still counts. */
  async renew(refused: string, signal: AbortSignal): Promise<void> {
    if (this.value !== refused) {
      return;
    }
    let failure = "it took too long";
    const run = async () => {
      try {
        [this.value, failure] = [checked(await this.renewal!()), ""];
      } catch (error) {
        failure = error instanceof Error ? error.name : "it threw"; // Its text may quote a token.
      }
    };
    await withAny([signal], async (either) => {
      const timer = setTimeout(() => either.abort(), renewalTimeout);
      await until(run(), either.signal);
      clearTimeout(timer);
    });
    if (failure) {
      throw new Unavailable("UNAUTHENTICATED", `the token could not be renewed: ${failure}`);
    }
  }
}

/** A token that was read from a file ends in a newline. */
function checked(token: string): string {
  if (typeof token !== "string" || !/^[!-~]*$/.test(token.trim())) {
    throw new TypeError("a token is one word of ASCII");
  }
  return token.trim();
}
