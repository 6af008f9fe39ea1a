openapi: 3.0.3
info:
  title: Waybill
  version: "1"
  description: |
    A store in which every retry of a write is applied exactly once. Any node answers for any key.

    Read the `outcome` of a write, whatever the HTTP status. Silence, a broken connection and a
    status that is not listed here all mean `UNKNOWN`: send the same `client` and `seq` again.
    `APPLIED` and `NOT_APPLIED` are final, unless an operator accepts a loss by a restore or a forced recovery.

    Any request may have the header `Waybill-Request`, with a random text. Its answer repeats that.
    A proxy may repeat an answer, so take one with another text for silence.

    An answer may have the header `Waybill-Lineage`. Send its value in the same header with later requests, and a
    machine that a forced recovery has given up will refuse them, where it could answer with old data.

    The JSON is that of protobuf. 64-bit integers come as strings, and may be sent as numbers
    too. Zero values may be left out. Limits on text are in bytes of UTF-8.
servers:
  - url: /
security:
  - token: []
  - {}
paths:
  /v1/write:
    post:
      operationId: write
      summary: Apply operations to one record, all or none, at most once.
      parameters:
        - $ref: "#/components/parameters/Request"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/WriteRequest"}
      responses:
        "200": {$ref: "#/components/responses/Applied"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Invalid"}
        "409": {$ref: "#/components/responses/NotApplied"}
        "410": {$ref: "#/components/responses/Expired"}
        "413": {$ref: "#/components/responses/Invalid"}
        "422": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unknown"}
  /v1/writes:
    post:
      operationId: writes
      summary: Send up to 1,000 writes, in up to 2 MiB. Each has its own id and its own answer.
      description: |
        A client's writes to a shard apply in the order of their `seq`, so only its first to each shard needs `after`.
        Writes that are undecided after a second get `UNKNOWN`. Any status but 200 has one answer for all the writes.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/WriteBatch"}
      responses: &batchResponses
        "200":
          description: The answers, whatever they are.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AnswerBatch"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Invalid"}
        "413": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unknown"}
  /v1/cancel:
    post:
      operationId: cancel
      summary: Get a write's result if it has applied, and otherwise make sure that it never will.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/WriteID"}
      responses:
        "200": {$ref: "#/components/responses/Applied"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Invalid"}
        "409": {$ref: "#/components/responses/NotApplied"}
        "410": {$ref: "#/components/responses/Expired"}
        "413": {$ref: "#/components/responses/Invalid"}
        "422": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unknown"}
  /v1/outcome:
    get:
      operationId: getOutcome
      summary: Look up what became of a write, also after the window.
      parameters:
        - {name: client, in: query, required: true, schema: {$ref: "#/components/schemas/Client"}}
        - {name: seq, in: query, required: true, schema: {$ref: "#/components/schemas/Uint64"}}
        - $ref: "#/components/parameters/Key"
        - {name: lineage, in: query, schema: {$ref: "#/components/schemas/Lineage"}}
      responses:
        "200": {$ref: "#/components/responses/Applied"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Invalid"}
        "409": {$ref: "#/components/responses/NotApplied"}
        "410": {$ref: "#/components/responses/Expired"}
        "413": {$ref: "#/components/responses/Invalid"}
        "422": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unknown"}
  /v1/outcomes:
    post:
      operationId: getOutcomes
      summary: Look up to 1,000 ids up. One that has no answer after a second gets `UNKNOWN`.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/IDBatch"}
      responses: *batchResponses
  /v1/record:
    get:
      operationId: getRecord
      summary: Read a record. Without `max_stale`, it reflects every acknowledged write.
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/MaxStale"
      responses:
        "200":
          description: The record.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Record"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Invalid"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unknown"}
  /v1/records:
    get:
      operationId: listRecords
      summary: List records in the order of their keys' bytes. The page reflects every write that was acknowledged before it.
      parameters:
        - {name: prefix, in: query, description: Only the keys that start with this., allowEmptyValue: true, schema: {type: string, maxLength: 512}}
        - name: after
          in: query
          description: Only the keys above this, which is the last page's `next`, or any key.
          allowEmptyValue: true
          schema: {type: string, maxLength: 512}
        - name: limit
          in: query
          description: A page has 1,000 records at most, and ends early at 1 MiB.
          schema: {type: integer, minimum: 0, default: 100}
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RecordPage"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Invalid"}
        "413": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unknown"}
    post:
      operationId: getRecords
      summary: Read up to 1,000 records, with their newest events. The answer has up to 3 MiB of them.
      parameters:
        - $ref: "#/components/parameters/MaxStale"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/RecordsRequest"}
      responses:
        "200":
          description: The records.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RecordBatch"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Invalid"}
        "413": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unknown"}
  /v1/changes:
    post:
      operationId: getChanges
      summary: The next changes of all shards, with the cursor for those that follow. `TRIMMED` and `REWOUND` come in place of any gap.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ChangesRequest"}
      responses:
        "200":
          description: A page, which may be empty.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ChangePage"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Invalid"}
        "413": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unknown"}
  /v1/history:
    get:
      operationId: getHistory
      summary: Read one page of a history.
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/MaxStale"
        - {name: field, in: query, required: true, schema: {$ref: "#/components/schemas/Field"}}
        - name: from
          in: query
          description: The first position wanted. Positions count from 1, and the default is the first that is kept, or with `order=newest` the last.
          schema: {$ref: "#/components/schemas/Uint64"}
        - name: order
          in: query
          description: With `newest`, a page has its newest event first, and the next page has older ones. That goes without `last` and `wait`.
          schema: {type: string, enum: [oldest, newest], default: oldest}
        - name: limit
          in: query
          description: A page has 1,000 events at most, and ends early once it has 512 KiB.
          schema: {type: integer, minimum: 0, default: 100}
        - name: last
          in: query
          description: In place of `from` and `limit`, the newest events, oldest first. More than 1,000 counts as 1,000.
          schema: {type: integer, minimum: 0}
        - name: wait
          in: query
          description: If there is no event to return yet, how long to wait for one, such as `10s`. At most `5m`.
          schema: {type: string}
        - name: cursor
          in: query
          description: In place of `from`, the cursor of an earlier page. Or `new`, to get one.
          schema: {type: string}
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/HistoryPage"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Invalid"}
        "404": {$ref: "#/components/responses/NotFound"}
        "413": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unknown"}
  /v1/route:
    get:
      operationId: getRoute
      summary: Ask the owner of a key where it lives.
      parameters:
        - $ref: "#/components/parameters/Key"
      responses:
        "200":
          description: The key's shard and its nodes.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Route"}
        "400": {$ref: "#/components/responses/Invalid"}
        "401": {$ref: "#/components/responses/Invalid"}
        "403": {$ref: "#/components/responses/Invalid"}
        "413": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unknown"}
  /v1/time:
    get:
      operationId: getTime
      summary: Get the cluster's time, from which a client makes `seq`.
      parameters:
        - {name: key, in: query, description: "The answer names this key's shard in `Waybill-Shard`, without waiting for its owner.", schema: {type: string}}
        - {name: client, in: query, description: "The answer says whether the token may write as this client.", schema: {type: string}}
      responses:
        "200":
          description: The time.
          headers:
            Waybill-Window: {description: "The window in whole seconds, once the node knows it. Other answers have it too.", schema: {type: integer}}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Time"}
        "401": {$ref: "#/components/responses/Invalid"}
        "503": {$ref: "#/components/responses/Unknown"}
  /readyz:
    get:
      operationId: getReady
      summary: Ask whether this node serves, and its replicas have caught up, vote and have owners.
      security: []
      parameters:
        - name: traffic
          in: query
          description: For a load balancer. Do not wait for votes in the catalog, nor for the search for damage.
          schema: {type: string}
        - name: pod
          in: query
          description: For Kubernetes. As traffic, but wait for the search unless under half of the nodes would then be ready.
          schema: {type: string}
      responses:
        "200":
          description: It is ready.
          content: {text/plain: {schema: {type: string}}}
        "503":
          description: Why it is not.
          content: {text/plain: {schema: {type: string}}}
  /livez:
    get:
      operationId: getLive
      summary: Ask whether this node's process works, ready or not.
      security: []
      responses:
        "200":
          description: It does.
          content: {text/plain: {schema: {type: string}}}
        "503":
          description: It can't open its directory, and says why.
          content: {text/plain: {schema: {type: string}}}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: Needed unless the cluster runs without TLS.
  parameters:
    Key: {name: key, in: query, required: true, schema: {$ref: "#/components/schemas/Key"}}
    Request: {name: Waybill-Request, in: header, description: "Any text. The answer repeats it in the same header, on every path.", schema: {type: string}}
    MaxStale:
      name: max_stale
      in: query
      description: >-
        Such as `10s`. A near replica may then answer, and the read reflects every write that was acknowledged
        over that long before it was sent. A read with a `cursor` or a `wait` is strong all the same.
      schema: {type: string}
  responses:
    Applied:
      description: "`APPLIED`: once, and synced on a majority. Every retry gets the same `results`."
      content: &answer
        application/json:
          schema: {$ref: "#/components/schemas/Answer"}
    NotApplied:
      description: "`NOT_APPLIED`: no copy of this id has applied, and none ever will."
      content: *answer
    Expired:
      description: "`EXPIRED`: the id is older than the window or, for a look-up, than the outcomes kept; or a forced recovery has lost it (`LOST`). It may have applied."
      content: *answer
    Invalid:
      description: "`INVALID`: this message did nothing. That says nothing about other copies of the id."
      content: *answer
    Unknown:
      description: "`UNKNOWN`: send the same request again."
      headers:
        Retry-After: {required: true, schema: {type: integer}}
        Waybill-Shard: {description: "The key's shard, if the node got as far as asking it. Other answers have it too.", schema: {type: integer}}
      content: *answer
    NotFound:
      description: The key was never written, or has expired.
      content: *answer
  schemas:
    Uint64: {type: string, pattern: "^[0-9]+$"}
    Int64: {type: string, pattern: "^-?[0-9]+$"}
    Client: {type: string, minLength: 1, maxLength: 128}
    Key: {type: string, minLength: 1, maxLength: 512}
    Field: {type: string, minLength: 1, maxLength: 64}
    State: {type: string, maxLength: 128}
    Lineage:
      description: |
        Names the cluster and its latest forced recovery. It is opaque. A client may keep the one that it was last
        told as a part of a new id, and must then send it unchanged with every copy, cancel and look-up.
      type: string
      pattern: "^[A-Za-z0-9._~-]*$"
    Shards: {description: "A key's shard is its XXH64, with the seed 0, modulo this.", type: integer, minimum: 1}
    WriteRequest:
      description: |
        `client` and `seq` are the request id. `seq` is cluster time at the first send, in
        microseconds since 1970, and no retry changes it. `after` is the `seq` of this client's
        previous write to the same shard, if that has no final answer yet.
      type: object
      additionalProperties: false
      required: [client, seq, key, ops]
      properties:
        client: {$ref: "#/components/schemas/Client"}
        seq: {$ref: "#/components/schemas/Uint64"}
        after: {$ref: "#/components/schemas/Uint64"}
        key: {$ref: "#/components/schemas/Key"}
        ops: {type: array, minItems: 1, maxItems: 64, items: {$ref: "#/components/schemas/Op"}}
        then: {type: array, maxItems: 4, items: {$ref: "#/components/schemas/FollowUp"}}
        with: {type: array, maxItems: 16, items: {$ref: "#/components/schemas/Part"}}
        lineage: {$ref: "#/components/schemas/Lineage"}
        seal: {description: "The libraries' own check of a saved key. Nodes ignore it.", type: integer, format: int64}
        strict: {description: "Refuse this write with `AFTER_FAILED` if the one in `after` was cancelled, shut out or never arrived.", type: boolean}
    WriteBatch:
      type: object
      additionalProperties: false
      properties:
        writes: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/WriteRequest"}}
    IDBatch:
      type: object
      additionalProperties: false
      properties:
        ids: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/WriteID"}}
    AnswerBatch:
      description: An answer for each write or id, in the same order.
      type: object
      properties:
        answers: {type: array, items: {$ref: "#/components/schemas/Answer"}}
        now: {$ref: "#/components/schemas/Uint64"}
        lineage: {$ref: "#/components/schemas/Lineage"}
        shards: {$ref: "#/components/schemas/Shards"}
    FollowUp:
      description: |
        A change to another record. If the write applies, it applies exactly once, a little later, or is listed if its record refuses it.
        Its operations may have no condition: no `move`, `min` or `max`.
      type: object
      additionalProperties: false
      required: [key, ops]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        ops: {type: array, minItems: 1, maxItems: 63, items: {$ref: "#/components/schemas/Op"}}
    Part:
      description: |
        A change to another record, on any shard. The write and all its parts apply together, once, or none does.
        Its operations may have conditions, but no `expire`. Its key must differ from the write's and from the other parts'.
      type: object
      additionalProperties: false
      required: [key, ops]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        ops: {type: array, minItems: 1, maxItems: 63, items: {$ref: "#/components/schemas/Op"}}
    PartResults:
      description: A result for each operation of a part. A look-up or a cancel gets an empty result in place of each state.
      type: object
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/Result"}}
    Op:
      type: object
      additionalProperties: false
      minProperties: 1
      maxProperties: 1
      properties:
        add: {$ref: "#/components/schemas/Add"}
        append: {$ref: "#/components/schemas/Append"}
        move: {$ref: "#/components/schemas/Move"}
        expire: {$ref: "#/components/schemas/Expire"}
        trim: {$ref: "#/components/schemas/Trim"}
        set: {$ref: "#/components/schemas/Set"}
        delete: {$ref: "#/components/schemas/Delete"}
    Add:
      description: Changes a counter. It fails if the total would pass `min` or `max`.
      type: object
      additionalProperties: false
      required: [field]
      properties:
        field: {$ref: "#/components/schemas/Field"}
        amount: {$ref: "#/components/schemas/Int64"}
        min: {$ref: "#/components/schemas/Int64"}
        max: {$ref: "#/components/schemas/Int64"}
    Append:
      description: Adds an event to the end of a history.
      type: object
      additionalProperties: false
      required: [field]
      properties:
        field: {$ref: "#/components/schemas/Field"}
        event: {type: string, maxLength: 65536}
    Move:
      description: Changes a state. It fails unless the state is `from`. A state that was never set is empty.
      type: object
      additionalProperties: false
      required: [field]
      properties:
        field: {$ref: "#/components/schemas/Field"}
        from: {$ref: "#/components/schemas/State"}
        to: {$ref: "#/components/schemas/State"}
    Expire:
      description: |
        Sets the record's time to live, after which it reads as never written. 0 clears it, and
        writes without this operation leave it as it is. It fails if the record would have no field.
      type: object
      additionalProperties: false
      properties:
        ttlSeconds: {type: integer, minimum: 0, maximum: 4294967295}
    Trim:
      description: Drops the events of a history below a position. The others keep their positions.
      type: object
      additionalProperties: false
      required: [field]
      properties:
        field: {$ref: "#/components/schemas/Field"}
        before: {$ref: "#/components/schemas/Uint64"}
    Set:
      description: Changes a state, whatever it was.
      type: object
      additionalProperties: false
      required: [field]
      properties:
        field: {$ref: "#/components/schemas/Field"}
        to: {$ref: "#/components/schemas/State"}
    Delete:
      description: Removes a field, if it is there. A record that is left with none reads as never written.
      type: object
      additionalProperties: false
      required: [field]
      properties:
        field: {$ref: "#/components/schemas/Field"}
    WriteID:
      type: object
      additionalProperties: false
      required: [client, seq, key]
      properties:
        client: {$ref: "#/components/schemas/Client"}
        seq: {$ref: "#/components/schemas/Uint64"}
        key: {$ref: "#/components/schemas/Key"}
        lineage: {$ref: "#/components/schemas/Lineage"}
        seal: {description: "The libraries' own check of a saved key. Nodes ignore it.", type: integer, format: int64}
        fateSuffices: {description: "If the token does not cover the key: answer all the same, but without results.", type: boolean}
        trace: {description: "In a look-up with a lineage: say `NEVER_ARRIVED`, and not `LOST`, if a forced recovery has left no trace of the write in any shard.", type: boolean}
        doubted: {$ref: "#/components/schemas/Doubted"}
    Doubted:
      description: In a look-up by an outbox of 1.1.0. The answer is `EXPIRED`, with a `position`, if this write has left its event under the look-up's client.
      type: object
      additionalProperties: false
      required: [write]
      properties:
        write: {description: "Its `key`, `ops` and `then`.", type: object}
    Answer:
      type: object
      properties:
        outcome: {$ref: "#/components/schemas/Outcome"}
        cause: {$ref: "#/components/schemas/Cause"}
        reason: {type: string}
        position: {$ref: "#/components/schemas/Uint64"}
        results: {type: array, items: {$ref: "#/components/schemas/Result"}}
        now: {$ref: "#/components/schemas/Uint64"}
        lineage: {$ref: "#/components/schemas/Lineage"}
        with: {type: array, items: {$ref: "#/components/schemas/PartResults"}}
        failedKey: {description: "With `CONDITION_FAILED`, for a write that has parts: the key whose condition failed.", type: string}
        failedPart: {description: "With `CONDITION_FAILED`, if the condition was a part's: its index in `with`.", type: integer, minimum: 0}
        failedOp: {description: "With `CONDITION_FAILED`: the index of the operation that failed, in the write's `ops` or in that part's.", type: integer, minimum: 0}
        current:
          description: |
            With `failedOp`: what that operation's field held when the write was decided, before any of the write's operations.
            It is a counter's `total`, a `state`, or a history's length as `position`. A field that is not there counts as 0 or "".
            It is left out for an `expire`, where the token may not see the record, and where a backup may not keep the value.
          allOf: [{$ref: "#/components/schemas/Result"}]
        original: {$ref: "#/components/schemas/Answer"}
        keptFrom: {$ref: "#/components/schemas/Uint64"}
        claimsLost: {$ref: "#/components/schemas/Uint64"}
        checksum:
          description: |
            With `INVALID`, if the node read the request to its end: the first 16 hex digits of the SHA-256 of the body,
            or of a GET's query. If it is not that of what was sent, the answer counts as silence.
          type: string
          pattern: "^[0-9a-f]{16}$"
        outOfScope: {description: "With `FORBIDDEN`: the token has the right name and role, but not the prefix or the operation.", type: boolean}
        stuck: {description: "With `UNKNOWN`: the shard has had no owner for seconds. The node may then answer without waiting for one.", type: boolean}
    Outcome:
      type: string
      enum: [APPLIED, NOT_APPLIED, UNKNOWN, EXPIRED, INVALID]
    Cause:
      type: string
      enum: [CONDITION_FAILED, CANCELLED, SUPERSEDED, NEVER_ARRIVED, AFTER_FAILED,
        CLOCK_AHEAD, WAITING, NO_OWNER, OVERLOADED, TIMED_OUT, NOT_SERVING, STILL_OPEN, RESTORING, QUEUE_FULL, LOCKED,
        MALFORMED, TOO_LARGE, ID_REUSED, UNAUTHENTICATED, FORBIDDEN, TRIMMED, REPLACED, REWOUND, LOST]
    Result:
      description: What one operation left behind. After a restore it may be empty, if it was a state of a record that had been erased.
      type: object
      maxProperties: 1
      properties:
        total: {$ref: "#/components/schemas/Int64"}
        position: {$ref: "#/components/schemas/Uint64"}
        state: {$ref: "#/components/schemas/State"}
        expiresAt: {$ref: "#/components/schemas/Uint64"}
        first: {$ref: "#/components/schemas/Uint64"}
        existed: {type: boolean}
    Record:
      description: A record's fields. A history appears as its length.
      type: object
      properties:
        counters: {type: object, additionalProperties: {$ref: "#/components/schemas/Int64"}}
        states: {type: object, additionalProperties: {$ref: "#/components/schemas/State"}}
        histories: {type: object, additionalProperties: {$ref: "#/components/schemas/Uint64"}}
        expiresAt: {$ref: "#/components/schemas/Uint64"}
    RecordsRequest:
      type: object
      additionalProperties: false
      properties:
        keys: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Key"}}
        last: {description: How many of the newest events to give of each history., type: integer, minimum: 0, maximum: 1000}
        partial:
          description: If set, a record that can't be read now, or does not fit into the answer, gets a `refusal`. If not, the whole call does.
          type: boolean
        maxStale: {description: In place of the query's `max_stale`., type: string}
        maxStaleMillis: {description: The same as a number., type: integer, minimum: 0}
    RecordBatch:
      description: A record for each key, in the same order.
      type: object
      properties:
        records: {type: array, items: {$ref: "#/components/schemas/KeyedRecord"}}
    RecordPage:
      description: "`next` is the next page's `after`. Only the last has none, and any may be short or empty."
      type: object
      required: [now]
      properties:
        records: {type: array, items: {$ref: "#/components/schemas/KeyedRecord"}}
        next: {type: string}
        now: {$ref: "#/components/schemas/Uint64"}
    KeyedRecord:
      description: A record with its key, and the newest events of its histories. With a `refusal`, nothing is known of it.
      type: object
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        found: {type: boolean}
        counters: {type: object, additionalProperties: {$ref: "#/components/schemas/Int64"}}
        states: {type: object, additionalProperties: {$ref: "#/components/schemas/State"}}
        histories: {type: object, additionalProperties: {$ref: "#/components/schemas/Uint64"}}
        expiresAt: {$ref: "#/components/schemas/Uint64"}
        events: {type: object, additionalProperties: {$ref: "#/components/schemas/HistoryPage"}}
        refusal: {$ref: "#/components/schemas/Answer"}
    HistoryPage:
      description: "`next` is where the next page starts. The last page has none. `cursor` comes if the request had one, but not on the last page of `order=newest`. `now` comes with that order, and with `max_stale`."
      type: object
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        next: {$ref: "#/components/schemas/Uint64"}
        cursor: {type: string}
        now: {$ref: "#/components/schemas/Uint64"}
    Event:
      description: An event, with the id of the write that appended it.
      type: object
      required: [position, client, seq]
      properties:
        position: {$ref: "#/components/schemas/Uint64"}
        event: {type: string}
        client: {$ref: "#/components/schemas/Client"}
        seq: {$ref: "#/components/schemas/Uint64"}
    ChangesRequest:
      type: object
      additionalProperties: false
      properties:
        cursor: {description: "That of the last page which the consumer has dealt with. A time in RFC 3339 starts with the changes at or after that time, once any upgrade to 1.4.0 is finalized.", type: string}
        from: {description: "Where to start without a cursor: at the oldest change that is kept, now, or with each record as it is.", type: string, enum: [OLDEST, NOW, RECORDS]}
        prefix: {description: Only the keys that start with this. A cursor is good only with the prefix that it was made with., type: string, maxLength: 512}
        part: {description: "Only one part of the shards, from 1 to `parts`. 0 is the same as `parts`.", type: integer, minimum: 0}
        parts: {type: integer, minimum: 0}
        maxBytes: {description: "About how large the page may be, as protobuf: 1 MiB unless set, and 3 MiB at most.", type: integer, minimum: 0}
        waitMillis: {description: "If there is no change yet, how long to wait for one. A node may answer with none after 30 s.", type: integer, minimum: 0}
        until: {description: "A cluster time. The node makes sure of each shard up to it, and stops waiting once `through` has reached it.", type: string, pattern: "^[0-9]+$"}
        name: {description: "If set, the nodes' metrics show the consumer's lag under this name.", type: string, maxLength: 128}
        acceptLoss: {description: "Go on as `from` says, where the answer would be `TRIMMED` or `REWOUND`.", type: boolean}
    Change:
      description: One thing that happened to a record. Without a `kind` it is a write. `position` rises from one change of a shard to the next. Records that were read together share one.
      type: object
      required: [shard, position, time, key]
      properties:
        shard: {type: integer, minimum: 0}
        position: {$ref: "#/components/schemas/Uint64"}
        time: {$ref: "#/components/schemas/Uint64"}
        key: {$ref: "#/components/schemas/Key"}
        kind: {type: string, enum: [FOLLOW_UP, EXPIRY, RECORD]}
        client: {$ref: "#/components/schemas/Client"}
        seq: {$ref: "#/components/schemas/Uint64"}
        ops: {type: array, items: {$ref: "#/components/schemas/Op"}}
        results: {type: array, items: {$ref: "#/components/schemas/Result"}}
        record: {$ref: "#/components/schemas/Record"}
    ChangePage:
      description: Every change that was acknowledged before the cluster time `through` is in this page or an earlier one.
      type: object
      required: [changes, cursor]
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
        cursor: {description: For what follows this page. It is worth saving even if the page is empty., type: string}
        more: {description: Further changes may be there already., type: boolean}
        through: {$ref: "#/components/schemas/Uint64"}
        now: {$ref: "#/components/schemas/Uint64"}
        lineage: {$ref: "#/components/schemas/Lineage"}
        stuck: {description: Some of the shards whose owners could not be asked. Their changes come later., type: array, items: {type: integer}}
        lost: {description: The shards in which this page has accepted a loss., type: array, items: {type: integer}}
    Route:
      type: object
      required: [shard, owner, term, replicas]
      properties:
        shard: {type: integer, minimum: 0}
        owner: {type: string}
        term: {$ref: "#/components/schemas/Uint64"}
        replicas: {type: array, items: {type: string}}
    Time:
      type: object
      required: [now]
      properties:
        now: {$ref: "#/components/schemas/Uint64"}
        lineage: {$ref: "#/components/schemas/Lineage"}
        shards: {$ref: "#/components/schemas/Shards"}
        windowMicros: {$ref: "#/components/schemas/Uint64"}
        writable: {description: "Set if the request named a `client`, and its token may write as that.", type: boolean}
        stuck: {description: "If it named one: shards that have had no owner for seconds.", type: array, items: {type: integer}}
