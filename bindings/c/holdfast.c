/* The functions of holdfast.h. Go code runs with the program's signals blocked and never waits there: the caller waits here, with its own mask. */
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "_cgo_export.h"

static pid_t loading_process;
static int exit_status;

static int begin_call(call_state *call, holdfast_error *error) {
    *call = (call_state){.error = error, .result = -1};
    if (getpid() != loading_process) {
        if (error != NULL) {
            *error = (holdfast_error){.message = "libholdfast was loaded before this process forked: load it after the fork, or call exec"};
        }
        return 0;
    }
    sem_init(&call->completion, 0, 0);
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &call->cancel_state);
    block_signals(&call->signal_mask);
    return 1;
}

static int64_t finish_call(call_state *call) {
    restore_signals(&call->signal_mask);
    while (call->is_pending && sem_wait(&call->completion) != 0 && errno == EINTR) {
    }
    sem_destroy(&call->completion);
    pthread_setcancelstate(call->cancel_state, NULL);
    return call->result;
}

/* Evaluates to the result of the Go function holdfast_go_NAME, or to -1. It uses the variable call. */
#define CALL(error, name, ...) (begin_call(&call, error) ? (holdfast_go_##name(&call, ##__VA_ARGS__), finish_call(&call)) : -1)

static holdfast_handle to_handle(int64_t result) { return result < 0 ? 0 : (holdfast_handle)result; }

holdfast_handle holdfast_new_cancellation(void) {
    call_state call;
    return to_handle(CALL(NULL, new_cancellation));
}

int holdfast_enroll(const char *token, const char *identity_path, const char *name, int64_t timeout_ms, holdfast_handle cancellation,
                    holdfast_error *error) {
    call_state call;
    return (int)CALL(error, enroll, token, identity_path, name, timeout_ms, cancellation);
}

holdfast_handle holdfast_open(const char *identity_path, const char *routers, holdfast_error *error) {
    call_state call;
    return to_handle(CALL(error, open, identity_path, routers));
}

char *holdfast_list_services(holdfast_handle client, int64_t timeout_ms, holdfast_handle cancellation, holdfast_error *error) {
    call_state call;
    return CALL(error, list_services, client, timeout_ms, cancellation) < 0 ? NULL : call.text;
}

holdfast_handle holdfast_dial(holdfast_handle client, const char *service, const char *host, const char *destination, holdfast_dial_mode mode,
                              const void *early_data, size_t early_size, int64_t timeout_ms, holdfast_handle cancellation, holdfast_error *error) {
    call_state call;
    return to_handle(CALL(error, dial, client, service, host, destination, mode, early_data, early_size, timeout_ms, cancellation));
}

holdfast_handle holdfast_listen(holdfast_handle client, const char *service, int64_t timeout_ms, holdfast_handle cancellation, holdfast_error *error) {
    call_state call;
    return to_handle(CALL(error, listen, client, service, timeout_ms, cancellation));
}

holdfast_handle holdfast_accept(holdfast_handle listener, int64_t timeout_ms, holdfast_error *error) {
    call_state call;
    return to_handle(CALL(error, accept, listener, timeout_ms));
}

int holdfast_set_healthy(holdfast_handle listener, int is_healthy, holdfast_error *error) {
    call_state call;
    return (int)CALL(error, set_healthy, listener, is_healthy);
}

int64_t holdfast_read(holdfast_handle connection, void *buffer, size_t size, int64_t timeout_ms, holdfast_error *error) {
    call_state call;
    return CALL(error, read, connection, buffer, size, timeout_ms);
}

int64_t holdfast_write(holdfast_handle connection, const void *data, size_t size, int64_t timeout_ms, holdfast_error *error) {
    return holdfast_write_part(connection, data, size, 0, timeout_ms, error);
}

int64_t holdfast_write_part(holdfast_handle connection, const void *data, size_t size, size_t remaining_size, int64_t timeout_ms, holdfast_error *error) {
    call_state call;
    return CALL(error, write_part, connection, data, size, remaining_size, timeout_ms);
}

int holdfast_wait_readable(holdfast_handle handle, int64_t timeout_ms, holdfast_error *error) {
    call_state call;
    return (int)CALL(error, wait_readable, handle, timeout_ms);
}

int holdfast_wait_writable(holdfast_handle connection, int64_t timeout_ms, holdfast_error *error) {
    call_state call;
    return (int)CALL(error, wait_writable, connection, timeout_ms);
}

int64_t holdfast_get_readable_size(holdfast_handle connection, holdfast_error *error) {
    call_state call;
    return CALL(error, get_readable_size, connection);
}

int holdfast_close_read(holdfast_handle connection, holdfast_error *error) {
    call_state call;
    return (int)CALL(error, close_read, connection);
}

int holdfast_close_write(holdfast_handle connection, holdfast_error *error) {
    call_state call;
    return (int)CALL(error, close_write, connection);
}

int holdfast_abort(holdfast_handle connection, holdfast_error *error) {
    call_state call;
    return (int)CALL(error, abort, connection);
}

char *holdfast_get_peer_name(holdfast_handle connection, holdfast_error *error) {
    call_state call;
    return CALL(error, get_peer_name, connection) < 0 ? NULL : call.text;
}

char *holdfast_get_peer_attributes(holdfast_handle connection, holdfast_error *error) {
    call_state call;
    return CALL(error, get_peer_attributes, connection) < 0 ? NULL : call.text;
}

int holdfast_shutdown(holdfast_handle client, int64_t timeout_ms, holdfast_handle cancellation, holdfast_error *error) {
    call_state call;
    return (int)CALL(error, shutdown, client, timeout_ms, cancellation);
}

void holdfast_close(holdfast_handle handle) {
    call_state call;
    (void)CALL(NULL, close, handle);
}

int holdfast_abandon(holdfast_handle handle) {
    call_state call;
    return (int)CALL(NULL, abandon, handle);
}

int holdfast_set_closed_at_exit(holdfast_handle connection, int is_closed_at_exit, holdfast_error *error) {
    call_state call;
    return (int)CALL(error, set_closed_at_exit, connection, is_closed_at_exit);
}

void holdfast_prepare_exit(void) {
    call_state call;
    holdfast_error error;
    if (getpid() == loading_process && CALL(&error, exit, exit_status == 0) < 0) {
        dprintf(STDERR_FILENO, "holdfast: at the exit: %s\n", error.message);
    }
}

void holdfast_free(char *text) { free(text); }

/*
 * exit() runs an on_exit function and the destructors in an order that depends on whether the program has linked the library or
 * opened it. The later of the two follows all atexit functions, a virtual machine's shutdown hooks and an interpreter's finalization.
 */
__attribute__((destructor)) static void count_exit_hook(void) {
    static int hook_count;
    if (++hook_count == 2) {
        holdfast_prepare_exit();
    }
}

static void record_exit_status(int status, void *unused) {
    (void)unused;
    exit_status = status;
    count_exit_hook();
}

__attribute__((constructor)) static void initialize_library(void) {
    loading_process = getpid();
    on_exit(record_exit_status, NULL);
}
