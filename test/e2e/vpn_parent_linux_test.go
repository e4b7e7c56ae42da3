package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// As on Android, a rule sends every socket without protectMark to the table of the VPN.
	protectMark = 0x20000
	vpnTable    = "1000"
	// appUserID has no privilege.
	appUserID = 10123
)

// vpnParent does what an app's VpnService does, from docs/embedding.md alone: it shares no code with the tunnel.
type vpnParent struct {
	machine    *machine
	socketPath string
	// refusesProtect and refusesConfigure make those requests fail.
	refusesProtect, refusesConfigure atomic.Bool
	refusalCount, deviceCount        atomic.Int32

	// mutex guards the writes to conn, and device.
	mutex  sync.Mutex
	conn   *net.UnixConn
	device *os.File
}

type vpnRequest struct {
	Type          string   `json:"type"`
	ID            int      `json:"id"`
	MTU           int      `json:"mtu"`
	Addresses     []string `json:"addresses"`
	Routes        []string `json:"routes"`
	DNSServers    []string `json:"dns_servers"`
	SearchDomains []string `json:"search_domains"`
}

func startVPNParent(m *machine, socketPath string) *vpnParent {
	p := &vpnParent{machine: m, socketPath: socketPath}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: socketPath})
	requireNoError(m.c.t, err)
	requireNoError(m.c.t, os.Chown(socketPath, appUserID, appUserID))
	m.require(fmt.Sprintf("for version in -4 -6; do ip $version rule add not fwmark %#x lookup %s; done", protectMark, vpnTable))
	var server sync.WaitGroup
	server.Go(func() {
		for conn, err := listener.AcceptUnix(); err == nil; conn, err = listener.AcceptUnix() {
			p.mutex.Lock()
			p.conn = conn
			p.mutex.Unlock()
			p.serveTunnel(conn)
		}
	})
	m.c.t.Cleanup(func() {
		listener.Close()
		p.disconnect()
		server.Wait()
	})
	return p
}

func (p *vpnParent) disconnect() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.conn != nil {
		p.conn.Close()
	}
}

func (p *vpnParent) sendMessage(message map[string]any, descriptors ...int) {
	line, _ := json.Marshal(message)
	var control []byte
	if len(descriptors) > 0 {
		control = unix.UnixRights(descriptors...)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, _, _ = p.conn.WriteMsgUnix(append(line, '\n'), control, nil)
}

func (p *vpnParent) sendNetwork(nameServer string) {
	p.sendMessage(map[string]any{"type": "network", "version": 1, "name_servers": []string{nameServer}, "local_subnets": []string{"10.99.1.2/24"}})
}

func (p *vpnParent) serveTunnel(conn *net.UnixConn) {
	var input []byte
	var sockets []int
	for buffer, control := make([]byte, 4096), make([]byte, 64); ; {
		size, controlSize, _, _, err := conn.ReadMsgUnix(buffer, control)
		if err != nil {
			return
		}
		if messages, _ := unix.ParseSocketControlMessage(control[:controlSize]); len(messages) > 0 {
			received, _ := unix.ParseUnixRights(&messages[0])
			sockets = append(sockets, received...)
		}
		for input = append(input, buffer[:size]...); bytes.IndexByte(input, '\n') >= 0; {
			var line []byte
			var request vpnRequest
			line, input, _ = bytes.Cut(input, []byte("\n"))
			switch err = json.Unmarshal(line, &request); request.Type {
			case "hello":
				p.sendNetwork("10.99.1.1")
			case "configure":
				err = p.establishDevice(request)
			case "protect":
				err, sockets = p.protectSocket(request.ID, sockets[0]), sockets[1:]
			}
			if err != nil {
				p.sendMessage(map[string]any{"type": "error", "id": request.ID, "error": err.Error()})
				p.refusalCount.Add(1)
			}
		}
	}
}

func (p *vpnParent) protectSocket(id, descriptor int) error {
	defer unix.Close(descriptor)
	if p.refusesProtect.Load() {
		return unix.EPERM
	}
	err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MARK, protectMark)
	if err == nil {
		p.sendMessage(map[string]any{"type": "protected", "id": id})
	}
	return err
}

// establishDevice creates a new device, moves the routes to it, and then takes the old one down.
func (p *vpnParent) establishDevice(request vpnRequest) error {
	if p.refusesConfigure.Load() {
		return unix.EPERM
	}
	index, descriptor := p.deviceCount.Load(), 0
	name := fmt.Sprint("tun", index)
	p.machine.enter(func() (err error) {
		if descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0); err != nil {
			return err
		}
		interfaceRequest, _ := unix.NewIfreq(name)
		interfaceRequest.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		return unix.IoctlIfreq(descriptor, unix.TUNSETIFF, interfaceRequest)
	})
	script := []string{fmt.Sprintf("ip link set %s mtu %d up", name, request.MTU)}
	for _, address := range request.Addresses {
		script = append(script, fmt.Sprintf("ip address add %s dev %s noprefixroute", address, name))
	}
	for _, route := range request.Routes {
		script = append(script, fmt.Sprintf("ip route replace %s dev %s table %s", route, name, vpnTable))
	}
	if index > 0 {
		script = append(script, fmt.Sprintf("ip link set tun%d down", index-1))
	}
	script = append(script, fmt.Sprintf(`printf 'nameserver %s\nsearch %s\n' > /etc/resolv.conf`, request.DNSServers[0], strings.Join(request.SearchDomains, " ")))
	if _, err := p.machine.run(strings.Join(script, "\n")); err != nil {
		return err
	}
	p.sendMessage(map[string]any{"type": "device", "id": request.ID}, descriptor)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.device.Close()
	p.device = os.NewFile(uintptr(descriptor), name)
	p.deviceCount.Add(1)
	return nil
}
