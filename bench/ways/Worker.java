import com.parcelwise.waybill.Client;
import com.parcelwise.waybill.Config;
import com.parcelwise.waybill.JdbcStorage;
import com.parcelwise.waybill.Op;
import com.parcelwise.waybill.Outbox;
import com.parcelwise.waybill.Outcome;
import com.parcelwise.waybill.StoredRecord;
import com.parcelwise.waybill.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The worker for Java's library. worker.go has the protocol, and README.md the modes. */
public final class Worker {
    private static final int KEYS = 1000, PACED_RATE = 250, PUTTERS = 64, VAN_PARCELS = 200, VAN_EVENTS = 5;

    private final String mode, name, event;
    private final int count;
    private final Client client;
    private final List<Long> waits = new ArrayList<>();

    private Worker(String[] order) throws Exception {
        mode = order[0];
        client = new Client(new Config("bench", "http://" + order[1]));
        name = order[2];
        count = Integer.parseInt(order[3]);
        event = order[4];
        if (mode.equals("backlog")) {
            try (Outbox offline = new Outbox(new JdbcStorage(name), new Client(new Config("bench", "http://127.0.0.1:1")))) {
                put(offline);
            }
        }
    }

    public static void main(String[] args) {
        try (Scanner in = new Scanner(System.in)) {
            while (in.hasNextLine()) {
                Worker trial = new Worker(in.nextLine().split(" "));
                System.out.println();
                in.nextLine();
                trial.run();
                System.out.println(trial.waits.stream().map(nanos -> Long.toString(nanos / 1000)).collect(Collectors.joining(" ")));
            }
        } catch (Exception | AssertionError e) {
            e.printStackTrace();
            System.exit(1);
        }
        System.exit(0);
    }

    private void run() throws Exception {
        switch (mode) {
            case "flood" -> flood();
            case "paced" -> paced();
            case "van" -> van();
            default -> drain();
        }
        client.close();
    }

    private void flood() throws Exception {
        var futures = IntStream.range(0, count).mapToObj(n -> client.writeAsync(write(n))).toList();
        for (int n = 0; n < count; n++) {
            check(n, futures.get(n).get());
        }
    }

    private void paced() {
        long began = System.nanoTime();
        var futures = new ArrayList<CompletableFuture<Long>>();
        for (int i = 0; i < count; i++) {
            int n = i;
            long due = began + n * 1_000_000_000L / PACED_RATE;
            LockSupport.parkNanos(due - System.nanoTime());
            futures.add(client.writeAsync(write(n)).thenApply(outcome -> {
                check(n, outcome);
                return System.nanoTime() - due;
            }));
        }
        futures.forEach(future -> waits.add(future.join()));
    }

    private void van() throws IOException {
        List<String> keys = IntStream.range(0, VAN_PARCELS).mapToObj(n -> write(n).key).toList();
        for (int n = 0; n < count; n++) {
            long began = System.nanoTime();
            List<StoredRecord> records = client.getAll(keys, VAN_EVENTS);
            waits.add(System.nanoTime() - began);
            for (StoredRecord record : records) {
                if (record.events.get("history").events.stream().filter(e -> e.event.equals(event)).count() != VAN_EVENTS) {
                    throw new AssertionError("a parcel has other events");
                }
            }
        }
    }

    private void drain() throws Exception {
        try (Outbox outbox = new Outbox(new JdbcStorage(name), client)) {
            if (mode.equals("puts")) {
                put(outbox);
            }
            for (int number = 1; number <= count; number++) {
                Outbox.Settled settled = outbox.await(number);
                check(Integer.parseInt(settled.note), settled.outcome);
            }
        }
    }

    /** Each key has one thread, which keeps its order. */
    private void put(Outbox outbox) throws Exception {
        List<Callable<Void>> work = IntStream.range(0, PUTTERS).<Callable<Void>>mapToObj(thread -> () -> {
            for (int n = 0; n < count; n++) {
                if (n % KEYS % PUTTERS == thread) {
                    outbox.put(write(n), Integer.toString(n));
                }
            }
            return null;
        }).toList();
        for (var done : Executors.newCachedThreadPool().invokeAll(work)) {
            done.get();
        }
    }

    private Write write(int n) {
        return Write.of(name + "/" + n % KEYS, Op.add("n", 1), Op.append("history", event));
    }

    private static void check(int n, Outcome outcome) {
        long turn = n / KEYS + 1;
        if (!outcome.results.equals(List.of(turn, turn))) {
            throw new AssertionError("write " + n + ": " + outcome);
        }
    }
}
