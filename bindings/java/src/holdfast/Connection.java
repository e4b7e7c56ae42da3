package holdfast;

import static holdfast.NativeLibrary.FUNCTIONS;
import static holdfast.NativeLibrary.check;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;

/** A byte stream that survives the loss of routers and controllers. It reads -1 only after every byte that the peer wrote. */
public final class Connection extends Socket {
    private final long handle;
    private final String peerName;

    private Connection(long handle, ConnectionImpl implementation, String peerName) throws IOException {
        super(implementation);
        this.handle = handle;
        this.peerName = peerName;
    }

    static Connection create(long handle, boolean hasEarlyData) throws IOException {
        String peerName = NativeLibrary.takeText(check(error -> FUNCTIONS.holdfast_get_peer_name(handle, error)));
        ConnectionImpl implementation = new ConnectionImpl(handle);
        if (hasEarlyData) {
            implementation.recordWriter();
        }
        Connection connection = new Connection(handle, implementation, peerName);
        // This only sets the state of Socket. The address has the peer's name and no IP address.
        connection.connect(new InetSocketAddress(InetAddress.getByAddress(connection.peerName, new byte[4]), 0));
        return connection;
    }

    /** Returns the verified identity name of an accepted connection's client, or the service's name. */
    public String getPeerName() {
        return peerName;
    }

    /** Returns that client's verified attributes. The connection is reset if the client loses one. */
    public List<String> getPeerAttributes() throws IOException {
        return NativeLibrary.takeLines(check(error -> FUNCTIONS.holdfast_get_peer_attributes(handle, error)));
    }

    /** Discards the queued data, and closes so that the peer reads a reset. */
    public void abort() throws IOException {
        ConnectionImpl.abort(handle);
        close();
    }
}
