package holdfast;

import static holdfast.NativeLibrary.FUNCTIONS;

import com.sun.jna.Pointer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Turns the interrupt of a thread, which native code does not see, into the cancellation of its call. */
final class Interruptible {
    /** A call that takes a cancellation and a holdfast_error. */
    interface Call<Result> {
        Result run(long cancellation, Pointer error);
    }

    private static final ExecutorService EXECUTOR = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "holdfast-call");
        thread.setDaemon(true);
        return thread;
    });

    private Interruptible() {
    }

    /** Returns the result of call. After an interrupt, discard gets a result that still arrives. */
    static <Result> Result run(Call<Result> call, Consumer<Result> discard) throws IOException {
        long cancellation = FUNCTIONS.holdfast_new_cancellation();
        CompletableFuture<Result> future = start(error -> call.run(cancellation, error));
        try {
            return getResult(future);
        } catch (InterruptedException interruption) {
            future.thenAccept(discard);
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the thread was interrupted, and the call may have taken effect");
        } finally {
            FUNCTIONS.holdfast_close(cancellation);
        }
    }

    /** Runs call on a platform thread. */
    static <Result> CompletableFuture<Result> start(NativeLibrary.Call<Result> call) {
        CompletableFuture<Result> future = new CompletableFuture<>();
        EXECUTOR.execute(() -> {
            try {
                future.complete(NativeLibrary.check(call));
            } catch (IOException | RuntimeException | Error failure) {
                future.completeExceptionally(failure);
            }
        });
        return future;
    }

    static <Result> Result getResult(CompletableFuture<Result> future) throws IOException, InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException wrapper) {
            if (wrapper.getCause() instanceof IOException failure) {
                throw (IOException) failure.fillInStackTrace();
            }
            throw new IllegalStateException(wrapper.getCause());
        }
    }
}
