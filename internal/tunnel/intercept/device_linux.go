package intercept

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
	"golang.zx2c4.com/wireguard/tun"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
)

const (
	// virtioHeaderSize is the size of struct virtio_net_hdr.
	virtioHeaderSize = 10
	// maxWriteParts is the kernel's UIO_MAXIOV, less one for that header.
	maxWriteParts = 1023
)

// linuxDevice reads and writes the descriptor itself, so that 64 KiB of a stream are one packet
// in both directions. tun.Device.Read splits them, and its Write takes one lock for all
// connections. See journal/tunnel.md.
type linuxDevice struct {
	tun.Device
	descriptor syscall.RawConn
	// readBuffer holds the last result of ReadPacket.
	readBuffer []byte
}

// openDevice reads and writes a copy of the descriptor of a TUN device. It avoids tun.CreateTUN, which polls the device once a second.
func openDevice(handle deviceHandle) (device, error) {
	descriptor, err := unix.FcntlInt(uintptr(handle), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	created, _, err := tun.CreateUnmonitoredTUNFromFD(descriptor)
	if err != nil {
		return nil, err
	}
	opened := linuxDevice{Device: created, readBuffer: make([]byte, virtioHeaderSize+maxPacketSize)}
	opened.descriptor, err = created.File().SyscallConn()
	if err == nil && opened.HasOffload() {
		// This withdraws UDP segmentation, so that each packet is one datagram.
		controlError := opened.descriptor.Control(func(descriptor uintptr) {
			err = unix.IoctlSetInt(int(descriptor), unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4|unix.TUN_F_TSO6)
		})
		err = errors.Join(err, controlError)
	}
	if err != nil {
		created.Close()
		return nil, err
	}
	return opened, nil
}

// deviceHandle is the descriptor of a TUN device, which exists while any process has one.
type deviceHandle int

const noDevice deviceHandle = -1

func createDevice(name string) (deviceHandle, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return noDevice, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return noDevice, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		unix.Close(descriptor)
		return noDevice, err
	}
	return deviceHandle(descriptor), nil
}

// isAttached returns false for noDevice, and once another program has deleted the device.
func (h deviceHandle) isAttached() bool {
	return unix.IoctlIfreq(int(h), unix.TUNGETIFF, new(unix.Ifreq)) == nil
}

// Close does nothing for noDevice.
func (h *deviceHandle) Close() {
	if *h != noDevice {
		unix.Close(int(*h))
	}
	*h = noDevice
}

func (d linuxDevice) ReadPacket() ([]byte, error) {
	byteCount, err := d.File().Read(d.readBuffer)
	if err != nil || !d.HasOffload() {
		return d.readBuffer[:byteCount], err
	}
	if byteCount < virtioHeaderSize {
		return nil, fmt.Errorf("a packet has %d bytes, expected at least %d", byteCount, virtioHeaderSize)
	}
	virtioHeader, packet := d.readBuffer[:virtioHeaderSize], d.readBuffer[virtioHeaderSize:byteCount]
	start, offset := int(binary.NativeEndian.Uint16(virtioHeader[6:])), int(binary.NativeEndian.Uint16(virtioHeader[8:]))
	if virtioHeader[0]&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM != 0 && start+offset+checksum.Size <= len(packet) {
		// The field holds the sum of the pseudo-header. UDP writes a checksum of 0 as its equivalent 0xffff.
		checksum.Put(packet[start+offset:], cmp.Or(^checksum.Checksum(packet[start:], 0), 0xffff))
	}
	return packet, nil
}

// HasOffload relies on tun.Device reading batches exactly when it has enabled the virtio header.
func (d linuxDevice) HasOffload() bool { return d.BatchSize() > 1 }

func (d linuxDevice) WritePacket(offload stack.GSO, headerSize int, parts [][]byte) {
	if len(parts) > maxWriteParts {
		parts = [][]byte{bytes.Join(parts, nil)}
	}
	if d.HasOffload() {
		parts = append([][]byte{encodeVirtioHeader(offload, headerSize)}, parts...)
	}
	_ = d.descriptor.Control(func(descriptor uintptr) { _, _ = unix.Writev(int(descriptor), parts) })
}

func encodeVirtioHeader(offload stack.GSO, headerSize int) []byte {
	var flags, segmentType uint8
	if offload.NeedsCsum {
		flags = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM
	}
	switch offload.Type {
	case stack.GSOTCPv4:
		segmentType = unix.VIRTIO_NET_HDR_GSO_TCPV4
	case stack.GSOTCPv6:
		segmentType = unix.VIRTIO_NET_HDR_GSO_TCPV6
	}
	encoded := append(make([]byte, 0, virtioHeaderSize), flags, segmentType)
	for _, field := range []uint16{uint16(headerSize), offload.MSS, offload.L3HdrLen, offload.CsumOffset} {
		encoded = binary.NativeEndian.AppendUint16(encoded, field)
	}
	return encoded
}
