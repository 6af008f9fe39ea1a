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
export class Unavailable extends WithCause {
  /** Shard is set if nodes answer, and it is the key's shard that can't. */
  constructor(
    cause: string,
    reason: string,
    readonly shard?: number,
  ) {
    super(cause, reason);
  }
}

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

/** The outbox's file can't be trusted, so nothing more is sent from it. */
export class Damaged extends Error {}

/** The outbox did not take the write. Forget some results first, or make room on its disk. */
export class OutboxFull extends Error {}

/** The client did not take an asynchronous write, as too many wait. */
export class QueueFull extends Error {}

/** The disk failed in a put, which may have been queued all the same. Don't put it again until last has said that it was not. */
export class InDoubt extends Error {}

/** Another process has the outbox's file, or this one has it open already. */
export class Locked extends Error {}
