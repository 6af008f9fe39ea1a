import com.parcelwise.waybill.Client;
import com.parcelwise.waybill.Config;
import com.parcelwise.waybill.JdbcStorage;
import com.parcelwise.waybill.Op;
import com.parcelwise.waybill.Outbox;
import com.parcelwise.waybill.Outcome;
import com.parcelwise.waybill.Storage;
import com.parcelwise.waybill.StoredRecord;
import com.parcelwise.waybill.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Each trial adds 1 and a 100-byte event to 1,000 keys in turn, so a write's place tells its results. */
public final class Speed {
    private static final int KEYS = 1000;
    private static final String EVENT = "x".repeat(100);
    private static int port;
    private static String dir;

    private final String name;
    private final Delay delay;
    private final Client client;
    private final AtomicLong commits = new AtomicLong();
    private long began = System.nanoTime();

    private Speed(String name, int roundTripMillis) throws IOException {
        this.name = name;
        delay = new Delay(port, roundTripMillis);
        client = new Client(new Config("bench", delay.url()));
    }

    public static void main(String[] args) {
        port = Integer.parseInt(args[0]);
        dir = args[1];
        try {
            new Speed("warm-up", 30).flood(30_000);
            new Speed("async, 30 ms", 30).flood(150_000);
            new Speed("async at 250/s, 30 ms", 30).paced(2500, 250);
            new Speed("outbox, 2,000 queued, 150 ms", 150).backlog(2000);
            new Speed("outbox, 20,000 queued, 30 ms", 30).backlog(20_000);
            new Speed("outbox, 64 threads put, 30 ms", 30).live(20_000, 64);
            new Speed("outbox, 1 thread puts, 30 ms", 30).live(2000, 1);
        } catch (Exception | AssertionError e) {
            e.printStackTrace();
            System.exit(1);
        }
        System.exit(0);
    }

    private void flood(int count) throws Exception {
        var futures = IntStream.range(0, count).mapToObj(n -> client.writeAsync(write(n))).toList();
        for (int n = 0; n < count; n++) {
            check(n, futures.get(n).get());
        }
        report(count, "");
    }

    /** A write's time counts from when it was due. The first second, which opens the connections, is left out. */
    private void paced(int count, int rate) throws Exception {
        var futures = new ArrayList<CompletableFuture<Long>>();
        for (int i = 0; i < count; i++) {
            int n = i;
            long due = began + n * 1_000_000_000L / rate;
            LockSupport.parkNanos(due - System.nanoTime());
            futures.add(client.writeAsync(write(n)).thenApply(outcome -> {
                check(n, outcome);
                return System.nanoTime() - due;
            }));
        }
        long[] took = futures.stream().mapToLong(CompletableFuture::join).skip(rate).toArray();
        Arrays.sort(took);
        report(count, String.format(", p50 %.0f ms, p99 %.0f ms", took[took.length / 2] / 1e6, took[took.length * 99 / 100] / 1e6));
    }

    /** It is timed from the opening of the file. */
    private void backlog(int count) throws Exception {
        try (Outbox outbox = open(new Client(new Config("bench", delay.url())))) {
            delay.online = false;
            put(outbox, count, 64);
        }
        delay.online = true;
        commits.set(0);
        began = System.nanoTime();
        try (Outbox outbox = open(client)) {
            await(outbox, count);
        }
    }

    private void live(int count, int threads) throws Exception {
        try (Outbox outbox = open(client)) {
            put(outbox, count, threads);
            await(outbox, count);
        }
    }

    /** Each key has one thread, which keeps its order. */
    private void put(Outbox outbox, int count, int threads) throws Exception {
        List<Callable<Void>> work = IntStream.range(0, threads).<Callable<Void>>mapToObj(thread -> () -> {
            for (int n = 0; n < count; n++) {
                if (n % KEYS % threads == thread) {
                    outbox.put(write(n), Integer.toString(n));
                }
            }
            return null;
        }).toList();
        for (var done : Executors.newCachedThreadPool().invokeAll(work)) {
            done.get();
        }
    }

    private void await(Outbox outbox, int count) throws Exception {
        for (int number = 1; number <= count; number++) {
            Outbox.Settled settled = outbox.await(number);
            check(Integer.parseInt(settled.note), settled.outcome);
        }
        report(count, ", " + commits + " commits");
    }

    private Outbox open(Client its) throws IOException {
        Storage file = new JdbcStorage(dir + "/" + name);
        return new Outbox(new Storage() {
            @Override
            public List<String[]> run(String sql, String... args) throws IOException {
                commits.addAndGet(sql.equals("COMMIT") ? 1 : 0);
                return file.run(sql, args);
            }

            @Override
            public void close() throws IOException {
                file.close();
            }
        }, its);
    }

    private Write write(int n) {
        return Write.of(name + "/" + n % KEYS, Op.add("scans", 1), Op.append("history", EVENT));
    }

    private static void check(int n, Outcome outcome) {
        long turn = n / KEYS + 1;
        if (!outcome.results.equals(List.of(turn, turn))) {
            throw new AssertionError("write " + n + ": " + outcome);
        }
    }

    private void report(int count, String more) throws IOException {
        double seconds = (System.nanoTime() - began) / 1e9;
        System.out.printf("%-32s %7d writes in %5.2f s, %6.0f a second, %d requests%s%n", name, count, seconds, count / seconds, delay.requests.get(), more);
        long total = 0;
        for (StoredRecord record : client.getAll(IntStream.range(0, KEYS).mapToObj(n -> write(n).key).toList(), 0)) {
            total += record.counters.get("scans");
        }
        if (total != count) {
            throw new AssertionError(name + ": the cluster has " + total);
        }
    }
}
