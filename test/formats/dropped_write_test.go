package formats

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller"
	"github.com/wirrin-logistics/holdfast/internal/controller/conversion"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
	"github.com/wirrin-logistics/holdfast/internal/testcluster"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// droppedIndex is that of the write which created service payroll and identity printer.
const droppedIndex = 3

// movedNetwork replaces 127.0.0.1 with another loopback address, so that copies of a fixture can run in parallel.
type movedNetwork struct{ host string }

func (n movedNetwork) moveAddress(address string) string {
	return strings.Replace(address, "127.0.0.1", n.host, 1)
}

func (n movedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return transport.TCP{IsDirect: true}.Dial(ctx, n.moveAddress(address))
}

func (n movedNetwork) Listen(address string) (net.Listener, error) {
	return transport.TCP{}.Listen(n.moveAddress(address))
}

// droppedCluster holds three controllers of v0.4.0, as testdata/generate_dropped_write.sh leaves them.
type droppedCluster struct {
	fixture
	network movedNetwork
}

func copyDroppedCluster(t *testing.T) droppedCluster {
	f := copyDirectory(t, "dropped-write", time.Date(2027, time.January, 10, 3, 25, 0, 0, time.UTC))
	return droppedCluster{f, movedNetwork{fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))}}
}

func (c droppedCluster) loadConfig(name string) nodeconfig.Controller {
	return must(nodeconfig.LoadController(c.resolvePath(name + "/controller.yaml")))
}

func (c droppedCluster) startMember(name string) (*controller.Controller, error) {
	logger := slog.New(slog.NewTextHandler(c.Output(), nil))
	started, err := controller.Start(controller.Options{Config: c.loadConfig(name), Clock: c.clock, Network: c.network, Logger: logger})
	if err == nil {
		c.Cleanup(started.Close)
	}
	return started, err
}

// startCluster returns once each controller has quorum.
func (c droppedCluster) startCluster() {
	var members []*controller.Controller
	for _, name := range []string{"c1", "c2", "c3"} {
		members = append(members, must(c.startMember(name)))
	}
	for _, member := range members {
		testcluster.WaitUntil(c, "the controller has quorum", func() bool { return member.Lease().Quorum })
	}
}

// checkServedIDs checks that the objects which followed the dropped write have the IDs that v0.4.0 gave them.
func (c droppedCluster) checkServedIDs(options apiclient.Options) {
	if id := c.fetchObject(c.newClient("admin.pem", options), apiv1.Kind_KIND_SERVICE, "wms").GetService().Id; id != 1 {
		c.Errorf("service wms has id=%d, expected 1", id)
	}
	must(c.newClient("scanner.pem", options).Login(c.Context(), ""))
}

func TestControllerRefusesUnconvertedDirectory(t *testing.T) {
	c := copyDroppedCluster(t)
	log := c.readFile("c1/data/raft.log")
	if _, err := c.startMember("c1"); !errors.Is(err, conversion.ErrRequired) || !strings.Contains(err.Error(), "holdfast controller convert") {
		t.Errorf("error = %v, expected one that names the conversion", err)
	}
	_, err := bootstrap.Convert(c.loadConfig("c1"), nil, conversion.Options{})
	if !errors.Is(err, apierror.Conflict) || !strings.Contains(err.Error(), "create identity printer, create service payroll") {
		t.Errorf("error = %v, expected a question about the dropped write", err)
	}
	if !bytes.Equal(c.readFile("c1/data/raft.log"), log) {
		t.Error("a refusal has changed the log")
	}
}

func TestConversionKeepsServedIDsAndRepeatsTheDroppedWrite(t *testing.T) {
	c := copyDroppedCluster(t)
	report := must(bootstrap.Convert(c.loadConfig("c2"), bytes.NewReader(c.readFile("backup")), conversion.Options{}))
	if writes := report.MissingWrites; len(writes) != 1 || writes[0].Index != droppedIndex || writes[0].Outcome != conversion.Repeated {
		t.Errorf("missing writes = %v, expected index=%d repeated", writes, droppedIndex)
	}
	for _, name := range []string{"c1", "c3"} {
		if err := bootstrap.JoinConversion(c.loadConfig(name), conversion.JoinOptions{Fingerprint: report.Fingerprint}); err != nil {
			t.Fatal(err)
		}
	}
	c.startCluster()
	for _, name := range []string{"c1", "c2", "c3"} {
		options := apiclient.Options{Controller: c.loadConfig(name).ListenAddress, Network: c.network}
		c.checkServedIDs(options)
		admin := c.newClient("admin.pem", options)
		if names := c.listExportChanges(admin); !slices.Equal(names, []string{"printer", "payroll"}) {
			t.Errorf("objects of %s beyond the export = %q, expected those of the dropped write", name, names)
		}
		if id := c.fetchObject(admin, apiv1.Kind_KIND_SERVICE, "payroll").GetService().Id; id <= 2 {
			t.Errorf("service payroll has id=%d, expected one that no replay has used", id)
		}
	}
}

func TestConversionRefusesBackupOfAStateThatWasNoLongerServed(t *testing.T) {
	c := copyDroppedCluster(t)
	_, err := bootstrap.Convert(c.loadConfig("c1"), bytes.NewReader(c.readFile("backup-before-restart")), conversion.Options{})
	if !errors.Is(err, apierror.Conflict) {
		t.Errorf("error = %v, expected CONFLICT", err)
	}
}

func TestRestoreOfOldBackupNeedsNoConversion(t *testing.T) {
	c := copyDroppedCluster(t)
	config := c.loadConfig("c1")
	config.DataDirectory = t.TempDir()
	must(bootstrap.Restore(config, bytes.NewReader(c.readFile("backup")), 0))
	options := c.startController(config)
	c.checkServedIDs(options)
	if names := c.listExportChanges(c.newClient("admin.pem", options)); len(names) > 0 {
		t.Errorf("changed objects = %q, expected none", names)
	}
}
