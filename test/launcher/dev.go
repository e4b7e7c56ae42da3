package launcher

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/cli/dev"
	"github.com/wirrin-logistics/holdfast/test/poll"
)

// Node is a controller or a router, as cluster.json describes it.
type Node struct {
	Name          string   `json:"name"`
	Region        string   `json:"region"`
	API           string   `json:"api"`
	Metrics       string   `json:"metrics"`
	Transit       bool     `json:"transit"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
	// InitialPID is the process that `holdfast dev` started.
	InitialPID int `json:"pid"`
	*Process   `json:"-"`
}

// DevCluster is the content of cluster.json.
type DevCluster struct {
	AdminIdentity string  `json:"admin_identity"`
	CAFile        string  `json:"ca_file"`
	Controllers   []*Node `json:"controllers"`
	Routers       []*Node `json:"routers"`
}

// WaitForDevCluster returns the nodes of supervisor, which runs `holdfast dev --dir directory`.
func WaitForDevCluster(t testing.TB, supervisor *Process, directory string) (cluster DevCluster) {
	t.Helper()
	err := poll.Schedule{Timeout: time.Minute, Interval: 100 * time.Millisecond}.WaitUntil(func() error {
		if !supervisor.IsRunning() {
			t.Fatal("holdfast dev exited")
		}
		content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(content, &cluster)
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range slices.Concat(cluster.Controllers, cluster.Routers) {
		handle, err := os.FindProcess(node.InitialPID)
		if err != nil {
			t.Fatal(err)
		}
		node.Process = &Process{handle: handle}
	}
	return cluster
}

// ReservePorts returns loopback ports that no outgoing connection takes while their process is down.
func ReservePorts(t testing.TB) *dev.PortBlock {
	t.Helper()
	ports, err := dev.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ports.Release)
	return ports
}
