package relay

import (
	"cmp"
	"container/list"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// replyTimeout is how long after a flow's last datagram its server may still reply. RFC 4787 expects as much of a NAT.
	replyTimeout = 2 * time.Minute
	// maxPortAttempts bounds the sockets that one flow opens to find a port that no other caller has leased.
	maxPortAttempts = 256
	// A port's class is its number modulo portClassCount. Class 0 is reserved for the leases
	// that no PortFile has recorded, and each boot leaves one other class to the next.
	portClassCount = 8
	portClassSize  = maxPorts / portClassCount
)

func isReservedPort(port uint16) bool { return port%portClassCount == 0 }

var errNoFreePort = errors.New("every local UDP port may still receive another identity's replies")

// portLeases keeps the local port of a UDP flow for its caller until replyTimeout after its last datagram,
// so that a server's late reply reaches no other identity. It is safe for concurrent use.
type portLeases struct {
	// limit is the number of local ports for one server. A caller may lease twice as many as remain free.
	limit int
	// isReserved selects the reserved ports in place of all others. No PortFile records those.
	isReserved bool
	// machine may be nil.
	machine *machinePorts

	// mutex guards the fields below and those of each lease, and is a leaf.
	mutex    sync.Mutex
	byServer map[netip.AddrPort]*serverLeases
	// bySocket holds the leases of open flows.
	bySocket map[net.Conn]*portLease
}

type serverLeases struct {
	byLocal map[netip.AddrPort]*portLease
	// byCaller lists *portLease in the order of reuse: ended flows, the latest first so that the others expire, then the idlest open ones.
	byCaller map[string]*list.List
}

type portLease struct {
	caller        string
	local, server netip.AddrPort
	element       *list.Element
	usedAt        time.Time
	// file got the lease at recordedAt.
	file       *PortFile
	recordedAt time.Time
	// socket is set while the flow is open, and expiry afterwards.
	socket net.Conn
	expiry *time.Timer
}

func newPortLeases(limit int) *portLeases {
	return &portLeases{limit: limit, byServer: map[netip.AddrPort]*serverLeases{}, bySocket: map[net.Conn]*portLease{}}
}

// dial returns a socket to the server that open connects to, on a port that caller may use. release must follow its Close.
func (p *portLeases) dial(caller string, file *PortFile, open func() (net.Conn, error)) (net.Conn, error) {
	conn, err := open()
	socket, isSocket := conn.(*net.UDPConn)
	if !isSocket {
		return conn, err
	}
	for attempt := 1; err == nil; attempt++ {
		if leased := p.acquire(caller, socket, p.selectFile(file), attempt == maxPortAttempts); leased != nil {
			if isClaimed, err := p.recordLease(leased, file); err != nil {
				return nil, err
			} else if isClaimed {
				return leased, nil
			}
		}
		if attempt == maxPortAttempts {
			return nil, errNoFreePort
		}
		socket, err = net.DialUDP("udp", nil, socket.RemoteAddr().(*net.UDPAddr))
	}
	return nil, err
}

// acquire returns socket with a lease, or closes it. A caller that has its share, or mustReuse, gets a socket on one of its own ports instead,
// if possible one that an earlier process has recorded in file.
func (p *portLeases) acquire(caller string, socket *net.UDPConn, file *PortFile, mustReuse bool) *net.UDPConn {
	local, server := socket.LocalAddr().(*net.UDPAddr).AddrPort(), socket.RemoteAddr().(*net.UDPAddr).AddrPort()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	leases, earlier := cmp.Or(p.byServer[server], &serverLeases{}), file.getEarlierUsage(caller, server)
	owned := cmp.Or(leases.byCaller[caller], &list.List{})
	mustReuse = mustReuse || owned.Len()+earlier.callerCount >= 2*(p.limit-len(leases.byLocal)-earlier.totalCount)
	if inherited := netip.AddrPortFrom(local.Addr(), earlier.port); mustReuse && earlier.port != 0 && leases.byLocal[inherited] == nil {
		if reopened := reopenSocket(&portLease{local: inherited, server: server}); reopened != nil {
			socket.Close()
			socket, local, mustReuse = reopened, inherited, false
		}
	}
	switch {
	case mustReuse && owned.Len() > 0:
		socket.Close()
		reused := owned.Front().Value.(*portLease)
		if socket, local = reopenSocket(reused), reused.local; socket == nil {
			// Another socket of the machine has the port.
			owned.MoveToBack(reused.element)
			return nil
		}
		p.remove(reused)
	case leases.byLocal[local] != nil, isReservedPort(local.Port()) != p.isReserved, local.Port() == server.Port():
		// On the port of a stopped local server, socket would receive its own datagrams and block the server's bind.
		socket.Close()
		return nil
	}
	p.insert(&portLease{caller: caller, local: local, server: server, usedAt: time.Now(), socket: socket})
	return socket
}

// recordLease claims the port of socket in file, or ends its lease and closes it.
func (p *portLeases) recordLease(socket *net.UDPConn, file *PortFile) (isClaimed bool, err error) {
	p.mutex.Lock()
	lease := p.bySocket[socket]
	if lease == nil {
		// A later flow of the caller has taken the port, and closed socket.
		p.mutex.Unlock()
		return false, nil
	}
	lease.file, lease.recordedAt = file, time.Now()
	p.mutex.Unlock()
	if isClaimed, err = p.claimPort(lease); isClaimed {
		return true, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.remove(lease)
	socket.Close()
	return false, err
}

func (p *portLeases) claimPort(lease *portLease) (isClaimed bool, err error) {
	isClaimed, err = p.selectFile(lease.file).claimPort(lease.caller, lease.local.Port(), lease.server)
	if !isClaimed || err != nil {
		return false, err
	}
	return lease.file.claimMachinePort(p.machine, lease.local.Port(), lease.server)
}

// selectFile returns the PortFile that records these leases, or nil.
func (p *portLeases) selectFile(file *PortFile) *PortFile {
	if p.isReserved {
		return nil
	}
	return file
}

// reopenSocket ends the flow of lease, and returns a new socket with its addresses, or nil.
func reopenSocket(lease *portLease) *net.UDPConn {
	if lease.socket != nil {
		closeConn(lease.socket)
	}
	socket, _ := net.DialUDP("udp", net.UDPAddrFromAddrPort(lease.local), net.UDPAddrFromAddrPort(lease.server))
	return socket
}

func (p *portLeases) insert(lease *portLease) {
	if p.byServer[lease.server] == nil {
		p.byServer[lease.server] = &serverLeases{byLocal: map[netip.AddrPort]*portLease{}, byCaller: map[string]*list.List{}}
	}
	leases := p.byServer[lease.server]
	if leases.byCaller[lease.caller] == nil {
		leases.byCaller[lease.caller] = list.New()
	}
	lease.element = leases.byCaller[lease.caller].PushBack(lease)
	leases.byLocal[lease.local], p.bySocket[lease.socket] = lease, lease
}

// remove does nothing if lease has been removed.
func (p *portLeases) remove(lease *portLease) {
	leases := p.byServer[lease.server]
	if leases == nil || leases.byLocal[lease.local] != lease {
		return
	}
	if lease.expiry != nil {
		lease.expiry.Stop()
	}
	delete(p.bySocket, lease.socket)
	delete(leases.byLocal, lease.local)
	owned := leases.byCaller[lease.caller]
	if owned.Remove(lease.element); owned.Len() == 0 {
		delete(leases.byCaller, lease.caller)
	}
	if len(leases.byLocal) == 0 {
		delete(p.byServer, lease.server)
	}
}

// markUsed records a datagram of socket in memory, and returns its lease if that is due for renewal in its file.
func (p *portLeases) markUsed(socket net.Conn) (due *portLease) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	lease := p.bySocket[socket]
	if lease == nil {
		return nil
	}
	lease.usedAt = time.Now()
	p.byServer[lease.server].byCaller[lease.caller].MoveToBack(lease.element)
	if lease.file == nil || lease.usedAt.Sub(lease.recordedAt) < portRefreshInterval {
		return nil
	}
	return lease
}

// touch records a datagram of socket. It reports false if the lease's file no longer covers that datagram.
func (p *portLeases) touch(socket net.Conn) (isRecorded bool) {
	now, lease := time.Now(), p.markUsed(socket)
	if lease == nil {
		return true
	}
	if isRecorded, _ = p.claimPort(lease); isRecorded {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		lease.recordedAt = now
	}
	return isRecorded
}

// release starts the expiry of the lease of a closed socket, if it has one.
func (p *portLeases) release(socket net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	lease := p.bySocket[socket]
	if lease == nil {
		return
	}
	delete(p.bySocket, socket)
	p.byServer[lease.server].byCaller[lease.caller].MoveToFront(lease.element)
	lease.socket = nil
	lease.expiry = time.AfterFunc(replyTimeout-time.Since(lease.usedAt), func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.remove(lease)
	})
}
