package promises

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// controllerHost is where a controller listens while a relay holds its advertised address.
const controllerHost = "127.0.0.2"

// partition blocks connections from nodes to controllers. Clients and links between routers are unaffected.
type partition struct {
	// blockedPIDs holds the processes that cannot reach each controller.
	blockedPIDs map[string][]int
	healed      chan struct{}
}

// startRelays restarts each controller behind a TCP relay, which partitionNodes controls.
func (c *cluster) startRelays() {
	listenLine := regexp.MustCompile(`(?m)^(listen|advertise):.*\n`)
	for _, controller := range c.Controllers {
		controller.Stop()
		configFile, target := controller.Command[len(controller.Command)-1], strings.Replace(controller.API, "127.0.0.1", controllerHost, 1)
		config, err := os.ReadFile(configFile)
		c.requireNoError(err)
		config = fmt.Appendf(listenLine.ReplaceAll(config, nil), "listen: %s\nadvertise: %s\n", target, controller.API)
		c.requireNoError(os.WriteFile(configFile, config, 0o600))
		listener, err := net.Listen("tcp", controller.API)
		c.requireNoError(err)
		c.t.Cleanup(func() { listener.Close() })
		go func() {
			for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
				go c.relayConnection(source, controller.Name, target)
			}
		}()
		c.requireNoError(controller.start(c.resolvePath("logs")))
	}
	c.t.Cleanup(c.healPartition)
}

// partitionNodes cuts both sides off from the other side's controllers. No node may restart until healPartition.
func (c *cluster) partitionNodes(first, second []*node) {
	cut := &partition{map[string][]int{}, make(chan struct{})}
	for _, a := range first {
		for _, b := range second {
			cut.blockedPIDs[a.Name] = append(cut.blockedPIDs[a.Name], b.PID())
			cut.blockedPIDs[b.Name] = append(cut.blockedPIDs[b.Name], a.PID())
		}
	}
	c.partition.Store(cut)
}

func (c *cluster) healPartition() {
	if cut := c.partition.Swap(nil); cut != nil {
		close(cut.healed)
	}
}

// relayConnection holds a blocked connection's data and its end until the partition heals, as TCP does under packet loss.
func (c *cluster) relayConnection(source net.Conn, controller, address string) {
	defer source.Close()
	target, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer target.Close()
	socket, err := findPeerSocket(source)
	if err != nil {
		// The source has already closed the connection.
		return
	}
	copyData := func(output, input net.Conn) {
		defer output.Close()
		var checked *partition
		for buffer := make([]byte, 32<<10); ; {
			size, err := input.Read(buffer)
			if cut := c.partition.Load(); cut != nil && cut != checked {
				if checked = cut; slices.ContainsFunc(cut.blockedPIDs[controller], func(pid int) bool { return ownsSocket(pid, socket) }) {
					<-cut.healed
				}
			}
			if _, writeErr := output.Write(buffer[:size]); writeErr != nil || err != nil {
				return
			}
		}
	}
	var directions sync.WaitGroup
	directions.Go(func() { copyData(source, target) })
	copyData(target, source)
	directions.Wait()
}

// findPeerSocket returns the other end of a loopback connection as /proc/PID/fd names it.
// It uses sock_diag(7), because reading /proc/net/tcp takes time in proportion to all sockets of the machine.
func findPeerSocket(connection net.Conn) (string, error) {
	const sockDiagByFamily, requestSize, inodeOffset = 20, 72, 84
	descriptor, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, syscall.NETLINK_INET_DIAG)
	if err != nil {
		return "", err
	}
	defer syscall.Close(descriptor)
	source, destination := connection.RemoteAddr().(*net.TCPAddr), connection.LocalAddr().(*net.TCPAddr)
	// The request is a struct nlmsghdr and a struct inet_diag_req_v2.
	request := struct {
		Header                      syscall.NlMsghdr
		Family, Protocol            uint8
		_                           [6]byte
		SourcePort, DestinationPort [2]byte
		Source, Destination         [16]byte
		_                           uint32
		Cookie                      int64
	}{Header: syscall.NlMsghdr{Len: requestSize, Type: sockDiagByFamily, Flags: syscall.NLM_F_REQUEST}, Family: syscall.AF_INET, Protocol: syscall.IPPROTO_TCP, Cookie: -1}
	binary.BigEndian.PutUint16(request.SourcePort[:], uint16(source.Port))
	binary.BigEndian.PutUint16(request.DestinationPort[:], uint16(destination.Port))
	copy(request.Source[:], source.IP.To4())
	copy(request.Destination[:], destination.IP.To4())
	encoded, err := binary.Append(nil, binary.NativeEndian, request)
	if err != nil {
		return "", err
	}
	if _, err := syscall.Write(descriptor, encoded); err != nil {
		return "", err
	}
	reply := make([]byte, 4096)
	if _, err := syscall.Read(descriptor, reply); err != nil || binary.NativeEndian.Uint16(reply[4:]) != sockDiagByFamily {
		return "", errors.Join(err, fmt.Errorf("sock_diag does not know source=%s", source))
	}
	return fmt.Sprintf("socket:[%d]", binary.NativeEndian.Uint32(reply[inodeOffset:])), nil
}

func ownsSocket(pid int, socket string) bool {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	return slices.ContainsFunc(descriptors, func(descriptor string) bool {
		name, _ := os.Readlink(descriptor)
		return name == socket
	})
}
