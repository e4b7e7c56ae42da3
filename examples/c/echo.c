/* Sends each line of standard input to a service on a new connection, and prints the reply.
 *
 *   cc -I bin examples/c/echo.c -L bin -lholdfast -o echo && LD_LIBRARY_PATH=bin ./echo scanner.pem wms
 */
#include <stdio.h>
#include <string.h>

#include "holdfast.h"

enum { TIMEOUT_MS = 10000 };

static int exchange_line(holdfast_handle client, const char *service, const char *line, holdfast_error *error) {
    char reply[4096];
    holdfast_handle connection = holdfast_dial(client, service, NULL, NULL, HOLDFAST_DIAL_IDEMPOTENT, line, strlen(line), TIMEOUT_MS, 0, error);
    if (connection == 0) {
        return -1;
    }
    int64_t count = holdfast_close_write(connection, error);
    while (count >= 0 && (count = holdfast_read(connection, reply, sizeof reply, TIMEOUT_MS, error)) > 0) {
        fwrite(reply, 1, (size_t)count, stdout);
    }
    fflush(stdout);
    holdfast_close(connection);
    return (int)count;
}

int main(int argc, char **argv) {
    char line[4096];
    holdfast_error error;
    if (argc != 3) {
        fprintf(stderr, "usage: %s IDENTITY_FILE SERVICE\n", argv[0]);
        return 2;
    }
    holdfast_handle client = holdfast_open(argv[1], NULL, &error);
    int status = client == 0 ? -1 : 0;
    while (status == 0 && fgets(line, sizeof line, stdin) != NULL) {
        status = exchange_line(client, argv[2], line, &error);
    }
    if (status != 0 || holdfast_shutdown(client, TIMEOUT_MS, 0, &error) != 0) {
        fprintf(stderr, "%s\n", error.message);
        return 1;
    }
    return 0;
}
