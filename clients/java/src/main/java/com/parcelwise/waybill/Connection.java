package com.parcelwise.waybill;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.URI;
import java.net.URL;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/**
 * As much of HTTP/1.1 as a node needs, on one connection. HttpURLConnection can neither end a send nor drop the connections that it keeps.
 * Nothing here has a time-out but connecting: another thread closes it.
 */
final class Connection {
    static final int PIECE = 8 << 10;
    private static final int CONNECT_TIMEOUT = 3000, LOOK_UP_TIMEOUT = 3000;
    private static final int MAX_LINE = 16 << 10, MAX_HEADERS = 256;
    /** A node's largest answer has 4 MiB as protobuf, and JSON takes six bytes for a control character. */
    private static final int MAX_ANSWER = 64 << 20;

    static final class Reply {
        int status;
        /** By their names in lower case. */
        final Map<String, String> headers = new HashMap<>();
        final ByteArrayOutputStream body = new ByteArrayOutputStream();
        /** Whether the connection ends with it. */
        boolean last;

        /** Returns a header's value if it is safe to send back, and otherwise "". */
        String name(String header) {
            String value = headers.get(header);
            return value != null && value.matches("[!-~]+") ? value : "";
        }
    }

    private final URI node;
    private final SSLSocketFactory tls;
    private final Proxy proxy;
    /** This connection's monitor guards changes of both. */
    private Socket socket;
    private boolean closed;
    private InputStream in;
    private OutputStream out;

    Connection(URI node, SSLSocketFactory tls) {
        this.node = node;
        this.tls = tls;
        ProxySelector system = ProxySelector.getDefault();
        proxy = system == null ? Proxy.NO_PROXY : system.select(node).get(0);
    }

    /** Returns a line for {@link #send}, or nothing if the value is empty. */
    static String header(String name, String value) {
        return value.isEmpty() ? "" : name + ": " + value + "\r\n";
    }

    /** Runs moved after each piece of the request. */
    void send(String path, String token, String headers, String tag, byte[] data, Runnable moved) throws IOException {
        if (in == null) {
            open();
        }
        String target = tls == null && proxy.type() == Proxy.Type.HTTP ? "http://" + node.getRawAuthority() + path : path;
        write((data.length == 0 ? "GET " : "POST ") + target + " HTTP/1.1\r\nHost: " + node.getRawAuthority() + "\r\nAccept-Encoding: identity\r\n"
                + "Waybill-Request: " + tag + "\r\n"
                + (token.isEmpty() ? "" : "Authorization: Bearer " + token + "\r\n")
                + headers
                + (data.length == 0 ? "" : "Content-Type: application/json\r\nContent-Length: " + data.length + "\r\n") + "\r\n");
        moved.run();
        for (int at = 0; at < data.length; at += PIECE) {
            out.write(data, at, Math.min(PIECE, data.length - at));
            moved.run();
        }
    }

    /** Runs moved after each piece of the answer. */
    Reply receive(Runnable moved) throws IOException {
        Reply reply = readHead();
        moved.run();
        String length = reply.headers.get("content-length");
        if ("chunked".equalsIgnoreCase(reply.headers.get("transfer-encoding"))) {
            for (int size; (size = number(readLine().split(";", -1)[0], 16)) > 0; readLine()) {
                read(reply, size, moved);
            }
            readHeaders(new HashMap<>());
        } else if (length != null) {
            read(reply, number(length, 10), moved);
        } else {
            reply.last = true;
            try {
                read(reply, MAX_ANSWER, moved);
            } catch (EOFException itsEnd) {
                // JSON that is cut short does not parse.
            }
        }
        return reply;
    }

    synchronized void close() {
        closed = true;
        try {
            if (socket != null) {
                socket.close();
            }
        } catch (IOException e) {
            // It is of no more use either way.
        }
    }

    /** Connects to the node's machine, or to the system's proxy, and sends nothing. Returns the node's host and port. */
    InetSocketAddress dial() throws IOException {
        URL url = node.toURL(); // A URI finds no host in a name with an underscore.
        int port = url.getPort() >= 0 ? url.getPort() : tls == null ? 80 : 443;
        InetSocketAddress own = InetSocketAddress.createUnresolved(url.getHost().replaceAll("[\\[\\]]", ""), port);
        InetSocketAddress to = proxy.type() == Proxy.Type.HTTP ? (InetSocketAddress) proxy.address() : own;
        connect(Host.named(to.getHostString()), to.getPort());
        return own;
    }

    private void open() throws IOException {
        InetSocketAddress own = dial();
        String host = own.getHostString();
        int port = own.getPort();
        socket.setTcpNoDelay(true);
        socket.setSoLinger(true, 0); // What was given up must not go on filling a slow link.
        use(socket);
        if (tls == null) {
            return;
        }
        if (proxy.type() == Proxy.Type.HTTP) {
            String target = node.toURL().getHost() + ":" + port;
            write("CONNECT " + target + " HTTP/1.1\r\nHost: " + target + "\r\n\r\n");
            if (readHead().status != 200) {
                throw new IOException("the system's proxy refused the connection");
            }
        }
        SSLSocket secured = (SSLSocket) tls.createSocket(socket, host, port, true);
        // Each platform has its own way to check the node's name.
        if (!Moment.ON_ANDROID) {
            SSLParameters parameters = secured.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            secured.setSSLParameters(parameters);
        }
        secured.startHandshake();
        if (Moment.ON_ANDROID && !HttpsURLConnection.getDefaultHostnameVerifier().verify(host, secured.getSession())) {
            throw new SSLPeerUnverifiedException("the certificate is not for " + host);
        }
        use(secured);
    }

    /** Tries each of the host's addresses. */
    private void connect(Host host, int port) throws IOException {
        IOException failure = null;
        for (InetAddress address : host.addresses(Moment.uptime() + LOOK_UP_TIMEOUT)) {
            Socket next = newSocket();
            try {
                next.connect(new InetSocketAddress(address, port), CONNECT_TIMEOUT);
                return;
            } catch (IOException e) {
                next.close();
                host.passOver(address);
                failure = e;
            }
        }
        throw failure;
    }

    private synchronized Socket newSocket() throws IOException {
        if (closed) {
            throw new IOException("the connection was given up");
        }
        socket = new Socket(proxy.type() == Proxy.Type.SOCKS ? proxy : Proxy.NO_PROXY);
        return socket;
    }

    private void use(Socket streams) throws IOException {
        in = new BufferedInputStream(streams.getInputStream());
        out = streams.getOutputStream();
    }

    private void write(String head) throws IOException {
        out.write(head.getBytes(ISO_8859_1));
    }

    private Reply readHead() throws IOException {
        Reply reply = new Reply();
        while (reply.status < 200) {
            String line = readLine();
            if (!line.matches("HTTP/1\\.[01] \\d{3}( .*)?")) {
                throw notHttp();
            }
            reply.status = Integer.parseInt(line.substring(9, 12));
            readHeaders(reply.headers);
            reply.last = line.startsWith("HTTP/1.0") || "close".equalsIgnoreCase(reply.headers.get("connection"));
        }
        return reply;
    }

    private void readHeaders(Map<String, String> headers) throws IOException {
        for (String line; !(line = readLine()).isEmpty(); ) {
            int colon = line.indexOf(':');
            if (colon < 0 || headers.size() == MAX_HEADERS) {
                throw notHttp();
            }
            headers.put(line.substring(0, colon).toLowerCase(Locale.ROOT), line.substring(colon + 1).trim());
        }
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next; (next = in.read()) != '\n'; line.append((char) next)) {
            if (next < 0) {
                throw new EOFException("the connection has ended");
            }
            if (line.length() == MAX_LINE) {
                throw notHttp();
            }
        }
        return line.toString().trim();
    }

    private void read(Reply reply, int size, Runnable moved) throws IOException {
        if (size > MAX_ANSWER - reply.body.size()) {
            throw new IOException("the answer is too large to be a node's");
        }
        byte[] piece = new byte[PIECE];
        for (int got; size > 0; size -= got) {
            if ((got = in.read(piece, 0, Math.min(size, PIECE))) < 0) {
                throw new EOFException("the connection has ended");
            }
            reply.body.write(piece, 0, got);
            moved.run();
        }
    }

    private static int number(String digits, int radix) throws IOException {
        try {
            return (int) Checks.notNegative(Integer.parseInt(digits.trim(), radix));
        } catch (IllegalArgumentException e) {
            throw notHttp();
        }
    }

    /** It quotes nothing, as that could be an echo of the token. */
    private static IOException notHttp() {
        return new IOException("the answer is not HTTP");
    }
}
