package holdfast;

import static holdfast.NativeLibrary.FUNCTIONS;
import static holdfast.NativeLibrary.check;

import java.io.IOException;
import java.net.ServerSocket;

/** Hosts one service. Closing it ends a blocked accept, and leaves the accepted connections open. */
public final class Listener extends ServerSocket {
    private final long handle;

    Listener(long handle) {
        // ServerSocket keeps only its options and its closed state there.
        super(new ConnectionImpl(handle));
        this.handle = handle;
    }

    @Override
    public Connection accept() throws IOException {
        long timeoutMs = NativeLibrary.toTimeoutMs(getSoTimeout());
        return Connection.create(Blocking.transfer(handle, timeoutMs, FUNCTIONS::holdfast_wait_readable, (callTimeoutMs, error) ->
                FUNCTIONS.holdfast_accept(handle, callTimeoutMs, error)), false);
    }

    @Override
    public boolean isBound() {
        return true;
    }

    /** An unhealthy listener refuses new connections, and dials prefer any other. */
    public void setHealthy(boolean isHealthy) throws IOException {
        check(error -> FUNCTIONS.holdfast_set_healthy(handle, isHealthy ? 1 : 0, error));
    }

    @Override
    public void close() throws IOException {
        FUNCTIONS.holdfast_close(handle);
        super.close();
    }
}
