import com.parcelwise.waybill.Client;
import com.parcelwise.waybill.Config;
import com.parcelwise.waybill.Op;
import com.parcelwise.waybill.StoredRecord;
import com.parcelwise.waybill.Write;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Hub servers that write at a steady rate, and check each result and then each record. It prints the waits of each second as CSV.
 *
 * <p>Arguments: NAME HUBS RATE_OF_EACH SECONDS URL,URL,... The token is in WAYBILL_TOKEN_FILE, and the keys begin with its NAME.
 */
public final class Hubs {
    private static final int KEYS = 1000;

    private Hubs() {}

    public static void main(String[] args) {
        try {
            int rate = Integer.parseInt(args[2]);
            int seconds = Integer.parseInt(args[3]);
            String token = Files.readString(Path.of(System.getenv("WAYBILL_TOKEN_FILE"))).trim();
            Config config = new Config(args[0], args[4].split(",")).token(token);
            List<Callable<long[]>> hubs = IntStream.range(0, Integer.parseInt(args[1]))
                .<Callable<long[]>>mapToObj(hub -> () -> play(config, args[0] + "/" + hub + "/", rate, rate * seconds)).toList();
            long began = System.currentTimeMillis() / 1000;
            List<long[]> waits = new ArrayList<>();
            for (var hub : Executors.newCachedThreadPool().invokeAll(hubs)) {
                waits.add(hub.get());
            }
            System.out.println("time,writes,p50_ms,p99_ms,max_ms");
            for (int second = 0; second < seconds; second++) {
                int first = second * rate;
                long[] all = waits.stream().flatMapToLong(each -> Arrays.stream(each, first, first + rate)).sorted().toArray();
                System.out.printf("%d,%d,%d,%d,%d%n", began + second, all.length, all[all.length / 2], all[all.length * 99 / 100], all[all.length - 1]);
            }
            System.err.println("No wrong answer.");
        } catch (Exception e) {
            e.printStackTrace();
            System.exit(1);
        }
        System.exit(0);
    }

    /** Returns each write's wait in milliseconds, from when it was due. The keys take turns, so a write's place tells its result. */
    private static long[] play(Config config, String prefix, int rate, int count) throws Exception {
        try (Client client = new Client(config)) {
            List<String> keys = IntStream.range(0, Math.min(KEYS, count)).mapToObj(n -> prefix + n).toList();
            List<CompletableFuture<Long>> answers = new ArrayList<>();
            long began = System.nanoTime();
            for (int n = 0; n < count; n++) {
                long due = began + n * 1_000_000_000L / rate;
                long turn = n / KEYS + 1;
                LockSupport.parkNanos(due - System.nanoTime());
                Write write = Write.of(keys.get(n % KEYS), Op.add("n", 1), Op.append("history", String.format("%100d", due)));
                answers.add(client.writeAsync(write).thenApply(outcome -> {
                    if (!outcome.results.equals(List.of(turn, turn))) {
                        throw new IllegalStateException("WRONG: turn " + turn + " of " + write.key + " got " + outcome);
                    }
                    return (System.nanoTime() - due) / 1_000_000;
                }));
            }
            long[] waits = answers.stream().mapToLong(CompletableFuture::join).toArray();
            int place = 0;
            for (StoredRecord record : client.getAll(keys, 0)) {
                long turns = (count - place + KEYS - 1) / KEYS;
                if (record.counters.get("n") != turns || record.histories.get("history") != turns) {
                    throw new IllegalStateException("WRONG: " + keys.get(place) + " does not hold " + turns + " writes");
                }
                place++;
            }
            return waits;
        }
    }
}
