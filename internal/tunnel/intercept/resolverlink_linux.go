package intercept

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"reflect"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

const (
	// resolverPollInterval separates the attempts to reach a resolver process that is starting.
	resolverPollInterval = 20 * time.Millisecond
	// resolverRetryInterval separates the connections to a resolver process that keeps failing.
	resolverRetryInterval = time.Second
	// flushTimeout bounds how long a resolver process that hangs delays the tunnel's start, its end, or a change of state.
	flushTimeout = 3 * time.Second
	// supervisorCommand is the argument of the shell in startSupervised.
	supervisorCommand = `eval "$SUPERVISOR_SCRIPT"`
)

// resolverLink is a tunnel's side of its resolver process. It keeps that running, and gives it the device and
// the current state. It is safe for concurrent use.
type resolverLink struct {
	options Options
	// executable is the path of this program.
	executable string
	// initialState is from the reply to attachResolver, or nil.
	initialState *resolverState
	// requests is notified when latest changes, and acknowledgments when acknowledged does.
	requests, acknowledgments chan struct{}
	// conn is nil while there is no connection. After Start, only maintain uses it.
	conn resolverConn
	stop func()

	// mutex guards the fields below, and is a leaf. They are nil before the first Publish, and are replaced, never modified.
	mutex                sync.Mutex
	latest, acknowledged *resolverMessage
}

// attachResolver returns the device that a running resolver process has kept, or noDevice. It fails only if that process refuses.
func attachResolver(options Options) (*resolverLink, deviceHandle, error) {
	link := &resolverLink{options: options, requests: make(chan struct{}, 1), acknowledgments: make(chan struct{}, 1)}
	link.executable, _ = os.Executable()
	link.stop = link.disconnect
	conn, err := dialResolver(options.Interface, "")
	if err != nil {
		return link, noDevice, nil //nolint:nilerr // No process listens.
	}
	state, handle, err := link.attach(conn)
	link.initialState = state
	if errors.Is(err, errRefusedByResolver) {
		return nil, noDevice, err
	}
	return link, handle, nil
}

func (l *resolverLink) attach(conn resolverConn) (*resolverState, deviceHandle, error) {
	state, handle, err := callResolver(conn, attachRequest)
	if err != nil {
		conn.Close()
		return nil, noDevice, err
	}
	l.conn = conn
	return state, handle, nil
}

// connect starts a resolver process if none listens, and waits for it.
func (l *resolverLink) connect(ctx context.Context) (deviceHandle, error) {
	conn, err := dialResolver(l.options.Interface, "")
	if err != nil && len(l.options.ResolverCommand) > 0 {
		if err := startSupervised(l.options.ResolverCommand); err != nil {
			return noDevice, err
		}
	}
	for deadline := time.Now().Add(messageTimeout); err != nil; conn, err = dialResolver(l.options.Interface, "") {
		if time.Sleep(resolverPollInterval); ctx.Err() != nil || time.Now().After(deadline) {
			return noDevice, err
		}
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	_, handle, err := l.attach(conn)
	return handle, err
}

// callResolver sends the first request of a connection. It kills a process that does not reply, which holds the device.
func callResolver(conn resolverConn, kind requestKind) (*resolverState, deviceHandle, error) {
	processID, err := conn.authenticatePeer()
	if err != nil && kind != removeRequest {
		return nil, noDevice, err
	}
	reply, handle, err := conn.Call(resolverMessage{Kind: kind}, noDevice)
	if errors.Is(err, os.ErrDeadlineExceeded) && processID > 0 && unix.Kill(processID, unix.SIGKILL) == nil {
		_ = conn.SetReadDeadline(time.Now().Add(messageTimeout))
		_, _ = conn.Read(make([]byte, 1))
	}
	return reply.State, handle, err
}

// startSupervised runs command in a session of its own, and again at most once a second until it succeeds.
// The shell takes its script from the environment, so that a signal to every process with "holdfast" in its arguments misses it.
func startSupervised(command []string) error {
	var quoted []string
	for _, argument := range command {
		quoted = append(quoted, "'"+strings.ReplaceAll(argument, "'", `'\''`)+"'")
	}
	script := fmt.Sprintf("while [ -x %s ]; do sleep 1 & %s && exit; wait; done", quoted[0], strings.Join(quoted, " "))
	supervisor := exec.Command("/bin/sh", "-c", supervisorCommand)
	supervisor.Env = append(os.Environ(), "SUPERVISOR_SCRIPT="+script, "NOTIFY_SOCKET=")
	supervisor.Dir, supervisor.SysProcAttr = "/", &syscall.SysProcAttr{Setsid: true}
	// A descriptor that this process has inherited, such as the lock of flock(1), must end with it.
	_ = unix.CloseRange(uint(unix.Stderr)+1, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC)
	if err := supervisor.Start(); err != nil {
		return fmt.Errorf("start the resolver process: %w", err)
	}
	go func() { _ = supervisor.Wait() }()
	return nil
}

// Start keeps a resolver process informed until Close. handle must stay open until then.
func (l *resolverLink) Start(handle deviceHandle) {
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	l.stop = func() {
		cancel()
		task.Wait()
	}
	task.Go(func() { l.maintain(ctx, handle) })
}

func (l *resolverLink) maintain(ctx context.Context, handle deviceHandle) {
	defer l.disconnect()
	// The first attempt may reach a process that is exiting.
	const toleratedFailureCount = 1
	failureCount := 0
	for limiter := rate.NewLimiter(rate.Every(resolverRetryInterval), 2); limiter.Wait(ctx) == nil; l.disconnect() {
		if l.conn.UnixConn == nil {
			kept, err := l.connect(ctx)
			if kept.Close(); err == nil || ctx.Err() != nil {
				failureCount = 0
			} else if failureCount++; failureCount == toleratedFailureCount+1 {
				l.options.Logger.Warn("no resolver process answers, so no name will resolve while the tunnel is stopped", "error", err)
			}
		}
		if l.conn.UnixConn != nil {
			l.sendStates(ctx, handle)
		}
	}
}

// sendStates returns when ctx or the connection ends. Only one request is unanswered at a time.
func (l *resolverLink) sendStates(ctx context.Context, handle deviceHandle) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, replies := l.conn, make(chan struct{}, 1)
	context.AfterFunc(ctx, func() { conn.Close() })
	go func() {
		defer cancel()
		for _, _, err := conn.Receive(); err == nil; _, _, err = conn.Receive() {
			notify(replies)
		}
	}()
	var sent, unanswered *resolverMessage
	for {
		l.mutex.Lock()
		latest := l.latest
		l.mutex.Unlock()
		if unanswered == nil && latest != sent {
			if sent, unanswered = latest, latest; conn.Send(*latest, handle) != nil {
				return
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-l.requests:
		case <-replies:
			l.setAcknowledged(unanswered)
			unanswered = nil
		}
	}
}

func (l *resolverLink) setAcknowledged(message *resolverMessage) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.acknowledged = message
	notify(l.acknowledgments)
}

func (l *resolverLink) disconnect() {
	if l.conn.UnixConn != nil {
		l.conn.Close()
	}
	l.conn = resolverConn{}
	l.setAcknowledged(nil)
}

// Publish waits as Flush does, because with an older state the resolver process would give a newly covered name its
// public address after a crash of the tunnel. It does not wait while the previous state is unacknowledged, so a process
// that hangs or is missing causes only one flushTimeout.
func (l *resolverLink) Publish(state *resolverState) {
	message := &resolverMessage{Kind: stateRequest, State: state, Executable: l.executable}
	l.mutex.Lock()
	isChanged, wasAcknowledged := !reflect.DeepEqual(message, l.latest), l.acknowledged == l.latest
	if isChanged {
		l.latest = message
		notify(l.requests)
	}
	l.mutex.Unlock()
	if isChanged && wasAcknowledged {
		l.Flush()
	}
}

// Flush returns once the resolver process is ready to take over with the last Publish, or after flushTimeout.
func (l *resolverLink) Flush() {
	for timeout := time.After(flushTimeout); ; {
		l.mutex.Lock()
		isAcknowledged := l.acknowledged == l.latest
		l.mutex.Unlock()
		if isAcknowledged {
			return
		}
		select {
		case <-l.acknowledgments:
		case <-timeout:
			return
		}
	}
}

// Close makes the resolver process take over.
func (l *resolverLink) Close() { l.stop() }

// excludeResolver is stopResolver, and takes the process's role until release. Otherwise a process that is being
// restarted would restore what Remove deletes.
func excludeResolver(interfaceName string) (release func(), err error) {
	for deadline := time.Now().Add(flushTimeout); ; time.Sleep(resolverPollInterval) {
		if err := stopResolver(interfaceName); err != nil {
			return func() {}, err
		}
		if listener, err := listenAsResolver(interfaceName); err == nil {
			return func() { listener.Close() }, nil
		}
		if time.Now().After(deadline) {
			return func() {}, nil
		}
	}
}

// stopResolver ends the resolver process of an interface, if there is one. It fails while a tunnel is attached.
// That process may have another user than this one, so every address gets the request. Such a user's refusal does not count.
func stopResolver(interfaceName string) error {
	var requests errgroup.Group
	for _, name := range listResolverAddresses(interfaceName) {
		if conn, err := dialResolverAddress(name); err == nil {
			requests.Go(func() error {
				defer conn.Close()
				_, peerError := conn.authenticatePeer()
				if _, _, err := callResolver(conn, removeRequest); errors.Is(err, errRefusedByResolver) && peerError == nil {
					return err
				}
				return nil
			})
		}
	}
	return requests.Wait()
}
