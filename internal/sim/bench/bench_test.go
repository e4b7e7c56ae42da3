//go:build linux

package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// allCPUs exceeds any machine, so that the test process is not pinned.
const allCPUs = 1 << 10

func executeCommand(output io.Writer, arguments ...string) error {
	root := &cobra.Command{SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(NewCommand())
	root.SetArgs(arguments)
	root.SetOut(output)
	root.SetErr(io.Discard)
	return root.ExecuteContext(context.Background())
}

// TestMain lets the test executable act as the servers that a benchmark starts.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "bench" {
		if err := executeCommand(os.Stdout, os.Args[1:]...); err != nil {
			panic(err)
		}
		return
	}
	m.Run()
}

func TestEachBenchmarkVerifiesAnswers(t *testing.T) {
	for _, arguments := range []string{"dial", "dial --survivors 2 --miss-share 1 --roofline=false", "login", "login --https", "lookup", "write"} {
		t.Run(arguments, func(t *testing.T) {
			var output bytes.Buffer
			if err := executeCommand(&output, strings.Fields("bench "+arguments+" --cpus 1024 --scale 0.002 --rate 30 --duration 1s -o json")...); err != nil {
				t.Fatal(err)
			}
			var measured result
			if err := json.Unmarshal(output.Bytes(), &measured); err != nil {
				t.Fatal(err)
			}
			if hasRoofline := arguments == kindDial || arguments == kindLogin; measured.Attempted == 0 || measured.RSSBytes == 0 ||
				hasRoofline != (measured.RooflineCPUUsPerOperation+measured.RooflinePerSecond > 0) {
				t.Errorf("result = %s", &output)
			}
		})
	}
}

func TestEditBenchmarksVerifyAccess(t *testing.T) {
	for arguments, expected := range map[string]string{
		"policies --identities 600 --policies 10 --routers 2 --devices 4 --rate 10": `"revocations":{"attempted":2,"failed":0,`,
		"largest --size 0.001":                            `"addressable_listeners":1000,`,
		"denials --devices 4 --services 3":                `"deletions":{"attempted":3,"failed":0,`,
		"services --services 5000 --watchers 2 --hosts 1": `"new_service":{"ingress_received_bytes":`,
	} {
		t.Run(arguments, func(t *testing.T) {
			var output bytes.Buffer
			if err := executeCommand(&output, strings.Fields("bench "+arguments+" --cpus 1024 --duration 1s -o json")...); err != nil {
				t.Fatal(err)
			}
			if !strings.Contains(strings.Join(strings.Fields(output.String()), ""), expected) {
				t.Errorf("result = %s, expected %s", &output, expected)
			}
		})
	}
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for _, arguments := range []string{"", "other", "dial --cpus 0", "dial --scale 11", "dial --rate -1", "dial --duration 0s", "dial --https", "dial --miss-share 2", "dial --survivors 0", "dial -o csv", "policies --rate 0", "services --controllers 6"} {
		if executeCommand(io.Discard, strings.Fields("bench "+arguments)...) == nil {
			t.Errorf("bench %s: expected an error", arguments)
		}
	}
}

func TestAlteredAnswersAreDetected(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	b := &benchmark{options: &options{kind: kindDial, scale: 0.002, circuitCount: 100, logger: slog.New(slog.DiscardHandler)}, directory: t.TempDir()}
	var err error
	b.serverCPUs, _, err = PartitionCPUs(allCPUs)
	check(err)
	b.cluster, err = b.startCluster(t.Context())
	check(err)
	defer b.cluster.close()
	check(b.loadConfiguration(t.Context()))
	f, err := b.newFleet(t.Context())
	check(err)
	defer f.disconnect()
	check(b.prepareFleet(t.Context(), f))
	member, random := &f.devices[0], rand.New(rand.NewPCG(1, 1))
	exchange := func(request *wirev1.RouterMessage, verify verifier) (*wirev1.ControllerMessage, verifier) {
		reply, err := member.router.call(t.Context(), request)
		check(verify(reply, err))
		return reply, verify
	}

	opened := circuit{service: int32(b.cluster.plan.DrawService(member.Device, random))}
	reply, verify := exchange(f.buildDial(opened, false, random))
	check(f.verifyRecords(t.Context()))
	for name, alter := range map[string]func(*wirev1.DialReply){
		"service":       func(dial *wirev1.DialReply) { dial.Ticket.ServiceId++ },
		"host":          func(dial *wirev1.DialReply) { dial.Ticket.Listeners[0].HostId++ },
		"pass":          func(dial *wirev1.DialReply) { dial.Ticket.Listeners[0].Egresses[1].Pass[0]++ },
		"statement":     func(dial *wirev1.DialReply) { dial.Ticket.Listeners[0].Statement[9]++ },
		"confirmation":  func(dial *wirev1.DialReply) { dial.Confirmation.ServiceIds = nil },
		"single route":  func(dial *wirev1.DialReply) { dial.Routes[0].Routes = dial.Routes[0].Routes[:1] },
		"shared egress": func(dial *wirev1.DialReply) { dial.Routes[0].Routes[1] = dial.Routes[0].Routes[0] },
		"missing link":  func(dial *wirev1.DialReply) { dial.Routes[0].Routes[0].Routers[1] = member.router.id() },
	} {
		altered := reply.CloneVT()
		if alter(altered.GetDial()); verify(altered, nil) == nil {
			t.Errorf("a reply with altered %s passed", name)
		}
	}
	if verify(nil, apierror.PermissionDenied) == nil {
		t.Error("the denial of an allowed dial passed")
	}
	member.router.mutex.Lock()
	member.router.digest++
	member.router.mutex.Unlock()
	if err := f.verifyRecords(t.Context()); !errors.Is(err, errWrongAnswer) {
		t.Errorf("with a circuit that the controller lacks, error = %v, expected %v", err, errWrongAnswer)
	}

	reply, verify = exchange(f.buildLogin(member, random))
	if reply.GetLogin().Token = f.devices[1].token; verify(reply, nil) == nil {
		t.Error("the token of another identity passed")
	}
	_, verify = exchange(f.buildLookup(member, random))
	if verify(&wirev1.ControllerMessage{}, nil) == nil {
		t.Error("an empty view passed")
	}
}

func TestPercentileThatFallsOnAFailureIsNil(t *testing.T) {
	var latencies histogram
	for range 98 {
		latencies.add(time.Millisecond)
	}
	if median, p99 := latencies.findPercentile(0.5, 100), latencies.findPercentile(0.99, 100); median == nil || *median != 1.1 || p99 != nil {
		t.Errorf("median = %s, p99 = %s, expected 1.1 and a failure", formatPercentile(median), formatPercentile(p99))
	}
}
