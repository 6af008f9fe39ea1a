// A write must not go without its follow-ups because they were given under the name that they have over HTTP.

import { equal, rejects, throws } from "node:assert/strict";

import { Client, add } from "@parcelwise/waybill";
import { Outbox } from "@parcelwise/waybill/outbox";

const client = new Client({ name: "scanner-17", nodes: ["http://127.0.0.1:1"] });
const outbox = new Outbox("outbox.db", client);
const ops = [add("cents", 4000)];
const options = { then: [{ key: "depot", ops }], signal: AbortSignal.abort() };

throws(() => outbox.put("parcel", ops, options), /followUps/);
equal(outbox.last(), 0);
await rejects(client.write("parcel", ops, options), /followUps/);
await rejects(client.retry({ client: "scanner-17/a", seq: "1800000000000000", key: "parcel" }, ops, options), /followUps/);
outbox.close();
