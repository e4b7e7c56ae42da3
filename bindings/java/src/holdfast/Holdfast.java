package holdfast;

import static holdfast.NativeLibrary.FUNCTIONS;
import static holdfast.NativeLibrary.check;
import static holdfast.NativeLibrary.checkText;
import static holdfast.NativeLibrary.toTimeoutMs;

import com.sun.jna.NativeLong;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One identity's attachment to a Holdfast network. It is safe for concurrent use.
 * A call retries transient errors until its timeout, by default 30 s, or until its thread is interrupted.
 */
public final class Holdfast implements Closeable {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

    // The values of holdfast_dial_mode.
    private static final int STREAM = 0;
    private static final int IDEMPOTENT = 1;

    private final long handle;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    private Holdfast(long handle) {
        this.handle = handle;
    }

    /** Writes a new identity file, and replaces none. name is "" unless token is a reusable key. */
    public static void enroll(String token, Path identityPath, String name) throws IOException {
        checkText(token.concat(name));
        Interruptible.run((cancellation, error) ->
                FUNCTIONS.holdfast_enroll(token, identityPath.toString(), name, toTimeoutMs(DEFAULT_TIMEOUT), cancellation, error), status -> { });
    }

    /** Returns a client, which connects on first use. With routers it uses only those, in that order. */
    public static Holdfast open(Path identityPath, String... routers) throws IOException {
        String names = checkText(String.join("\n", routers));
        return new Holdfast(check(error -> FUNCTIONS.holdfast_open(identityPath.toString(), names, error)));
    }

    /** Returns a connection once a host of service has accepted it. */
    public Connection dial(String service) throws IOException {
        return dial(service, DEFAULT_TIMEOUT);
    }

    /** Returns a connection once a host of service has accepted it. timeout limits only the dial. */
    public Connection dial(String service, Duration timeout) throws IOException {
        return dialEarly(service, new byte[0], timeout);
    }

    /** Sends earlyData with the dial. It reaches at most one host, at most once. */
    public Connection dialEarly(String service, byte[] earlyData, Duration timeout) throws IOException {
        return openConnection(service, "", "", STREAM, earlyData, timeout);
    }

    /** Sends earlyData with the dial. It may be repeated, also to other hosts. */
    public Connection dialIdempotent(String service, byte[] earlyData, Duration timeout) throws IOException {
        return openConnection(service, "", "", IDEMPOTENT, earlyData, timeout);
    }

    /** Dials destination, which is the HOST:PORT of one of the service's addresses. */
    public Connection dialDestination(String service, String destination, Duration timeout) throws IOException {
        return openConnection(service, "", destination, STREAM, new byte[0], timeout);
    }

    /** Dials the host of an addressable service whose identity has the name host. */
    public Connection dialHost(String service, String host) throws IOException {
        return dialHost(service, host, DEFAULT_TIMEOUT);
    }

    /** Dials the host of an addressable service whose identity has the name host. timeout limits only the dial. */
    public Connection dialHost(String service, String host, Duration timeout) throws IOException {
        if (host.isEmpty()) {
            throw new IllegalArgumentException("host is empty");
        }
        return openConnection(service, host, "", STREAM, new byte[0], timeout);
    }

    private Connection openConnection(String service, String host, String destination, int mode, byte[] earlyData, Duration timeout)
            throws IOException {
        checkText(service.concat(host).concat(destination));
        long timeoutMs = toTimeoutMs(timeout);
        NativeLong size = new NativeLong(earlyData.length);
        return Connection.create(Interruptible.run((cancellation, error) ->
                FUNCTIONS.holdfast_dial(handle, service, host, destination, mode, earlyData, size, timeoutMs, cancellation, error), ConnectionImpl::abort),
                earlyData.length > 0);
    }

    /** Hosts service. It needs no quorum, and the listener rebinds by itself. */
    public Listener listen(String service) throws IOException {
        checkText(service);
        return new Listener(Interruptible.run((cancellation, error) ->
                FUNCTIONS.holdfast_listen(handle, service, toTimeoutMs(DEFAULT_TIMEOUT), cancellation, error), FUNCTIONS::holdfast_close));
    }

    /** Returns the sorted names of the services that this identity may dial. */
    public List<String> listServices() throws IOException {
        return NativeLibrary.takeLines(Interruptible.run((cancellation, error) ->
                FUNCTIONS.holdfast_list_services(handle, toTimeoutMs(DEFAULT_TIMEOUT), cancellation, error), FUNCTIONS::holdfast_free));
    }

    /** Closes the listeners and connections, and throws unless their queued data is delivered within timeout. */
    public void close(Duration timeout) throws IOException {
        long timeoutMs = toTimeoutMs(timeout);
        if (!isClosed.getAndSet(true)) {
            Blocking.run(error -> FUNCTIONS.holdfast_shutdown(handle, timeoutMs, 0, error));
        }
    }

    /** Is {@link #close(Duration)} with the default timeout. The exit of the virtual machine also delivers the queued data. */
    @Override
    public void close() throws IOException {
        close(DEFAULT_TIMEOUT);
    }
}
