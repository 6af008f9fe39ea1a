// A write's outcome is a value. These are for all else.

abstract class WithCause extends Error {
  constructor(
    override readonly cause: string,
    reason: string,
  ) {
    super(reason);
    this.name = new.target.name;
  }
}

/** No node answered before the signal, or none took the token. */
export class Unavailable extends WithCause {}

/** The cluster would not take a read. Sending it again will not help. */
export class Refused extends WithCause {
  /** With the cause TRIMMED, position is the first that is kept. With REWOUND or REPLACED, the last that is known. */
  constructor(
    cause: string,
    reason: string,
    readonly position: bigint,
  ) {
    super(cause, reason);
  }
}
