# Leads that were tried for 1.4.0

An independent test of 1.3.0, with the tools that users have around them, left six leads. None was a wrong answer.

| Lead | Verdict |
|---|---|
| The default `--memory` ignores a container's limit. | Real, and [fixed](../bugs/default-memory-passes-the-container.md). |
| nginx 1.22 reaches no secured node. | Real: 502 without `proxy_ssl_protocols TLSv1.3`, and 200 with it. Both logs name the cause. The page on installing now has the setting, and nodes still refuse TLS 1.2. |
| Kafka's topics get the broker's default replication. | Real, and [fixed earlier](../bugs/kafka-segment-below-a-hosted-minimum.md). |
| Connected Python and TypeScript clients wait 14 to 20 s for a dark zone. | Real, and [fixed earlier](../bugs/dark-zone-holds-typescript.md). |
| A Helm release with a long name gets no pod. | Real by Kubernetes' rule for labels. [The chart refuses the name](../bugs/chart-takes-what-cannot-work.md). |
| Closing a Python outbox closes its client. | Meant, and the same in all four libraries. The page on the outbox now says so. |

That test's scripts for [the gateway](../bugs/gateway-hides-a-full-token.md), [the proxy variable](../bugs/proxy-variable-stops-the-catalog.md),
[PgBouncer](../bugs/pgbouncer-stops-changes.md) and [the Kafka segment](../bugs/kafka-segment-below-a-hosted-minimum.md) all pass at a896a0c2f.

## Requests that can never succeed

These were tried on three real nodes.

| Request | Result |
|---|---|
| `with`, `import` and `trust-disks` in format 8 | Refused at once. |
| `with` that has a repeated key, 17 parts, an empty or too large part, or `min` above `max` | `INVALID`. |
| A part that overflows a counter, meets a field of another kind, or overfills a record | `NOT_APPLIED`. |
| Writes at the limits on parts, follow-ups, operations and bytes | `APPLIED`, so no queue is too small for a legal write. |
| `trust-disks` with a bad value, beside a dead node, or on a retired cluster | Refused at once. |
| `node remove-zone` for an unknown zone, or without room | Refused at once. |
| `detach` of a running node's directory | Refused at once. |
| `export` with a prefix that no key can have, and from a retired cluster | Ends at once, with no records and with the records. |
| `node may-stop --wait` for an unknown node or zone, or for most nodes of a healthy cluster | Refused at once. |
| The same at a wrong address, or with the wrong scheme | Shows the reason at once, and by the code gives up after a minute. Left so, as the node may be restarting. |
| The same for most nodes while one is down, or on a retired cluster, and `import` into a retired cluster | Waited. [Fixed](../bugs/hopeless-verbs-wait.md). |

Refills were not tried.

## Settings of outside tools that are silently ignored

This part was done by reading the code.

| Tool | Result |
|---|---|
| Helm | Unknown values were ignored. [Fixed](../bugs/chart-takes-what-cannot-work.md). |
| S3 | Three settings were ignored. [Fixed](../bugs/s3-settings-are-ignored.md), but a profile still gives only credentials. |
| PostgreSQL | The settings that psql heeds and the driver does not were refused already. |
| Kafka | An unknown option in the URL was refused already. |
