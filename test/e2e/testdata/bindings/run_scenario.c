/* Runs one scenario over a socket or over the library, with the arguments of run_scenario.py. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <assert.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include "holdfast.h"

static char data[1 << 20];
static size_t data_size;
static int descriptor = -1;
static holdfast_handle client, connection;

static void open_connection(const char *target) {
    if (atoi(target) == 0) {
        client = holdfast_open(target, NULL, NULL);
        connection = holdfast_dial(client, "wms", NULL, NULL, HOLDFAST_DIAL_STREAM, NULL, 0, 30000, 0, NULL);
        assert(connection != 0);
        return;
    }
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons((uint16_t)atoi(target)), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    descriptor = socket(AF_INET, SOCK_STREAM, 0);
    assert(connect(descriptor, (struct sockaddr *)&address, sizeof address) == 0);
}

static int64_t read_data(char *buffer, size_t size) {
    return client ? holdfast_read(connection, buffer, size, -1, NULL) : read(descriptor, buffer, size);
}

static void write_data(size_t chunk_size) {
    for (size_t offset = 0; offset < data_size;) {
        size_t size = data_size - offset < chunk_size ? data_size - offset : chunk_size;
        int64_t count = client ? holdfast_write(connection, data + offset, size, -1, NULL) : write(descriptor, data + offset, size);
        assert(count > 0);
        offset += (size_t)count;
    }
}

static void close_connection(void) {
    if (client) {
        holdfast_close(connection);
    } else {
        close(descriptor);
    }
}

static void send_and_close(void) {
    write_data(data_size);
    close_connection();
}

/* Its frame exceeds the stack of a goroutine. */
static void fill_stack(int number) {
    volatile char frame[16 << 10];
    for (size_t index = 0; index < sizeof frame; index += 8) {
        frame[index] = (char)number;
    }
}

static void echo_with_signals(void) {
    signal(SIGALRM, fill_stack);
    signal(SIGPROF, fill_stack);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 200}, {0, 200}}, NULL);
    setitimer(ITIMER_PROF, &(struct itimerval){{0, 200}, {0, 200}}, NULL);
    int64_t count;
    for (data_size = 0; (count = read_data(data + data_size, 1 + (size_t)rand() % 8)) > 0;) {
        data_size += (size_t)count;
    }
    assert(count == 0);
    write_data(16);
    close_connection();
}

static void wait_for_blocked_signals(void) {
    const int numbers[] = {SIGTERM, SIGCHLD, SIGPROF, SIGRTMIN};
    for (size_t index = 0; index < sizeof numbers / sizeof *numbers; index++) {
        sigset_t signals;
        sigemptyset(&signals);
        sigaddset(&signals, numbers[index]);
        sigprocmask(SIG_BLOCK, &signals, NULL);
        kill(getpid(), numbers[index]);
        usleep(50000);
        assert(sigtimedwait(&signals, NULL, &(struct timespec){0, 0}) == numbers[index]);
    }
    send_and_close();
}

static void close_and_exit(int number) {
    (void)number;
    close_connection();
    exit(0);
}

static void handle_signal_during_read(void) {
    write_data(data_size);
    signal(SIGALRM, close_and_exit);
    ualarm(300000, 0);
    read_data(data, 1);
    abort();
}

static void fork_in_mid_stream(void) {
    if (fork() == 0) {
        holdfast_error error;
        exit(client && (holdfast_read(connection, data, 1, 100, &error) != -1 || !strstr(error.message, "fork")));
    }
    int status;
    assert(wait(&status) > 0 && status == 0);
    send_and_close();
}

static void cancel_shutdown(const char *target) {
    write_data(data_size);
    if (client) {
        holdfast_handle cancellation = holdfast_new_cancellation(), other = holdfast_open(target, NULL, NULL);
        holdfast_error error;
        holdfast_close(cancellation);
        holdfast_shutdown(other, -1, cancellation, NULL);
        assert(holdfast_list_services(other, 1, 0, &error) == NULL && error.flags == HOLDFAST_ERROR_CLOSED);
    }
    close_connection();
}

int main(int argc, char **argv) {
    assert(argc == 4);
    srand((unsigned)atoi(argv[2]));
    for (int index = 0; index < 20000; index++) {
        data_size += (size_t)sprintf(data + data_size, "%s %d\n", argv[2], index);
    }
    if (strcmp(argv[1], "write_in_atexit") == 0) {
        atexit(send_and_close);
    }
    open_connection(argv[3]);
    if (strcmp(argv[1], "echo_with_signals") == 0) {
        echo_with_signals();
    } else if (strcmp(argv[1], "wait_for_blocked_signals") == 0) {
        wait_for_blocked_signals();
    } else if (strcmp(argv[1], "handle_signal_during_read") == 0) {
        handle_signal_during_read();
    } else if (strcmp(argv[1], "fork_in_mid_stream") == 0) {
        fork_in_mid_stream();
    } else if (strcmp(argv[1], "cancel_shutdown") == 0) {
        cancel_shutdown(argv[3]);
    } else if (strcmp(argv[1], "exit_in_mid_stream") == 0) {
        write_data(data_size);
    }
    return 0;
}
