import com.parcelwise.waybill.Client;
import com.parcelwise.waybill.Config;
import com.parcelwise.waybill.Op;
import com.parcelwise.waybill.Outcome;
import com.parcelwise.waybill.Write;

public class SlowShardKeepsAllIds {
    static final Write SOUND = Write.of(System.getenv("SOUND"), Op.add("scans", 1));

    static long timed(Client c) {
        long began = System.nanoTime();
        if (c.writeAsync(SOUND).join().kind != Outcome.Kind.APPLIED) throw new IllegalStateException("a write did not apply");
        return (System.nanoTime() - began) / 1_000_000;
    }

    public static void main(String[] args) throws Exception {
        String node = "http://127.0.0.1:" + Integer.parseInt(System.getenv("PORT"));
        Client hub = new Client(new Config("hub-java", node)), other = new Client(new Config("other-java", node));
        for (int i = 0; i < 3000; i++) hub.writeAsync(SOUND); // Its batches grow to their full size.
        timed(hub);
        for (int i = Integer.parseInt(System.getenv("BACKLOG")); i > 0; i--) hub.writeAsync(Write.of(System.getenv("SLOW"), Op.add("scans", 1)));
        Thread.sleep(1000);
        System.out.println(timed(other) + " " + timed(hub));
    }
}
