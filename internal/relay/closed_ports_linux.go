package relay

import (
	"encoding/binary"
	"net"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// isInTimeWait reports whether a closed connection has since received its peer's FIN. It is false if the kernel does not tell.
func isInTimeWait(local, remote *net.TCPAddr) bool {
	// These locate the fields of a struct inet_diag_req_v2, and idiag_state in a struct inet_diag_msg.
	const requestSize, portsOffset, localOffset, remoteOffset, cookieOffset, stateOffset = 56, 8, 12, 28, 48, 1
	request := make([]byte, requestSize)
	request[0], request[1] = unix.AF_INET6, unix.IPPROTO_TCP
	localIP, remoteIP := local.IP, remote.IP
	if remoteIP.To4() != nil {
		request[0], localIP, remoteIP = unix.AF_INET, localIP.To4(), remoteIP.To4()
	}
	binary.BigEndian.PutUint16(request[portsOffset:], local.AddrPort().Port())
	binary.BigEndian.PutUint16(request[portsOffset+2:], remote.AddrPort().Port())
	copy(request[localOffset:], localIP)
	copy(request[remoteOffset:], remoteIP)
	// INET_DIAG_NOCOOKIE matches any socket.
	binary.NativeEndian.PutUint64(request[cookieOffset:], ^uint64(0))
	conn, err := netlink.Dial(unix.NETLINK_SOCK_DIAG, nil)
	if err != nil {
		return false
	}
	defer conn.Close()
	replies, err := conn.Execute(netlink.Message{Header: netlink.Header{Type: unix.SOCK_DIAG_BY_FAMILY, Flags: netlink.Request}, Data: request})
	return err == nil && len(replies) == 1 && len(replies[0].Data) > stateOffset && replies[0].Data[stateOffset] == unix.BPF_TCP_TIME_WAIT
}
