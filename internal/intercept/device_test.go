package intercept

import (
	"bytes"
	"os"

	"golang.zx2c4.com/wireguard/tun"
)

// queuedDevice queues packets in both directions, as the kernel's device does. A bare
// netstack device would run each stack inside the other's locks.
type queuedDevice struct {
	tun.Device
	inbound, outbound chan []byte
	closed            chan struct{}
}

// newQueuedDevice never closes inner, whose Close races with its connections.
func newQueuedDevice(inner tun.Device) *queuedDevice {
	const queueLength = 4096
	d := &queuedDevice{Device: inner, inbound: make(chan []byte, queueLength), outbound: make(chan []byte, queueLength), closed: make(chan struct{})}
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

func (d *queuedDevice) Read(buffers [][]byte, sizes []int, offset int) (int, error) {
	select {
	case packet := <-d.inbound:
		sizes[0] = copy(buffers[0][offset:], packet)
		return 1, nil
	case <-d.closed:
		return 0, os.ErrClosed
	}
}

func (d *queuedDevice) Write(buffers [][]byte, offset int) (int, error) {
	for _, buffer := range buffers {
		offerPacket(d.outbound, buffer[offset:])
	}
	return len(buffers), nil
}

func (d *queuedDevice) Close() error {
	close(d.closed)
	return nil
}
