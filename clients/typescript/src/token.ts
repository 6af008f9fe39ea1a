// The token, and its renewal. No message here may hold one.

import { Unavailable } from "./errors.js";
import { until, withAny } from "./signals.js";

const renewalTimeout = 10_000;

export class Token {
  value: string;

  constructor(
    value: string,
    readonly renewal?: () => string | Promise<string>,
  ) {
    this.value = checked(value);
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
