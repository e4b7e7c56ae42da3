package holdfast;

import com.sun.jna.Library;
import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The calls of holdfast.h. */
final class NativeLibrary {
    /** A size_t is a NativeLong. */
    interface Functions extends Library {
        long holdfast_new_cancellation();

        int holdfast_enroll(String token, String identityPath, String name, long timeoutMs, long cancellation, Pointer error);

        long holdfast_open(String identityPath, String routers, Pointer error);

        Pointer holdfast_list_services(long client, long timeoutMs, long cancellation, Pointer error);

        long holdfast_dial(long client, String service, String host, String destination, int mode, byte[] earlyData, NativeLong earlySize,
                long timeoutMs, long cancellation, Pointer error);

        long holdfast_listen(long client, String service, long timeoutMs, long cancellation, Pointer error);

        long holdfast_accept(long listener, long timeoutMs, Pointer error);

        int holdfast_set_healthy(long listener, int isHealthy, Pointer error);

        long holdfast_read(long connection, Pointer buffer, NativeLong size, long timeoutMs, Pointer error);

        long holdfast_write_part(long connection, Pointer data, NativeLong size, NativeLong remainingSize, long timeoutMs, Pointer error);

        int holdfast_wait_readable(long handle, long timeoutMs, Pointer error);

        int holdfast_wait_writable(long connection, long timeoutMs, Pointer error);

        long holdfast_get_readable_size(long connection, Pointer error);

        int holdfast_close_read(long connection, Pointer error);

        int holdfast_close_write(long connection, Pointer error);

        int holdfast_abort(long connection, Pointer error);

        Pointer holdfast_get_peer_name(long connection, Pointer error);

        Pointer holdfast_get_peer_attributes(long connection, Pointer error);

        int holdfast_shutdown(long client, long timeoutMs, long cancellation, Pointer error);

        void holdfast_close(long handle);

        int holdfast_abandon(long handle);

        int holdfast_set_closed_at_exit(long connection, int isClosedAtExit, Pointer error);

        void holdfast_free(Pointer text);
    }

    /** A call that takes a holdfast_error. */
    interface Call<Result> {
        Result run(Pointer error);
    }

    static final long NO_TIMEOUT = -1;

    /** Without HOLDFAST_LIBRARY, JNA takes the library from the jar. */
    static final Functions FUNCTIONS = Native.load(Objects.requireNonNullElse(System.getenv("HOLDFAST_LIBRARY"), "holdfast"),
            Functions.class, Map.of(Library.OPTION_STRING_ENCODING, StandardCharsets.UTF_8.name()));

    // The layout of holdfast_error.
    private static final int CODE_OFFSET = 4;
    private static final int MESSAGE_OFFSET = CODE_OFFSET + 32;
    private static final int ERROR_SIZE = MESSAGE_OFFSET + 1024;

    private NativeLibrary() {
    }

    /** Runs call, and throws its error. */
    static <Result> Result check(Call<Result> call) throws IOException {
        try (Memory error = new Memory(ERROR_SIZE)) {
            error.setByte(MESSAGE_OFFSET, (byte) 0);
            Result result = call.run(error);
            if (error.getByte(MESSAGE_OFFSET) != 0) {
                throw new HoldfastException(error.getInt(0), readText(error, CODE_OFFSET), readText(error, MESSAGE_OFFSET)).toSocketError();
            }
            return result;
        }
    }

    /** Returns and frees a string of the library. */
    static String takeText(Pointer pointer) {
        String text = readText(pointer, 0);
        FUNCTIONS.holdfast_free(pointer);
        return text;
    }

    static List<String> takeLines(Pointer pointer) {
        return takeText(pointer).lines().toList();
    }

    /** Returns text, unless C would cut it short. */
    static String checkText(String text) {
        if (text.indexOf('\0') >= 0) {
            throw new IllegalArgumentException("a name or token contains a NUL character");
        }
        return text;
    }

    /** Returns the timeout of a socket option, where 0 means none. */
    static long toTimeoutMs(int socketTimeoutMs) {
        return socketTimeoutMs == 0 ? NO_TIMEOUT : socketTimeoutMs;
    }

    static long toTimeoutMs(Duration timeout) {
        if (timeout.isNegative() || timeout.isZero()) {
            throw new IllegalArgumentException("timeout=" + timeout + ", expected a positive one");
        }
        return timeout.getSeconds() > Integer.MAX_VALUE ? NO_TIMEOUT : timeout.toMillis();
    }

    private static String readText(Pointer pointer, long offset) {
        return pointer.getString(offset, StandardCharsets.UTF_8.name());
    }
}
