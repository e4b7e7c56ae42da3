/*
 * Keeps the program's signals away from Go code. A handler without SA_ONSTACK would overflow a goroutine's stack,
 * and a thread of the Go runtime would take a signal that the program blocks for sigwait() or signalfd().
 *
 * The runtime unblocks SIGCHLD, SIGPROF and SIGRTMIN when it first runs on a thread, whatever the thread's mask. It unblocks SIGURG
 * in the same system call. So each such thread starts with a pending SIGURG, whose handler blocks the others again before any arrives.
 */
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <ucontext.h>

#include "call.h"

/* The runtime needs these. All but the last report a fault of the thread itself. */
static const int runtime_signals[] = {SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP, SIGURG};

static sigset_t program_signals;
static struct sigaction runtime_action;
static pthread_once_t installation = PTHREAD_ONCE_INIT;

/* The initial-exec model lets a signal handler read it. */
static __thread __attribute__((tls_model("initial-exec"))) volatile enum { THREAD_NEW, THREAD_ENTERING, THREAD_KNOWN } thread_state;

static void handle_urgent_signal(int number, siginfo_t *information, void *context) {
    if (thread_state != THREAD_ENTERING) {
        runtime_action.sa_sigaction(number, information, context);
        return;
    }
    thread_state = THREAD_KNOWN;
    for (int other = 1; other < NSIG; other++) {
        if (sigismember(&program_signals, other) == 1) {
            sigaddset(&((ucontext_t *)context)->uc_sigmask, other);
        }
    }
}

/* Runs after the runtime has installed its handlers, and before it has a thread. */
static void install_handler(void) {
    sigfillset(&program_signals);
    for (size_t index = 0; index < sizeof runtime_signals / sizeof *runtime_signals; index++) {
        sigdelset(&program_signals, runtime_signals[index]);
    }
    sigaction(SIGURG, NULL, &runtime_action);
    struct sigaction action = runtime_action;
    action.sa_sigaction = handle_urgent_signal;
    sigaction(SIGURG, &action, NULL);
}

void block_signals(sigset_t *previous_mask) {
    if (thread_state != THREAD_NEW) {
        pthread_sigmask(SIG_BLOCK, &program_signals, previous_mask);
        return;
    }
    sigset_t signals = program_signals;
    sigaddset(&signals, SIGURG);
    pthread_sigmask(SIG_BLOCK, &signals, previous_mask);
    thread_state = THREAD_ENTERING;
    pthread_kill(pthread_self(), SIGURG);
}

void restore_signals(const sigset_t *previous_mask) {
    thread_state = THREAD_KNOWN;
    pthread_sigmask(SIG_SETMASK, previous_mask, NULL);
}

typedef struct {
    void *(*function)(void *);
    void *argument;
} thread_start;

static void *run_thread(void *pointer) {
    thread_start start = *(thread_start *)pointer;
    free(pointer);
    block_signals(NULL);
    return start.function(start.argument);
}

int __real_pthread_create(pthread_t *, const pthread_attr_t *, void *(*)(void *), void *);

/* The linker's --wrap makes the runtime start each of its threads here, the first one while the library is loaded. */
__attribute__((visibility("hidden"))) int __wrap_pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*function)(void *),
                                                                void *argument) {
    pthread_once(&installation, install_handler);
    thread_start *start = malloc(sizeof *start);
    if (start == NULL) {
        return EAGAIN;
    }
    *start = (thread_start){function, argument};
    sigset_t previous_mask;
    pthread_sigmask(SIG_BLOCK, &program_signals, &previous_mask);
    int status = __real_pthread_create(thread, attributes, run_thread, start);
    pthread_sigmask(SIG_SETMASK, &previous_mask, NULL);
    if (status != 0) {
        free(start);
    }
    return status;
}
