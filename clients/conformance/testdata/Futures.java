import com.parcelwise.waybill.Client;
import com.parcelwise.waybill.Config;
import com.parcelwise.waybill.Op;
import com.parcelwise.waybill.Outcome;
import com.parcelwise.waybill.Write;
import java.io.IOException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/** What only Java's asynchronous writes meet: an Error in a call, and an interrupt of the wait for room. */
public final class Futures {
    private Futures() { }

    public static void main(String[] args) throws Exception {
        CountDownLatch attempts = new CountDownLatch(2);
        ProxySelector.setDefault(new ProxySelector() {
            @Override
            public List<Proxy> select(URI node) {
                attempts.countDown();
                if (attempts.getCount() == 1) {
                    throw new OutOfMemoryError("for a moment");
                }
                return List.of(Proxy.NO_PROXY);
            }

            @Override
            public void connectFailed(URI node, SocketAddress address, IOException failure) { }
        });
        Write write = Write.of("parcel", Op.add("scans", 1));
        try (Client client = new Client(new Config("scanner-17", "http://127.0.0.1:1"))) {
            for (int i = 0; i < 10_000; i++) {
                client.writeAsync(write);
            }
            FutureTask<CompletableFuture<Outcome>> call = new FutureTask<>(() -> client.writeAsync(write));
            Thread caller = new Thread(call);
            caller.start();
            while (caller.getState() != Thread.State.WAITING && caller.getState() != Thread.State.TIMED_WAITING) {
                Thread.sleep(10);
            }
            caller.interrupt();
            if (call.get().isDone()) {
                throw new AssertionError("the write lost its place, so that later ones could pass it");
            }
            if (!attempts.await(1, TimeUnit.MINUTES)) {
                throw new AssertionError("no call followed the one that met an Error");
            }
        }
    }
}
