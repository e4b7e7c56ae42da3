/*
 * The C interface of the Holdfast SDK. Link with -lholdfast.
 *
 * Every function may be called from any thread. Strings are UTF-8 and end with NUL.
 * Each fails in a child of a process that had loaded the library: a daemon forks before dlopen(), or calls exec().
 * The library's threads block the program's signals. A handler runs while a call waits, which then continues, so it must not
 * leave the call by longjmp(). No function is async-signal-safe or a cancellation point. The library uses SIGURG itself.
 * A function that fails returns 0 in place of a handle, NULL in place of a string, or -1, and fills *error unless error is NULL.
 * A negative timeout_ms means no timeout. A call retries transient errors until its timeout.
 */
#ifndef HOLDFAST_H
#define HOLDFAST_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* A client, listener, connection or cancellation. No value is used twice, so a closed handle fails with HOLDFAST_ERROR_CLOSED. */
typedef uint64_t holdfast_handle;

/* The flags of an error. Several can be set. */
enum {
    /* timeout_ms has passed. The code is that of the last attempt, if one has failed. */
    HOLDFAST_ERROR_TIMEOUT = 1,
    HOLDFAST_ERROR_CANCELED = 2,
    /* The handle or its client is closed. */
    HOLDFAST_ERROR_CLOSED = 4,
    /* The connection ended before its data was complete. */
    HOLDFAST_ERROR_RESET = 8,
    /* The peer has closed the connection, or this end its output. */
    HOLDFAST_ERROR_BROKEN_PIPE = 16,
    /* The early data, the queued data or the enrollment may have arrived. */
    HOLDFAST_ERROR_OUTCOME_UNKNOWN = 32
};

typedef struct {
    uint32_t flags;
    /* A stable code such as "PERMISSION_DENIED", or "" if the flags or the message say all. */
    char code[32];
    char message[1024];
} holdfast_error;

typedef enum {
    /* A byte stream. Its early data reaches at most one host, at most once. */
    HOLDFAST_DIAL_STREAM = 0,
    /* A byte stream whose early data may be repeated, also to other hosts. */
    HOLDFAST_DIAL_IDEMPOTENT = 1,
    /* A flow of datagrams, with no early data. */
    HOLDFAST_DIAL_DATAGRAM = 2
} holdfast_dial_mode;

/* Returns a handle that the calls with a cancellation parameter accept in place of 0. holdfast_close on it ends those calls. */
holdfast_handle holdfast_new_cancellation(void);

/* Writes a new identity file. name is NULL unless token is a reusable key. It replaces no file that holds a key. */
int holdfast_enroll(const char *token, const char *identity_path, const char *name, int64_t timeout_ms, holdfast_handle cancellation,
                    holdfast_error *error);

/* Returns a client, which connects on first use. routers is NULL, or the only routers to use, one name on each line, in order. */
holdfast_handle holdfast_open(const char *identity_path, const char *routers, holdfast_error *error);

/* Returns the names of the services that the client may dial, each followed by a line feed, for holdfast_free. */
char *holdfast_list_services(holdfast_handle client, int64_t timeout_ms, holdfast_handle cancellation, holdfast_error *error);

/*
 * Returns a connection once a host has accepted it. early_data, of up to 256 KiB, travels with the dial.
 * host is NULL, or the name of the identity to reach if the service is addressable.
 * destination is NULL, or the HOST:PORT of one of the service's addresses. With either, early_size is 0.
 */
holdfast_handle holdfast_dial(holdfast_handle client, const char *service, const char *host, const char *destination, holdfast_dial_mode mode,
                              const void *early_data, size_t early_size, int64_t timeout_ms, holdfast_handle cancellation, holdfast_error *error);

/* Returns a listener for byte streams, once it is bound through a router. It then rebinds by itself. */
holdfast_handle holdfast_listen(holdfast_handle client, const char *service, int64_t timeout_ms, holdfast_handle cancellation, holdfast_error *error);

/* Returns the listener's next connection. */
holdfast_handle holdfast_accept(holdfast_handle listener, int64_t timeout_ms, holdfast_error *error);

/* An unhealthy listener refuses new connections, and dials prefer any other. */
int holdfast_set_healthy(holdfast_handle listener, int is_healthy, holdfast_error *error);

/*
 * Returns how many bytes it has read, or of one datagram.
 * It returns 0 only if size is 0, for an empty datagram, after holdfast_close_read, or after every byte that the peer wrote.
 */
int64_t holdfast_read(holdfast_handle connection, void *buffer, size_t size, int64_t timeout_ms, holdfast_error *error);

/* Returns how many bytes it has queued, at most 2 GiB. If it fails after queuing some it returns their count, and the next call says why. */
int64_t holdfast_write(holdfast_handle connection, const void *data, size_t size, int64_t timeout_ms, holdfast_error *error);

/*
 * Is holdfast_write for the first size of remaining_size bytes that belong together. From the first of those bytes until the last is
 * queued, closing the connection or its output resets it, so that the peer cannot take a part for the whole stream.
 */
int64_t holdfast_write_part(holdfast_handle connection, const void *data, size_t size, size_t remaining_size, int64_t timeout_ms, holdfast_error *error);

/* Waits until a connection's read or a listener's accept would not block. */
int holdfast_wait_readable(holdfast_handle handle, int64_t timeout_ms, holdfast_error *error);

/* Waits until a write of one byte would not block. It counts as a write in progress. */
int holdfast_wait_writable(holdfast_handle connection, int64_t timeout_ms, holdfast_error *error);

/* Returns how many bytes have arrived and are unread. */
int64_t holdfast_get_readable_size(holdfast_handle connection, holdfast_error *error);

/* Makes each read, also a blocked one, return 0 in place of waiting for data. The peer does not learn of it. */
int holdfast_close_read(holdfast_handle connection, holdfast_error *error);

/* Makes the peer read the end of the stream after the queued data. In the middle of a write it resets the connection, and fails. */
int holdfast_close_write(holdfast_handle connection, holdfast_error *error);

/* Discards the queued data, and resets the connection. The handle must still be closed. */
int holdfast_abort(holdfast_handle connection, holdfast_error *error);

/* Returns the verified identity name of an accepted connection's client, or the service's name, for holdfast_free. */
char *holdfast_get_peer_name(holdfast_handle connection, holdfast_error *error);

/* Returns that client's verified attributes, each followed by a line feed, for holdfast_free. The connection is reset if the client loses one. */
char *holdfast_get_peer_attributes(holdfast_handle connection, holdfast_error *error);

/*
 * Closes the client's listeners and connections, waits until the peers have all queued data, and closes the client.
 * It fails if some data was not delivered. The timeout and the cancellation end only the wait.
 */
int holdfast_shutdown(holdfast_handle client, int64_t timeout_ms, holdfast_handle cancellation, holdfast_error *error);

/*
 * Releases any handle, and ends the calls that block on it. It does not block, and ignores a closed handle.
 * A connection still delivers its queued data while its client is open, unless a write is in progress, which resets it.
 * A client resets its connections, and closes their handles.
 */
void holdfast_close(holdfast_handle handle);

/*
 * Is holdfast_close for a connection that the program has not finished: the peer reads the queued data, for up to 30 s, and then a reset.
 * For a client it abandons each connection, and closes each listener. Returns how many connections with written data it resets.
 */
int holdfast_abandon(holdfast_handle handle);

/* Says whether the program has finished with a connection that it leaves open. An exit with status 0 then closes it. */
int holdfast_set_closed_at_exit(holdfast_handle connection, int is_closed_at_exit, holdfast_error *error);

/*
 * Abandons the open connections, waits up to 30 s for the delivery of all queued data, closes the clients, and prints each loss to stderr.
 * exit() does this after the program's atexit functions. Call it before _exit() or exec().
 */
void holdfast_prepare_exit(void);

void holdfast_free(char *text);

#ifdef __cplusplus
}
#endif

#endif
