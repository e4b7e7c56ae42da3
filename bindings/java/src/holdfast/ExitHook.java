package holdfast;

import static holdfast.NativeLibrary.FUNCTIONS;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells the library which open connections the program has finished with: those that only the main thread wrote, once that has returned.
 * It closes nothing, because the application's hooks run at the same time. The library ends the connections after the last hook.
 */
final class ExitHook {
    /** The main thread, for the handle of each such connection. The class is its lock. */
    private static final Map<Long, Thread> WRITERS = new HashMap<>();
    private static volatile boolean hasMainFailed;

    static {
        try {
            Runtime.getRuntime().addShutdownHook(new Thread(ExitHook::markFinishedConnections, "holdfast-shutdown"));
        } catch (IllegalStateException exiting) {
            // The first use is in another hook, so the main thread has written nothing.
        }
    }

    private ExitHook() {
    }

    static synchronized void addConnection(long handle) {
        WRITERS.put(handle, Thread.currentThread());
    }

    /** The main thread calls this before each write, because the program may have replaced its handler since the last. */
    static void installFailureRecorder() {
        Thread mainThread = Thread.currentThread();
        if (!(mainThread.getUncaughtExceptionHandler() instanceof FailureRecorder)) {
            mainThread.setUncaughtExceptionHandler(new FailureRecorder(mainThread.getUncaughtExceptionHandler()));
        }
    }

    static synchronized void removeConnection(long handle) {
        if (WRITERS.remove(handle) != null) {
            FUNCTIONS.holdfast_set_closed_at_exit(handle, 0, null);
        }
    }

    private static synchronized void markFinishedConnections() {
        WRITERS.forEach((handle, writer) -> FUNCTIONS.holdfast_set_closed_at_exit(handle, writer.isAlive() || hasMainFailed ? 0 : 1, null));
    }

    /** The exit status does not show an exception of the main thread if another thread calls System.exit. */
    private record FailureRecorder(Thread.UncaughtExceptionHandler next) implements Thread.UncaughtExceptionHandler {
        @Override
        public void uncaughtException(Thread thread, Throwable failure) {
            hasMainFailed = true;
            next.uncaughtException(thread, failure);
        }
    }
}
