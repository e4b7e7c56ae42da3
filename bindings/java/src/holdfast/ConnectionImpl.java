package holdfast;

import static holdfast.NativeLibrary.FUNCTIONS;
import static holdfast.NativeLibrary.check;

import com.sun.jna.Memory;
import com.sun.jna.NativeLong;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketImpl;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;

/** What makes a connection's handle a Socket. Of the options, only the timeout and a linger of 0 have an effect. */
final class ConnectionImpl extends SocketImpl {
    /** The most that one call copies. */
    private static final int CHUNK_SIZE = 1 << 16;

    private final long handle;
    private final Map<Integer, Object> options = new ConcurrentHashMap<>(Map.of(
            SO_TIMEOUT, 0, SO_LINGER, false, TCP_NODELAY, true, SO_KEEPALIVE, true, SO_OOBINLINE, false,
            SO_REUSEADDR, false, SO_SNDBUF, CHUNK_SIZE, SO_RCVBUF, CHUNK_SIZE, IP_TOS, 0));
    /** A monitor would hold the carrier of a virtual thread. It guards the two fields after it. */
    private final ReentrantLock writeLock = new ReentrantLock();
    private boolean hasMainWriter;
    private boolean hasOtherWriter;
    private volatile boolean isInputShutDown;

    ConnectionImpl(long handle) {
        this.handle = handle;
    }

    static void abort(long handle) {
        FUNCTIONS.holdfast_abort(handle, null);
        FUNCTIONS.holdfast_close(handle);
    }

    @Override
    protected InputStream getInputStream() {
        return new InputStream() {
            @Override
            public int read() throws IOException {
                byte[] buffer = new byte[1];
                return read(buffer) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
            }

            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                Objects.checkFromIndexSize(offset, length, buffer.length);
                return length == 0 ? 0 : readChunk(buffer, offset, Math.min(length, CHUNK_SIZE));
            }

            @Override
            public int available() throws IOException {
                return ConnectionImpl.this.available();
            }
        };
    }

    private int readChunk(byte[] buffer, int offset, int length) throws IOException {
        if (isInputShutDown) {
            return -1;
        }
        long timeoutMs = NativeLibrary.toTimeoutMs((Integer) options.get(SO_TIMEOUT));
        try (Memory memory = new Memory(length)) {
            int count = Blocking.transfer(handle, timeoutMs, FUNCTIONS::holdfast_wait_readable, (callTimeoutMs, error) ->
                    FUNCTIONS.holdfast_read(handle, memory, new NativeLong(length), callTimeoutMs, error)).intValue();
            memory.read(0, buffer, offset, count);
            return count == 0 ? -1 : count;
        }
    }

    @Override
    protected OutputStream getOutputStream() {
        return new OutputStream() {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value});
            }

            @Override
            public void write(byte[] data, int offset, int length) throws IOException {
                Objects.checkFromIndexSize(offset, length, data.length);
                writeLock.lock();
                try {
                    recordWriter();
                    for (int count = 0; count < length;) {
                        count += writeChunk(data, offset + count, length - count);
                    }
                } finally {
                    writeLock.unlock();
                }
            }
        };
    }

    /** The caller holds writeLock, or is the only one to know this connection. */
    void recordWriter() {
        if (hasOtherWriter) {
            return;
        }
        if (!Thread.currentThread().getName().equals("main")) {
            hasOtherWriter = true;
            ExitHook.removeConnection(handle);
            return;
        }
        ExitHook.installFailureRecorder();
        if (!hasMainWriter) {
            hasMainWriter = true;
            ExitHook.addConnection(handle);
        }
    }

    private int writeChunk(byte[] data, int offset, int remainingLength) throws IOException {
        int length = Math.min(remainingLength, CHUNK_SIZE);
        try (Memory memory = new Memory(length)) {
            memory.write(0, data, offset, length);
            return Blocking.transfer(handle, NativeLibrary.NO_TIMEOUT, FUNCTIONS::holdfast_wait_writable, (timeoutMs, error) ->
                    FUNCTIONS.holdfast_write_part(handle, memory, new NativeLong(length), new NativeLong(remainingLength), timeoutMs, error)).intValue();
        }
    }

    @Override
    protected void shutdownInput() throws IOException {
        isInputShutDown = true;
        check(error -> FUNCTIONS.holdfast_close_read(handle, error));
    }

    @Override
    protected void shutdownOutput() throws IOException {
        check(error -> FUNCTIONS.holdfast_close_write(handle, error));
    }

    @Override
    protected void close() {
        if (options.get(SO_LINGER).equals(0)) {
            abort(handle);
        }
        FUNCTIONS.holdfast_close(handle);
        ExitHook.removeConnection(handle);
    }

    @Override
    protected int available() throws IOException {
        return isInputShutDown ? 0 : check(error -> FUNCTIONS.holdfast_get_readable_size(handle, error)).intValue();
    }

    @Override
    public void setOption(int option, Object value) {
        options.put(option, value);
    }

    @Override
    public Object getOption(int option) {
        return options.get(option);
    }

    @Override
    protected void create(boolean isStream) {
        // The handle exists already.
    }

    @Override
    protected void connect(SocketAddress remote, int timeoutMs) {
        address = ((InetSocketAddress) remote).getAddress();
    }

    @Override
    protected void connect(String host, int remotePort) throws IOException {
        throw createUnsupportedError("connect");
    }

    @Override
    protected void connect(InetAddress remote, int remotePort) throws IOException {
        throw createUnsupportedError("connect");
    }

    @Override
    protected void bind(InetAddress local, int localPort) throws IOException {
        throw createUnsupportedError("bind");
    }

    @Override
    protected void listen(int backlog) throws IOException {
        throw createUnsupportedError("listen");
    }

    @Override
    protected void accept(SocketImpl accepted) throws IOException {
        throw createUnsupportedError("accept");
    }

    @Override
    protected void sendUrgentData(int data) throws IOException {
        throw createUnsupportedError("urgent data");
    }

    private static SocketException createUnsupportedError(String operation) {
        return new SocketException("a Holdfast connection does not support " + operation);
    }
}
