import holdfast.Connection;
import holdfast.Holdfast;
import holdfast.HoldfastException;
import holdfast.Listener;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Checks the Java binding against a cluster, whose identity files and a token for `visitor` are in the environment. The router edge-3 is paused. */
public final class CheckBinding {
    private static final Path SCANNER = Path.of(System.getenv("SCANNER_IDENTITY"));
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int DELAY_MS = 300;
    private static final ScheduledExecutorService POOL = Executors.newScheduledThreadPool(2);

    private CheckBinding() {
    }

    public static void main(String[] arguments) throws Exception {
        try (Holdfast server = Holdfast.open(Path.of(System.getenv("SERVER_IDENTITY"))); Holdfast client = Holdfast.open(SCANNER);
                Listener listener = server.listen("wms")) {
            checkTransfer(client, listener);
            checkTimeoutsAndReset(client, listener);
            checkCloseDuringWrite(client, listener);
            checkErrors(client);
            checkNamedHost(client, server);
            checkEnrollment();
            checkCloseEndsAccept(listener);
        } finally {
            POOL.shutdownNow();
        }
    }

    private static void checkTransfer(Holdfast client, Listener listener) throws Exception {
        byte[] payload = new byte[8 << 20];
        new Random(1).nextBytes(payload);
        try (Connection dialed = client.dialEarly("wms", Arrays.copyOf(payload, 100), TIMEOUT); Connection accepted = listener.accept()) {
            requireEqual(List.of("scanner", List.of("scanner"), "wms"),
                    List.of(accepted.getPeerName(), accepted.getPeerAttributes(), dialed.getInetAddress().getHostName()));
            Future<byte[]> received = POOL.submit(() -> accepted.getInputStream().readAllBytes());
            dialed.getOutputStream().write(payload, 100, payload.length - 100);
            dialed.shutdownOutput();
            requireEqual(-1, Arrays.mismatch(payload, received.get()));
        }
    }

    private static void checkNamedHost(Holdfast client, Holdfast server) throws Exception {
        try (Listener listener = server.listen("status"); Connection dialed = client.dialHost("status", "server"); Connection accepted = listener.accept()) {
            dialed.getOutputStream().write(7);
            requireEqual(7, accepted.getInputStream().read());
            requireEqual("NOT_FOUND", requireThrows(HoldfastException.class, () -> client.dialHost("status", "visitor")).getCode());
        }
    }

    private static void checkTimeoutsAndReset(Holdfast client, Listener listener) throws Exception {
        listener.setSoTimeout(DELAY_MS);
        requireThrows(SocketTimeoutException.class, listener::accept);
        listener.setSoTimeout(0);
        try (Connection dialed = client.dial("wms"); Connection accepted = listener.accept()) {
            dialed.setSoTimeout(DELAY_MS);
            requireThrows(SocketTimeoutException.class, dialed.getInputStream()::read);
            dialed.setSoTimeout(0);
            accepted.getOutputStream().write(255);
            requireEqual(255, dialed.getInputStream().read());
            accepted.abort();
            requireEqual(true, requireThrows(HoldfastException.class, dialed.getInputStream()::read).isReset());
        }
    }

    /** A write takes many calls of the library, and a close can fall between two. */
    private static void checkCloseDuringWrite(Holdfast client, Listener listener) throws Exception {
        byte[] payload = new byte[32 << 20];
        for (int chunkCount = 1; chunkCount <= 50; chunkCount++) {
            Connection dialed = client.dial("wms");
            try (Connection accepted = listener.accept()) {
                Future<?> writing = POOL.submit(() -> requireThrows(SocketException.class, () -> {
                    dialed.getOutputStream().write(payload);
                    return null;
                }));
                accepted.getInputStream().skipNBytes(chunkCount << 16);
                dialed.close();
                requireEqual(true, requireThrows(HoldfastException.class, () -> accepted.getInputStream().readAllBytes().length).isReset());
                writing.get();
            }
        }
    }

    private static void checkErrors(Holdfast client) throws IOException {
        requireEqual(List.of("status", "wms"), client.listServices());
        requireEqual("PERMISSION_DENIED", requireThrows(HoldfastException.class, () -> client.listen("wms")).getCode());
        requireThrows(IllegalArgumentException.class, () -> client.dial("wms\0other"));
        try (Holdfast unreachable = Holdfast.open(SCANNER, "edge-3")) {
            Throwable cause = requireThrows(SocketTimeoutException.class, () -> unreachable.dial("wms", Duration.ofMillis(DELAY_MS))).getCause();
            requireEqual(false, ((HoldfastException) cause).isOutcomeUnknown());
            POOL.schedule(Thread.currentThread()::interrupt, DELAY_MS, TimeUnit.MILLISECONDS);
            requireThrows(InterruptedIOException.class, () -> unreachable.dial("wms"));
            requireEqual(true, Thread.interrupted());
        }
    }

    private static void checkCloseEndsAccept(Listener listener) {
        POOL.schedule(() -> {
            listener.close();
            return null;
        }, DELAY_MS, TimeUnit.MILLISECONDS);
        requireThrows(SocketException.class, listener::accept);
    }

    private static void checkEnrollment() throws IOException {
        Path path = Path.of("visitor.pem");
        Holdfast.enroll(System.getenv("VISITOR_TOKEN"), path, "");
        requireEqual(true, Files.size(path) > 0);
        try (Holdfast visitor = Holdfast.open(path)) {
            requireEqual("PERMISSION_DENIED", requireThrows(HoldfastException.class, () -> visitor.dial("wms")).getCode());
        }
    }

    private static void requireEqual(Object expected, Object actual) {
        if (!expected.equals(actual)) {
            throw new AssertionError("got " + actual + ", expected " + expected);
        }
    }

    private static <Failure extends Exception> Failure requireThrows(Class<Failure> expected, Callable<?> call) {
        try {
            throw new AssertionError("got " + call.call() + ", expected " + expected);
        } catch (Exception failure) {
            if (!expected.isInstance(failure)) {
                throw new AssertionError("expected " + expected, failure);
            }
            return expected.cast(failure);
        }
    }
}
