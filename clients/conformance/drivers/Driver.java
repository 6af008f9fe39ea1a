import static java.nio.charset.StandardCharsets.UTF_8;

import com.parcelwise.waybill.*;
import java.io.*;
import java.nio.file.*;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.*;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.*;
import org.json.*;

/** Lets the conformance suite drive the Java library. */
public final class Driver {
    private static Client client;
    private static Outbox outbox;
    private static final List<Future<Outcome>> FUTURES = Collections.synchronizedList(new ArrayList<>());
    private static final ScheduledExecutorService TIMER = Executors.newSingleThreadScheduledExecutor(task -> {
        var thread = new Thread(task);
        thread.setDaemon(true);
        return thread;
    });

    public static void main(String[] args) throws Exception {
        var commands = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        var replies = new PrintStream(System.out, true, UTF_8);
        var begun = new HashMap<Integer, FutureTask<JSONObject>>();
        for (String line = commands.readLine(); line != null; line = commands.readLine()) {
            JSONObject command = new JSONObject(line), reply = new JSONObject();
            if (command.getString("do").equals("join")) {
                reply = begun.remove(command.getInt("ticket")).get();
            } else if (command.has("ticket")) {
                var call = new FutureTask<>(() -> replyTo(command));
                begun.put(command.getInt("ticket"), call);
                begin(call, command);
            } else {
                reply = replyTo(command);
            }
            replies.println(reply);
        }
    }

    /** The library has one time-out for all calls, so an interrupt ends one that has its own. */
    private static void begin(FutureTask<JSONObject> call, JSONObject command) throws Exception {
        Object turns = fieldOf(fieldOf(client, "writer"), "turns"); // Nothing else shows that a call on another thread has its place.
        Object last = fieldOf(turns, "last");
        var thread = new Thread(call);
        thread.start();
        while (command.optBoolean("in_order") && !call.isDone() && last.equals(fieldOf(turns, "last"))) {
            Thread.sleep(1);
        }
        if (command.has("timeout_ms")) {
            TIMER.schedule(thread::interrupt, command.getLong("timeout_ms"), TimeUnit.MILLISECONDS);
        }
    }

    private static Object fieldOf(Object owner, String name) throws ReflectiveOperationException {
        var field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    private static JSONObject replyTo(JSONObject command) throws JSONException {
        try {
            return run(command);
        } catch (WaybillException.Refused e) {
            return new JSONObject().put("cause", e.code);
        } catch (Exception e) {
            return new JSONObject().put("error", e.toString()).put("doubt", e.getClass().getSimpleName().equals("InDoubt"));
        }
    }

    private static JSONObject run(JSONObject command) throws Exception {
        var reply = new JSONObject();
        String key = command.optString("key"), field = command.optString("field"), cursor = command.optString("cursor");
        JSONObject saved = command.optJSONObject("id");
        WriteId id = saved == null ? null : new WriteId(saved.getString("client"), number(saved, "seq"), saved.getString("key"),
                saved.optString("lineage"), saved.optLong("seal"));
        switch (command.getString("do")) {
            case "open" -> open(command);
            case "write" -> reply = show(client.write(writeOf(key, command)));
            case "retry" -> reply = show(client.retry(id, writeOf(id.key, command)));
            case "new_id" -> reply.put("id", show(client.newId(key)));
            case "cancel" -> reply = show(client.cancel(id));
            case "outcome" -> reply = show(client.outcome(id));
            case "get" -> reply = show(client.get(key, command.optLong("max_stale_ms")), field);
            case "records" -> {
                var keys = new ArrayList<String>();
                for (int i = 0; i < command.getJSONArray("keys").length(); i++) {
                    keys.add(command.getJSONArray("keys").getString(i));
                }
                reply.put("records", new JSONArray());
                for (StoredRecord record : client.getAll(keys, command.getInt("limit"), command.optLong("max_stale_ms"))) {
                    reply.getJSONArray("records").put(show(record, field));
                }
            }
            case "list" -> {
                reply.put("records", new JSONArray());
                try {
                    for (var listed : client.list(key, cursor, command.getInt("limit"))) {
                        reply.getJSONArray("records").put(show(listed.getValue(), field).put("key", listed.getKey()));
                    }
                } catch (WaybillException.Unchecked e) {
                    throw e.getCause();
                }
            }
            case "write_async" -> {
                FUTURES.add(client.writeAsync(writeOf(key, command)));
                reply.put("number", FUTURES.size());
            }
            case "wait_async" -> reply = show(FUTURES.get(command.getInt("number") - 1).get());
            case "history" -> reply = show(client.history(key, field, command.getInt("from"), command.getInt("limit"), command.optLong("max_stale_ms")));
            case "history_newest_first" ->
                reply = show(client.historyNewestFirst(key, field, command.getInt("from"), command.getInt("limit"), command.optLong("max_stale_ms")));
            case "newest" -> reply = show(client.newest(key, field, command.getInt("limit"), command.optLong("max_stale_ms")));
            case "follow" -> reply = show(client.awaitEvents(key, field, cursor));
            case "changes" -> reply = changes(client.changes(cursor).prefix(key), command);
            case "put" -> reply.put("number", outbox.put(writeOf(key, command), command.getString("note")));
            case "last" -> reply.put("number", outbox.last());
            case "wait" -> {
                Outbox.Settled settled = outbox.await(command.getInt("number"));
                reply = show(settled.outcome).put("note", settled.note);
            }
            case "forget" -> outbox.forget(command.getInt("number"));
            case "status" -> reply.put("trouble", Objects.toString(outbox == null ? client.trouble() : outbox.trouble(), ""));
            case "read_file" -> Files.readAllBytes(Path.of(command.getString("file")));
            case "close" -> (outbox == null ? client : outbox).close();
            default -> throw new IllegalArgumentException("no such command");
        }
        return reply;
    }

    private static void open(JSONObject settings) throws Exception {
        JSONArray urls = settings.getJSONArray("nodes");
        String[] nodes = new String[urls.length()];
        Arrays.setAll(nodes, urls::optString);
        Path tokenFile = Path.of(settings.getString("token_file"));
        client = new Client(new Config(settings.getString("name"), nodes)
                .tls(settings.getString("ca").isEmpty() ? null : trusting(settings.getString("ca")))
                .token(settings.getString("token"))
                .cluster(settings.optString("cluster"))
                .renewToken(() -> Files.readString(tokenFile))
                .timeout(settings.getInt("timeout_ms"), TimeUnit.MILLISECONDS));
        if (settings.has("outbox")) {
            outbox = new Outbox(new JdbcStorage(settings.getString("outbox")), client);
        }
        if (settings.has("second_outbox")) {
            new Outbox(new JdbcStorage(settings.getString("second_outbox")), client);
        }
    }

    private static SSLSocketFactory trusting(String authority) throws Exception {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null);
        try (var pem = new FileInputStream(authority)) {
            store.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
        }
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context.getSocketFactory();
    }

    private static Write writeOf(String key, JSONObject command) throws JSONException {
        Write write = Write.of(key, opsOf(command.getJSONArray("ops")));
        for (int i = 0; command.has("then") && i < command.getJSONArray("then").length(); i++) {
            JSONObject followUp = command.getJSONArray("then").getJSONObject(i);
            write = write.then(followUp.getString("key"), opsOf(followUp.getJSONArray("ops")));
        }
        for (int i = 0; command.has("with") && i < command.getJSONArray("with").length(); i++) {
            JSONObject part = command.getJSONArray("with").getJSONObject(i);
            write = write.with(part.getString("key"), opsOf(part.getJSONArray("ops")));
        }
        return write;
    }

    private static Op[] opsOf(JSONArray list) throws JSONException {
        Op[] ops = new Op[list.length()];
        for (int i = 0; i < ops.length; i++) {
            String kind = (String) list.getJSONObject(i).keys().next();
            JSONObject op = list.getJSONObject(i).getJSONObject(kind);
            ops[i] = switch (kind) {
                case "add" -> op.has("min") ? Op.add(op.getString("field"), number(op, "amount"), number(op, "min"), number(op, "max"))
                        : Op.add(op.getString("field"), number(op, "amount"));
                case "append" -> Op.append(op.getString("field"), op.isNull("event") ? null : op.getString("event"));
                case "set" -> Op.set(op.getString("field"), op.getString("to"));
                case "delete" -> Op.delete(op.getString("field"));
                case "trim" -> Op.trim(op.getString("field"), number(op, "before"));
                case "expire" -> Op.expire(Integer.parseInt(op.getString("ttl_seconds")));
                default -> Op.move(op.getString("field"), op.getString("from"), op.getString("to"));
            };
        }
        return ops;
    }

    private static JSONObject changes(ChangeReader reader, JSONObject command) throws Exception {
        String start = command.getString("start");
        if (start.contains(":")) {
            reader.from(Date.from(java.time.Instant.parse(start)));
        } else {
            reader.from(ChangeReader.From.valueOf(start.toUpperCase(Locale.ROOT)));
        }
        reader.part(command.getInt("part"), command.getInt("parts"));
        if (command.optBoolean("acceptLoss")) {
            reader.acceptLoss();
        }
        boolean follow = command.getBoolean("follow");
        if (follow) {
            reader.follow();
        }
        var list = new JSONArray();
        var reply = new JSONObject().put("changes", list);
        for (ChangePage page = reader.next(); page != null; page = follow && list.length() > 0 ? null : reader.next()) {
            reply.put("cursor", page.cursor);
            for (Change c : page.changes) {
                JSONObject shown = strings(Map.of("kind", c.kind, "key", c.key, "position", c.position, "client", c.client, "seq", c.seq));
                shown.put("results", new JSONArray(c.ops.stream().map(op -> op.result.toString()).toList()));
                list.put(c.record == null ? shown.put("event", c.ops.get(1).arguments.get("event")) : shown.put("counters", c.record.counters.size()));
            }
        }
        return reply;
    }

    private static JSONArray show(List<Object> results) {
        return new JSONArray(results.stream().map(result -> result == null ? JSONObject.NULL : result.toString()).toList());
    }

    private static JSONObject show(Outcome outcome) throws JSONException {
        var reply = new JSONObject().put("outcome", outcome.kind.name()).put("cause", outcome.cause).put("reason", outcome.reason);
        reply.put("results", show(outcome.results)).put("failedKey", outcome.failedKey);
        reply.putOpt("failedOp", outcome.failedOp < 0 ? null : outcome.failedOp).putOpt("current", Objects.toString(outcome.current, null));
        reply.put("parts", new JSONArray(outcome.parts.stream().map(Driver::show).toList()));
        return outcome.id == null ? reply : reply.put("id", show(outcome.id));
    }

    private static JSONObject show(WriteId id) throws JSONException {
        return strings(Map.of("client", id.client, "seq", id.seq, "key", id.key, "lineage", id.lineage)).put("seal", id.seal);
    }

    private static JSONObject show(StoredRecord record, String field) throws JSONException {
        if (record == null) {
            return new JSONObject();
        }
        JSONObject reply = record.events.containsKey(field) ? show(record.events.get(field)) : new JSONObject();
        return reply.put("counters", strings(record.counters)).put("states", strings(record.states)).put("histories", strings(record.histories));
    }

    private static JSONObject show(Page page) throws JSONException {
        var list = new JSONArray();
        for (Page.Event e : page.events) {
            list.put(strings(Map.of("position", e.position, "event", e.event, "client", e.client, "seq", e.seq)));
        }
        return new JSONObject().put("events", list).put("next", page.next == 0 ? "" : "" + page.next).put("cursor", page.cursor);
    }

    private static JSONObject strings(Map<String, ?> fields) throws JSONException {
        var json = new JSONObject();
        for (var field : fields.entrySet()) {
            json.put(field.getKey(), field.getValue().toString());
        }
        return json;
    }

    private static long number(JSONObject json, String name) throws JSONException {
        return Long.parseLong(json.getString(name));
    }
}
