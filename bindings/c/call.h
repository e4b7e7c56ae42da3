/* What the C and the Go half of the library share. */
#ifndef HOLDFAST_CALL_H
#define HOLDFAST_CALL_H

#include <semaphore.h>
#include <signal.h>

#include "holdfast.h"

/* One call of the library. It lives on the caller's stack. */
typedef struct {
    holdfast_error *error;
    /* result is -1 after a failure. text is the result of a call that returns a string. */
    int64_t result;
    char *text;
    /* is_pending says that a goroutine sets the result, and then posts completion. */
    int is_pending;
    sem_t completion;
    /* The caller's own settings. */
    sigset_t signal_mask;
    int cancel_state;
} call_state;

/* Go cannot spell const. */
typedef const char const_char;
typedef const void *const_pointer;

#pragma GCC visibility push(hidden)

/* Blocks the program's signals on a thread that is about to run Go code, and stores its mask in previous_mask. */
void block_signals(sigset_t *previous_mask);
void restore_signals(const sigset_t *previous_mask);

#pragma GCC visibility pop

#endif
