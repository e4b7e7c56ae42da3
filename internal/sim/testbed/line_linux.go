package testbed

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"github.com/vishvananda/netlink"
)

const (
	lineInterface      = "line"
	deviceQueuePackets = 10_000
	// lineCapacityPackets bounds the packets that are queued or in flight in one direction.
	lineCapacityPackets = 1 << 16
)

// LineEnd is a namespace and its address on a line, in CIDR notation.
type LineEnd struct {
	Namespace *Namespace
	Prefix    string
}

// AddLine joins two namespaces through TUN devices. It shapes in user space, so
// the kernel needs no netem. seed determines the sequence of its loss decisions.
func (t *Testbed) AddLine(ends [2]LineEnd, conditions LineConditions, seed uint64) error {
	var devices [2]*os.File
	for index, end := range ends {
		// The long device queue leaves every drop to the shaper.
		attributes := netlink.LinkAttrs{Name: lineInterface, MTU: lineMTU}
		device := &netlink.Tuntap{LinkAttrs: attributes, Mode: netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI, Queues: 1, NonPersist: true}
		err := end.Namespace.Enter(func() error {
			if err := netlink.LinkAdd(device); err != nil {
				return err
			}
			t.AddCleanup(func() { device.Fds[0].Close() })
			return netlink.LinkSetTxQLen(device, deviceQueuePackets)
		})
		if err = errors.Join(err, end.Namespace.ConfigureInterface(lineInterface, end.Prefix)); err != nil {
			return err
		}
		devices[index] = device.Fds[0]
	}
	for index, source := range devices {
		direction := &shaper{conditions: conditions, random: rand.New(rand.NewPCG(seed, uint64(index)))}
		go relayPackets(direction, source, devices[1-index])
	}
	return nil
}

// relayPackets returns when source is closed.
func relayPackets(direction *shaper, source, destination *os.File) {
	type packet struct {
		data      []byte
		arrivalAt time.Time
	}
	inFlight := make(chan packet, lineCapacityPackets)
	defer close(inFlight)
	go func() {
		for next := range inFlight {
			time.Sleep(time.Until(next.arrivalAt))
			_, _ = destination.Write(next.data) // A failed write is a lost packet.
		}
	}()
	buffer := make([]byte, lineMTU)
	for {
		byteCount, err := source.Read(buffer)
		if err != nil {
			return
		}
		arrivalAt, isDelivered := direction.schedulePacket(time.Now(), byteCount)
		if isDelivered {
			inFlight <- packet{bytes.Clone(buffer[:byteCount]), arrivalAt}
		}
	}
}
