package relay

import (
	"net"
	"unsafe"

	"golang.org/x/sys/windows"
)

// controlTCPInfo is SIO_TCP_INFO (Windows 10, version 1703).
const controlTCPInfo = windows.IOC_INOUT | windows.IOC_VENDOR | 39

// Values of TCPSTATE.
const (
	stateClosed   = 0
	stateFinWait2 = 6
	stateTimeWait = 10
)

// tcpInfo is TCP_INFO_v0.
type tcpInfo struct {
	state         uint32
	_             uint32
	_             uint64
	_             [3]uint32
	inFlightSize  uint32
	_             [4]uint32
	sentSize      uint64
	_             uint64
	_             uint32
	retransmitted uint32
	_             [4]uint32
}

// querySystemDelivery subtracts the retransmitted bytes, which sentSize may include. At worst it then waits for the acknowledgment of the FIN.
func querySystemDelivery(socket *net.TCPConn, writtenSize uint64, isFinQueued bool) (state deliveryState) {
	controlSocket(socket, func(descriptor socketHandle) {
		var version, size uint32
		var info tcpInfo
		err := windows.WSAIoctl(windows.Handle(descriptor), controlTCPInfo, (*byte)(unsafe.Pointer(&version)), uint32(unsafe.Sizeof(version)),
			(*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)), &size, nil, 0)
		switch {
		case err != nil || info.state == stateClosed:
		case isFinQueued && (info.state == stateFinWait2 || info.state == stateTimeWait):
			state = deliveryProven
		case info.inFlightSize == 0 && info.sentSize >= writtenSize+uint64(info.retransmitted):
			state = deliveryProven
		case info.inFlightSize > 0 || info.sentSize < writtenSize || isFinQueued:
			state = deliveryPending
		}
	})
	return state
}

var pollSockets = windows.NewLazySystemDLL("ws2_32.dll").NewProc("WSAPoll")

// Events of WSAPoll.
const eventError, eventHangUp, eventReadable = 0x1, 0x2, 0x100

// pollEvents does not block.
func pollEvents(descriptor socketHandle) int16 {
	// This is WSAPOLLFD.
	polled := struct {
		descriptor          socketHandle
		requested, returned int16
	}{descriptor: descriptor, requested: eventReadable}
	if count, _, _ := pollSockets.Call(uintptr(unsafe.Pointer(&polled)), 1, 0); count != 1 {
		return 0
	}
	return polled.returned
}

// hasPendingReadError peeks only at a socket that has failed or hung up, so it does not block.
func hasPendingReadError(descriptor socketHandle) bool {
	events := pollEvents(descriptor)
	if events&(eventError|eventHangUp) == 0 {
		return false
	}
	size, flags := uint32(0), uint32(windows.MSG_PEEK)
	err := windows.WSARecv(windows.Handle(descriptor), &windows.WSABuf{Len: 1, Buf: new(byte)}, 1, &size, &flags, nil, nil)
	return err != nil || size == 0 && events&eventError != 0
}

// hasHiddenError reports whether conn is a socket that has failed. Under Wine its reads then return EOF.
func hasHiddenError(conn net.Conn) (result bool) {
	controlSocket(conn, func(descriptor socketHandle) { result = pollEvents(descriptor)&eventError != 0 })
	return result
}
