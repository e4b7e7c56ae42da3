package testbed

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/vishvananda/netlink"
)

const machineInterface = "eth0"

// Star is machines that one forwarding namespace joins, with no delay and no limit.
// Its filters need the nft program.
type Star struct {
	center       *Namespace
	machineCount int
}

// Machine is a namespace in a Star.
type Machine struct {
	*Namespace
	IP string
}

// AddStar creates a Star with no machines.
func (t *Testbed) AddStar(ctx context.Context) (*Star, error) {
	center, err := t.AddNamespace()
	if err != nil {
		return nil, err
	}
	_, err = center.Run(ctx, "nft", "add table ip star; add chain ip star forward { type filter hook forward priority 0; }")
	return &Star{center: center}, errors.Join(err, center.SetSysctl("net.ipv4.ip_forward", "1"))
}

// AddMachine adds a machine whose default route leads to the other machines, and nowhere else.
func (s *Star) AddMachine() (Machine, error) {
	namespace, err := s.center.testbed.AddNamespace()
	if err != nil {
		return Machine{}, err
	}
	s.machineCount++
	machine := Machine{Namespace: namespace, IP: fmt.Sprintf("10.80.%d.2", s.machineCount)}
	port, gatewayIP := fmt.Sprintf("port%d", s.machineCount), fmt.Sprintf("10.80.%d.1", s.machineCount)
	pair := netlink.NewVeth(netlink.NewLinkAttrs())
	pair.Name = port
	pair.PeerName = machineInterface
	pair.PeerNamespace = netlink.NsFd(namespace.handle)
	return machine, errors.Join(
		s.center.Enter(func() error { return netlink.LinkAdd(pair) }),
		s.center.ConfigureInterface(port, gatewayIP+"/24"),
		namespace.ConfigureInterface(machineInterface, machine.IP+"/24"),
		namespace.Enter(func() error { return netlink.RouteAdd(&netlink.Route{Gw: net.ParseIP(gatewayIP)}) }))
}

// DropBetween silently drops the packets between two IP addresses or prefixes.
func (s *Star) DropBetween(ctx context.Context, first, second string) error {
	const rule = "add rule ip star forward ip saddr %s ip daddr %s drop;"
	_, err := s.center.Run(ctx, "nft", fmt.Sprintf(rule+rule, first, second, second, first))
	return err
}

// CountSentBytes returns the bytes that the machine has sent into the star.
func (m Machine) CountSentBytes() (byteCount uint64, err error) {
	err = m.Enter(func() error {
		link, err := netlink.LinkByName(machineInterface)
		if err == nil {
			byteCount = link.Attrs().Statistics.TxBytes
		}
		return err
	})
	return byteCount, err
}
