package intercept

import (
	"bytes"
	"os"

	"golang.zx2c4.com/wireguard/tun"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
)

// queuedDevice queues packets in both directions, as the kernel's device does. A bare
// netstack device would run each stack inside the other's locks.
type queuedDevice struct {
	inbound, outbound chan []byte
	closed            chan struct{}
}

// newQueuedDevice never closes inner, whose Close races with its connections.
func newQueuedDevice(inner tun.Device) *queuedDevice {
	const queueLength = 4096
	d := &queuedDevice{inbound: make(chan []byte, queueLength), outbound: make(chan []byte, queueLength), closed: make(chan struct{})}
	go func() {
		buffers, sizes := [][]byte{make([]byte, maxPacketSize)}, []int{0}
		for {
			if _, err := inner.Read(buffers, sizes, 0); err != nil {
				return
			}
			offerPacket(d.inbound, buffers[0][:sizes[0]])
		}
	}()
	go func() {
		for packet := range d.outbound {
			_, _ = inner.Write([][]byte{packet}, 0)
		}
	}()
	return d
}

func offerPacket(queue chan<- []byte, packet []byte) {
	select {
	case queue <- bytes.Clone(packet):
	default:
	}
}

func (d *queuedDevice) ReadPacket() ([]byte, error) {
	select {
	case packet := <-d.inbound:
		return packet, nil
	case <-d.closed:
		return nil, os.ErrClosed
	}
}

func (*queuedDevice) HasOffload() bool { return false }

func (d *queuedDevice) WritePacket(_ stack.GSO, _ int, parts [][]byte) {
	offerPacket(d.outbound, bytes.Join(parts, nil))
}

func (d *queuedDevice) Close() error {
	close(d.closed)
	return nil
}
