package holdfast;

import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;

/** A failure with a stable code. A timeout is a {@link SocketTimeoutException} whose cause has this type. */
public final class HoldfastException extends SocketException {
    private static final long serialVersionUID = 1;

    // The flags of holdfast.h.
    private static final int TIMEOUT = 1;
    private static final int RESET = 8;
    private static final int OUTCOME_UNKNOWN = 32;

    /** The flags of holdfast_error. */
    private final int flags;
    /** The code of holdfast_error. */
    private final String code;

    HoldfastException(int flags, String code, String message) {
        super(message);
        this.flags = flags;
        this.code = code;
    }

    /** Returns a code such as "PERMISSION_DENIED", or "". After a timeout it is that of the last attempt, if one has failed. */
    public String getCode() {
        return code;
    }

    /** Reports whether a connection ended before its data was complete. */
    public boolean isReset() {
        return (flags & RESET) != 0;
    }

    /** Reports whether the early data, the queued data or the enrollment may have arrived. */
    public boolean isOutcomeUnknown() {
        return (flags & OUTCOME_UNKNOWN) != 0;
    }

    IOException toSocketError() {
        if ((flags & TIMEOUT) == 0) {
            return this;
        }
        IOException timeout = new SocketTimeoutException(getMessage());
        timeout.initCause(this);
        return timeout;
    }
}
