package dev

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Blocks lie below the kernel's ephemeral range, so that no outgoing connection
// takes the port of a node that is down.
const (
	firstPort  = 12000
	blockSize  = 64
	blockCount = 300
)

// PortBlock is a range of free loopback ports. Listening on its first port
// excludes other users of this package until Release.
type PortBlock struct {
	lock     net.Listener
	nextPort int
	endPort  int
}

// ReservePorts returns a block whose ports were all free.
func ReservePorts() (*PortBlock, error) {
	for _, block := range rand.Perm(blockCount) {
		port := firstPort + block*blockSize
		lock, err := net.Listen("tcp", formatLoopback(port))
		if err != nil {
			continue
		}
		if arePortsFree(port+1, port+blockSize) {
			return &PortBlock{lock: lock, nextPort: port + 1, endPort: port + blockSize}, nil
		}
		lock.Close()
	}
	return nil, fmt.Errorf("no %d consecutive free loopback ports between %d and %d", blockSize, firstPort, firstPort+blockCount*blockSize)
}

// NextAddress returns an unused HOST:PORT. It panics after 63 calls.
func (b *PortBlock) NextAddress() string {
	if b.nextPort == b.endPort {
		panic("port block is exhausted")
	}
	b.nextPort++
	return formatLoopback(b.nextPort - 1)
}

// Release allows the block to be reserved again.
func (b *PortBlock) Release() { b.lock.Close() }

func arePortsFree(startPort, endPort int) bool {
	for port := startPort; port < endPort; port++ {
		listener, err := net.Listen("tcp", formatLoopback(port))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

func formatLoopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }
