// Waits that a signal ends.

import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

const longestTimer = 2 ** 31 - 1;

/** Runs work with a signal that comes with any of these. AbortSignal.any would leave something on each for good. */
export async function withAny<T>(signals: AbortSignal[], work: (either: AbortController) => Promise<T>): Promise<T> {
  const either = new AbortController();
  const abort = () => either.abort();
  for (const signal of signals) {
    setMaxListeners(0, signal);
    signal.addEventListener("abort", abort);
    if (signal.aborted) {
      abort();
    }
  }
  try {
    return await work(either);
  } finally {
    signals.forEach((signal) => signal.removeEventListener("abort", abort));
  }
}

/** Runs work with a signal that comes with this one, or after a time. */
export function within<T>(milliseconds: number, signal: AbortSignal, work: (either: AbortSignal) => Promise<T>): Promise<T> {
  return withAny([signal], (either) => {
    const timer = setTimeout(() => either.abort(), Math.min(milliseconds, longestTimer));
    return work(either.signal).finally(() => clearTimeout(timer));
  });
}

/** Returns when the promise is settled, or the signal comes. */
export function until(promise: Promise<unknown>, signal: AbortSignal): Promise<void> {
  return withAny([signal], (either) =>
    new Promise((resolve) => {
      either.signal.addEventListener("abort", () => resolve());
      void (signal.aborted ? Promise.resolve() : promise).then(() => resolve(), () => resolve());
    }));
}

export function pause(milliseconds: number, signal: AbortSignal): Promise<void> {
  return sleep(Math.max(milliseconds, 0), undefined, { signal }).catch(() => {});
}
