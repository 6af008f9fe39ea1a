// A client for Waybill, where every retry is applied exactly once. The outbox is in "@parcelwise/waybill/outbox".

export type { Change, ChangeOptions, ChangePage } from "./changes.js";
export { Client, type CallOptions, type ClientOptions, type ListOptions, type ReadOptions, type WriteOptions } from "./client.js";
export { QueueFull, Refused, Unavailable } from "./errors.js";
export { add, append, deleteField, expire, move, setState, trim, type FollowUp, type Op, type Part } from "./ops.js";
export type { Applied, Failed, Outcome, Result, WriteID } from "./outcomes.js";
export type { HistoryEvent, KeyedRecord, Page, RecordPage, RecordWithEvents, StoredRecord } from "./reads.js";
