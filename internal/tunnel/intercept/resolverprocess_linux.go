package intercept

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

const (
	// detachTimeout is how long a request waits for the end of an earlier tunnel's connection.
	detachTimeout = time.Second
	// useCheckInterval separates the checks of ResolverOptions.ExitsWhenUnused.
	useCheckInterval = 15 * time.Second
)

var errInterfaceInUse = errors.New("the interface is in use: stop the tunnel that uses it")

// resolverProcess inspects DNS whenever its tunnel does not, so that no query passes uninspected and uncovered names keep
// resolving. Its redirects follow the tunnel's at all times, and it reads the device exactly while no tunnel is attached.
// Only the goroutine of RunResolver uses it.
type resolverProcess struct {
	options ResolverOptions
	watcher *watcher
	// executable is the path from which this process was started.
	executable string
	// state and server are nil until a tunnel has run.
	state  *resolverState
	server *fallbackServer
	handle deviceHandle
	// isAttached is set while a tunnel is connected, and isTunnelServing while that answers DNS itself.
	isAttached, isTunnelServing bool
	// unsaved holds the next content of the state file.
	unsaved chan *resolverState
	// lastProblem is not logged again.
	lastProblem string
}

// resolverRequest is a message with its sender. One with no Kind reports the end of an attached tunnel's connection.
type resolverRequest struct {
	resolverMessage
	handle deviceHandle
	conn   resolverConn
}

// RunResolver runs the resolver process of a tunnel. It returns nil when it is no longer needed, and otherwise ctx.Err().
// It calls onReady once a tunnel can attach.
func RunResolver(ctx context.Context, options ResolverOptions, onReady func()) error {
	listener, err := listenAsResolver(options.Interface)
	if errors.Is(err, unix.EADDRINUSE) && options.ExitsWhenUnused {
		return nil
	} else if err != nil {
		return fmt.Errorf("interface=%q may have a resolver process already: %w", options.Interface, err)
	}
	defer listener.Close()
	p := &resolverProcess{options: options, handle: noDevice, unsaved: make(chan *resolverState, 1)}
	p.executable, _ = os.Executable()
	if p.watcher, err = startWatcher(); err != nil {
		return err
	}
	defer p.watcher.Close()
	defer p.close()
	go p.saveStates()
	if saved := p.loadState(); saved != nil {
		p.adoptState(saved)
	}
	requests := make(chan resolverRequest)
	go acceptRequests(listener, requests)
	p.reconcile()
	onReady()
	return p.serve(ctx, requests)
}

func acceptRequests(listener *net.UnixListener, requests chan<- resolverRequest) {
	// semaphore is held by the one connection whose requests are served.
	semaphore := make(chan struct{}, 1)
	for {
		conn, err := listener.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		go readRequests(resolverConn{conn}, semaphore, requests)
	}
}

func readRequests(conn resolverConn, semaphore chan struct{}, requests chan<- resolverRequest) {
	defer conn.Close()
	_, err := conn.authenticatePeer()
	if err == nil {
		select {
		case semaphore <- struct{}{}:
			defer func() { <-semaphore }()
		case <-time.After(detachTimeout):
			err = errInterfaceInUse
		}
	}
	if err != nil {
		// Closing before the request has arrived would fail its write.
		_ = conn.Send(resolverMessage{Error: err.Error()}, noDevice)
		_ = conn.SetReadDeadline(time.Now().Add(detachTimeout))
		_, _ = io.CopyN(io.Discard, conn, int64(os.Getpagesize()))
		return
	}
	for message, handle, err := conn.Receive(); err == nil; message, handle, err = conn.Receive() {
		requests <- resolverRequest{message, handle, conn}
	}
	requests <- resolverRequest{handle: noDevice}
}

func (p *resolverProcess) serve(ctx context.Context, requests <-chan resolverRequest) error {
	limiter := rate.NewLimiter(rate.Every(minReconcileInterval), 3)
	recheckInterval := firstRecheckInterval
	recheck := time.NewTimer(recheckInterval)
	var useChecks <-chan time.Time
	if p.options.ExitsWhenUnused {
		useChecks = time.Tick(useCheckInterval)
	}
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case request := <-requests:
			if isDone := p.handleRequest(request); isDone {
				return nil
			}
			recheckInterval = firstRecheckInterval
		case <-useChecks:
			if !p.isAttached && (p.state == nil || isNamespaceAbandoned()) {
				return nil
			}
			continue
		case <-p.watcher.WatchChanges():
			_ = limiter.Wait(ctx)
			p.reconcile()
			recheckInterval = firstRecheckInterval
		case <-recheck.C:
			p.reconcile()
			recheckInterval = min(recheckGrowth*recheckInterval, maxRecheckInterval)
		}
		recheck.Reset(recheckInterval)
	}
}

// handleRequest returns true if the process must exit.
func (p *resolverProcess) handleRequest(request resolverRequest) (isDone bool) {
	defer request.handle.Close()
	var reply resolverMessage
	replyHandle := noDevice
	switch request.Kind {
	case "":
		p.isAttached, p.isTunnelServing = false, false
		p.reconcile()
		return false
	case attachRequest:
		p.isAttached, replyHandle, reply.State = true, p.handle, p.state
		p.reconcileServer()
	case stateRequest:
		isDone = p.handleState(&request)
	case removeRequest:
		if isDone = p.handle.isAttached() || requireNoInterface(p.options.Interface) == nil; !isDone {
			reply.Error = errInterfaceInUse.Error()
			break
		}
		// Otherwise queries would be refused until Remove gets to it.
		_ = removeRefusal(p.options.Interface)
		_ = os.Remove(p.options.StateFile)
		p.close()
	default:
		reply.Error = fmt.Sprintf("kind=%q is unknown", request.Kind)
	}
	_ = request.conn.Send(reply, replyHandle)
	return isDone
}

// handleState returns true if a newer program should take over, which it can while the tunnel answers DNS.
func (p *resolverProcess) handleState(request *resolverRequest) (isOutdated bool) {
	if request.handle != noDevice {
		p.handle, request.handle = request.handle, p.handle
	}
	hasStartedServing := !p.isTunnelServing
	p.isTunnelServing = true
	if state := request.State; state != nil {
		if !state.Coverage.HasServices && p.state != nil {
			state.Coverage = p.state.Coverage
		}
		p.adoptState(state)
		select {
		case <-p.unsaved:
		default:
		}
		p.unsaved <- state
	}
	p.reconcile()
	// The tunnel binds that address at the reply, so the address is served throughout its start.
	if p.server != nil {
		p.server.ReleaseListenAddress()
		p.server.ReleaseFirewall()
	}
	return hasStartedServing && p.isOutdated(request.Executable)
}

// isOutdated reports whether a restart would run another program.
func (p *resolverProcess) isOutdated(tunnelExecutable string) bool {
	if p.options.ExitsWhenUnused && tunnelExecutable != p.executable {
		return true
	}
	running, runningError := os.Stat("/proc/self/exe")
	installed, installedError := os.Stat(p.executable)
	return runningError == nil && installedError == nil && !os.SameFile(running, installed)
}

func (p *resolverProcess) adoptState(state *resolverState) {
	if p.server != nil && !p.state.hasSameServer(state) {
		p.server.Close()
		p.server = nil
	}
	p.state = state
	if p.server == nil {
		options := Options{Interface: p.options.Interface, Range: state.Range, DNSListen: state.DNSListen, Logger: p.options.Logger}
		p.server = newFallbackServer(options, rank(state.Rank), p.watcher)
	}
	p.server.SetState(state)
}

// loadState ignores the file of a tunnel that has been removed, or has not run since the boot.
func (p *resolverProcess) loadState() *resolverState {
	if blocked, _ := listBlockedPrefixes(routingTable, p.options.Interface); len(blocked) == 0 && !hasOwnRules(p.options.Interface) {
		return nil
	}
	var state resolverState
	content, err := os.ReadFile(p.options.StateFile)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err == nil {
		err = json.Unmarshal(content, &state)
	}
	if err == nil && (state.Version != resolverVersion || state.Interface != p.options.Interface) {
		err = fmt.Errorf("version=%d interface=%q, expected %d and %q", state.Version, state.Interface, resolverVersion, p.options.Interface)
	}
	if err = cmp.Or(err, Options{Interface: state.Interface, Range: state.Range, DNSListen: state.DNSListen}.Check()); err != nil {
		p.options.Logger.Warn("ignoring the saved names, so none is served until the tunnel starts", "path", p.options.StateFile, "error", err)
		return nil
	}
	return &state
}

// saveStates runs beside the other methods, so that a stalled disk delays no takeover.
func (p *resolverProcess) saveStates() {
	for state := range p.unsaved {
		content, err := json.Marshal(state)
		if err == nil {
			err = atomicfile.Write(p.options.StateFile, content, atomicfile.Private)
		}
		if err != nil {
			// An older state would give a newly covered name its public address.
			_ = os.Remove(p.options.StateFile)
			p.options.Logger.Warn("the covered names are not saved, so this process serves none after its own restart", "error", err)
		}
	}
}

// reconcile creates the device unless this process or a tunnel has it.
func (p *resolverProcess) reconcile() {
	if p.server != nil && !p.isAttached && !p.handle.isAttached() {
		p.server.ReleaseDevice()
		p.handle.Close()
		// This fails while a tunnel runs that has not connected again yet.
		p.handle, _ = createDevice(p.options.Interface)
	}
	p.reconcileServer()
}

func (p *resolverProcess) reconcileServer() {
	if p.server == nil {
		return
	}
	handle := p.handle
	if p.isAttached {
		handle = noDevice
	}
	if err := p.server.Reconcile(handle); err == nil {
		p.lastProblem = ""
	} else if err.Error() != p.lastProblem {
		p.lastProblem = err.Error()
		p.options.Logger.Warn("DNS is not served in the tunnel's place", "error", err)
	}
}

func (p *resolverProcess) close() {
	if p.server != nil {
		p.server.Close()
	}
	p.server = nil
	p.handle.Close()
}
