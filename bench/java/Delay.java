import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A proxy on loopback that adds a round trip, also to connecting, and counts the requests. */
final class Delay {
    final AtomicLong requests = new AtomicLong();
    volatile boolean online = true;
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final long roundTripMillis;

    Delay(int port, long roundTripMillis) throws IOException {
        this.roundTripMillis = roundTripMillis;
        spawn(() -> {
            while (true) {
                Socket near = listener.accept();
                if (!online) {
                    near.close();
                    continue;
                }
                Socket far = new Socket(InetAddress.getLoopbackAddress(), port);
                spawn(() -> carry(far, near));
                spawn(() -> {
                    Thread.sleep(roundTripMillis);
                    carry(near, far);
                });
            }
        });
    }

    String url() {
        return "http://127.0.0.1:" + listener.getLocalPort();
    }

    private void carry(Socket from, Socket to) throws IOException {
        to.setTcpNoDelay(true);
        var line = Executors.newSingleThreadScheduledExecutor();
        byte[] buffer = new byte[64 << 10];
        for (int got; (got = from.getInputStream().read(buffer)) > 0; ) {
            byte[] piece = Arrays.copyOf(buffer, got);
            if (new String(piece, 0, Math.min(got, 10)).matches("(GET|POST) /v1/.*")) {
                requests.incrementAndGet();
            }
            line.schedule(() -> {
                to.getOutputStream().write(piece);
                return null;
            }, 500 * roundTripMillis, TimeUnit.MICROSECONDS);
        }
    }

    interface Work {
        void run() throws Exception;
    }

    private static void spawn(Work work) {
        new Thread(() -> {
            try {
                work.run();
            } catch (Exception e) {
                // The client has hung up.
            }
        }).start();
    }
}
