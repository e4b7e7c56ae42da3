//go:build !linux && !windows && !darwin

package relay

import "net"

func querySystemDelivery(*net.TCPConn, uint64, bool) deliveryState { return deliveryUnknown }
