// The token, and its renewal. No message here may hold one.

import { uptime } from "./clock.js";
import { Unavailable } from "./errors.js";
import { until, withAny } from "./signals.js";

const renewalTimeout = 10_000;
// A renewal may give a refused token each time. So those that nobody waits for are so many milliseconds apart, until one is taken.
const firstGap = 250;
const maxGap = 30_000;

export class Token {
  value: string;
  /** Why the last such renewal failed. */
  failure = "";
  #gap = 0;
  #renewAt = 0;

  constructor(
    value: string,
    readonly renewal?: () => string | Promise<string>,
  ) {
    this.value = checked(value);
  }

  /** When it was issued and when it ends, in microseconds, or zeros if it does not tell. */
  times(): [issued: number, expires: number] {
    try {
      const { iat, exp } = JSON.parse(Buffer.from(this.value.split(".")[1] ?? "", "base64url").toString());
      return [1e6 * iat || 0, 1e6 * exp || 0];
    } catch {
      return [0, 0];
    }
  }

  async renewSparingly(refused: string, signal: AbortSignal): Promise<void> {
    if (this.renewal && this.value === refused && uptime() >= this.#renewAt) {
      this.#renewAt = Infinity;
      this.failure = await this.renew(refused, signal).then(() => "", (error: Error) => error.message);
      this.#renewAt = uptime() + this.#gap;
      this.#gap = Math.min(Math.max(2 * this.#gap, firstGap), maxGap);
    }
  }

  noteTaken(): void {
    this.#gap = 0;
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
