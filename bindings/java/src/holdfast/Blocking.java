package holdfast;

import static holdfast.NativeLibrary.FUNCTIONS;
import static holdfast.NativeLibrary.NO_TIMEOUT;
import static holdfast.NativeLibrary.check;

import com.sun.jna.Pointer;
import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Makes the blocking calls of the library. A virtual thread waits for a platform thread, because native code would hold its carrier. */
final class Blocking {
    /** A call that takes a timeout and a holdfast_error. */
    interface Call<Result> {
        Result run(long timeoutMs, Pointer error);
    }

    /** holdfast_wait_readable or holdfast_wait_writable. */
    interface Wait {
        int run(long handle, long timeoutMs, Pointer error);
    }

    private Blocking() {
    }

    /** Thread.isVirtual needs Java 21. */
    private static boolean isVirtualThread() {
        return Thread.currentThread().getClass().getName().equals("java.lang.VirtualThread");
    }

    /** Returns the result of a read, a write or an accept. As with a socket, the interrupt of a waiting virtual thread ends handle. */
    static <Result> Result transfer(long handle, long timeoutMs, Wait wait, Call<Result> call) throws IOException {
        if (!isVirtualThread()) {
            return check(error -> call.run(timeoutMs, error));
        }
        long startedAt = System.nanoTime();
        while (true) {
            try {
                return check(error -> call.run(0, error));
            } catch (SocketTimeoutException timeout) {
                long remainingMs = timeoutMs - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedAt);
                if (timeoutMs != NO_TIMEOUT && remainingMs <= 0) {
                    throw timeout;
                }
                waitForHandle(handle, timeoutMs == NO_TIMEOUT ? NO_TIMEOUT : remainingMs, wait);
            }
        }
    }

    private static void waitForHandle(long handle, long timeoutMs, Wait wait) throws IOException {
        try {
            Interruptible.getResult(Interruptible.start(error -> wait.run(handle, timeoutMs, error)));
        } catch (InterruptedException interruption) {
            FUNCTIONS.holdfast_abandon(handle);
            Thread.currentThread().interrupt();
            throw new SocketException("Closed by interrupt");
        }
    }

    /** Runs a call that no interrupt ends. */
    static <Result> Result run(NativeLibrary.Call<Result> call) throws IOException {
        if (!isVirtualThread()) {
            return check(call);
        }
        CompletableFuture<Result> future = Interruptible.start(call);
        future.exceptionally(failure -> null).join();
        try {
            return Interruptible.getResult(future);
        } catch (InterruptedException impossible) {
            throw new IllegalStateException("a complete future has blocked", impossible);
        }
    }
}
