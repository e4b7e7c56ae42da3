package relay

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"
)

var sharedServer = netip.MustParseAddrPort("192.0.2.1:53")

func buildNamespaceAddress(t *testing.T) string {
	return fmt.Sprintf("@holdfast-test/%d/%x", os.Getpid(), hashText(t.TempDir()))
}

// joinNamespace returns the table of another process, and what ends that process.
func joinNamespace(t *testing.T, address string) (ports *namespacePorts, exit context.CancelFunc) {
	ctx, exit := context.WithCancel(t.Context())
	return newNamespacePorts(ctx, address), exit
}

// waitUntilShared claims port 1, which no test compares.
func waitUntilShared(t *testing.T, ports *namespacePorts) {
	t.Helper()
	waitForClaimResult(t, ports, 1, 1, true)
}

func waitForClaimResult(t *testing.T, ports *namespacePorts, owner uint64, port uint16, expected bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		isClaimed, err := ports.claimPort(owner, port, sharedServer)
		if isClaimed == expected && err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("port=%d: is_claimed=%t error=%v, expected is_claimed=%t", port, isClaimed, err, expected)
		}
	}
}

func TestLateReplyReachesNoCallerOfHostWithAnotherDirectory(t *testing.T) {
	for name, isFileUsable := range map[string]bool{"separate tables": true, "unusable tables": false} {
		t.Run(name, func(t *testing.T) {
			server, address := mustSucceed(net.ListenPacket("udp", "127.0.0.1:0")), buildNamespaceAddress(t)
			defer server.Close()
			startHost := func() *Backend {
				backend := startUDPBackend(server, NewPortFile(filepath.Join(t.TempDir(), "ports"), "", slog.New(slog.DiscardHandler)))
				path := t.TempDir()
				if isFileUsable {
					path = filepath.Join(path, "machine")
				}
				backend.flows.shareMachinePorts(path)
				backend.flows.ports.machine.namespace, _ = joinNamespace(t, address)
				waitUntilShared(t, backend.flows.ports.machine.namespace)
				return backend
			}
			firstPorts := collectSourcePorts(t, startHost(), server, "first", 600)
			requireNoLateReply(t, startHost(), server, firstPorts)
		})
	}
}

func TestNamespacePortsOutlastTheirHolder(t *testing.T) {
	address := buildNamespaceAddress(t)
	holder, exit := joinNamespace(t, address)
	waitForClaimResult(t, holder, 1, 2, true)
	follower, _ := joinNamespace(t, address)
	waitUntilShared(t, follower)
	exit()
	// This one may take the address first, with an empty table.
	late, _ := joinNamespace(t, address)
	waitForClaimResult(t, late, 2, 2, false)
}

func TestSilentHolderStopsNoFlowAndLosesNoLease(t *testing.T) {
	address := buildNamespaceAddress(t)
	silent := mustSucceed(net.Listen("unix", address))
	early, _ := joinNamespace(t, address)
	if isClaimed, err := early.claimPort(1, 2, sharedServer); !isClaimed || err == nil {
		t.Fatalf("is_claimed=%t error=%v, expected the port and an error", isClaimed, err)
	}
	silent.Close()
	late, _ := joinNamespace(t, address)
	waitForClaimResult(t, late, 2, 2, false)
}

// The merge falls between the read and the write of the second owner's claim.
func TestClaimOverwritesNoMergedLease(t *testing.T) {
	const port = 2
	earlier, next := mustSucceed(createPortTable()), mustSucceed(createPortTable())
	defer earlier.Close()
	defer next.Close()
	mustSucceed(claimSharedRecord(earlier, 1, port, sharedServer))
	holder, _ := joinNamespace(t, buildNamespaceAddress(t))
	waitUntilShared(t, holder)
	mustSucceed(0, copyLiveRecords(holder.table, earlier))
	mustSucceed(0, writePortRecord(holder.table, locatePortRecord(port, sharedServer), newPortRecord(2, 0, time.Now())))
	requireRefusals := func(stage string) {
		for _, owner := range []uint64{1, 2} {
			if mustSucceed(holder.claimPort(owner, port, sharedServer)) {
				t.Errorf("%s: owner=%d has a port at which another may get replies", stage, owner)
			}
		}
	}
	requireRefusals("first merge")
	mustSucceed(0, copyLiveRecords(next, holder.table))
	holder.table = next
	requireRefusals("second merge")
}
