import com.parcelwise.waybill.internal.Answer;
import com.parcelwise.waybill.internal.Machine;
import com.parcelwise.waybill.internal.Queued;
import com.parcelwise.waybill.internal.Reply;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.json.JSONArray;
import org.json.JSONObject;

/** Plays transcripts to the Java library's machine, and prints how many lines it has followed. */
public final class Replay {
    private static Machine machine;

    public static void main(String[] files) throws Exception {
        int count = 0;
        for (String file : files) {
            List<String> lines = Files.readAllLines(Path.of(file));
            for (int i = 0; i < lines.size(); i++, count++) {
                var event = new JSONObject(lines.get(i));
                Object got = plain(play(event)), want = plain(event.has("output") ? event.get("output") : event.opt("wait"));
                if (!String.valueOf(got).equals(String.valueOf(want))) {
                    throw new AssertionError(file + ":" + (i + 1) + " has\n" + want + "\nand the machine gives\n" + got);
                }
            }
        }
        System.out.println(count);
    }

    private static Object play(JSONObject event) throws Exception {
        long now = event.optLong("now");
        switch (event.getString("event")) {
            case "open" -> {
                var config = event.getJSONObject("config");
                var tags = new AtomicInteger();
                var writes = new ArrayList<Queued>();
                for (int i = 0; event.has("writes") && i < event.getJSONArray("writes").length(); i++) {
                    writes.add(fill(new Queued(), event.getJSONArray("writes").getJSONObject(i)));
                }
                machine = new Machine(config.getString("name"), config.getLong("maxInFlight"), config.getLong("jitter"),
                        () -> event.optString("tags") + tags.incrementAndGet(), writes, config.getLong("epoch"), config.optLong("heard"),
                        config.optString("past"));
            }
            case "token" -> machine.token(event.optLong("issued"), event.optLong("expires"));
            case "put" -> {
                Queued write = fill(new Queued(), new JSONObject(event, new String[] {"number", "key", "with", "size"}));
                machine.put(now, write.number, write.key, write.with, write.size);
            }
            case "answered" -> machine.answered(now, event.getLong("id"), event.has("reply") ? fill(new Reply(), event.getJSONObject("reply")) : null);
            case "unsaved" -> machine.unsaved();
            case "shouldWait" -> {
                return machine.shouldWait(now, event.getString("key"));
            }
            case "step" -> {
                return machine.step(now);
            }
            default -> throw new IllegalArgumentException(event.toString());
        }
        return null;
    }

    @SuppressWarnings("unchecked")
    private static <T> T fill(T message, JSONObject json) throws Exception {
        for (var names = json.keys(); names.hasNext(); ) {
            String name = (String) names.next();
            Field field = message.getClass().getField(name.equals("void") ? "isVoid" : name);
            if (json.get(name) instanceof JSONArray list) {
                Type type = ((ParameterizedType) field.getGenericType()).getActualTypeArguments()[0];
                for (int i = 0; i < list.length(); i++) {
                    ((List<Object>) field.get(message)).add(valueOf(list.get(i), type));
                }
            } else {
                field.set(message, valueOf(json.get(name), field.getType()));
            }
        }
        return message;
    }

    private static Object valueOf(Object json, Type type) throws Exception {
        return type == Answer.class ? fill(new Answer(), (JSONObject) json) : json instanceof Number number ? (Object) number.longValue() : json;
    }

    /** Turns JSON and messages alike into sorted maps and lists, and each zero value into null. */
    private static Object plain(Object value) throws Exception {
        if (value == null || value instanceof String || value instanceof Number || value instanceof Boolean) {
            return value == null || value.toString().matches("|0|false") ? null : value;
        }
        if (value instanceof Enum) {
            return value.toString().toLowerCase(Locale.ROOT);
        }
        var items = new ArrayList<>();
        var fields = new TreeMap<String, Object>();
        if (value instanceof JSONArray list) {
            for (int i = 0; i < list.length(); i++) {
                items.add(plain(list.get(i)));
            }
        } else if (value instanceof List<?> list) {
            for (Object item : list) {
                items.add(plain(item));
            }
        } else if (value instanceof JSONObject json) {
            for (var names = json.keys(); names.hasNext(); ) {
                String name = (String) names.next();
                fields.put(name, plain(json.get(name)));
            }
        } else {
            for (Field field : value.getClass().getFields()) {
                fields.put(field.getName().equals("isVoid") ? "void" : field.getName(), plain(field.get(value)));
            }
        }
        fields.entrySet().removeIf((Map.Entry<String, Object> field) -> field.getValue() == null);
        return !items.isEmpty() ? items : fields.isEmpty() ? null : fields;
    }
}
