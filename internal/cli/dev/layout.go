package dev

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/config/bootstrap"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	layoutVersion = 1
	// edgeAttribute selects the routers that any identity may use.
	edgeAttribute = "edge"
)

// Each region has one transit and one edge router.
var regions = []string{"east", "central", "west"}

// Layout is the content of cluster.json.
type Layout struct {
	Version       int          `json:"version"`
	Settings      Settings     `json:"settings"`
	AdminIdentity string       `json:"admin_identity"`
	CAFile        string       `json:"ca_file"`
	RootKeyFile   string       `json:"root_key_file"`
	Controllers   []Controller `json:"controllers"`
	Routers       []Router     `json:"routers"`
}

// Node is one process. Running Command again restarts it.
type Node struct {
	Name          string   `json:"name"`
	Region        string   `json:"region"`
	Metrics       string   `json:"metrics"`
	DataDirectory string   `json:"data_dir"`
	PID           int      `json:"pid"`
	Command       []string `json:"command"`
}

// Controller is a controller's entry in cluster.json.
type Controller struct {
	Node
	API string `json:"api"`
}

// Router is a router's entry in cluster.json.
type Router struct {
	Node
	Address string `json:"address"`
	Transit bool   `json:"transit"`
}

func (l *Layout) listNodes() []*Node {
	var nodes []*Node
	for index := range l.Controllers {
		nodes = append(nodes, &l.Controllers[index].Node)
	}
	for index := range l.Routers {
		nodes = append(nodes, &l.Routers[index].Node)
	}
	return nodes
}

func (l *Layout) save(path string) error {
	content, err := json.MarshalIndent(l, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(path, append(content, '\n'), atomicfile.Private)
}

func loadLayout(path string) (*Layout, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	layout := &Layout{}
	if err := json.Unmarshal(content, layout); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if layout.Version != layoutVersion {
		return nil, fmt.Errorf("%s has version=%d, expected %d", path, layout.Version, layoutVersion)
	}
	return layout, nil
}

// selectRegion puts the last two controllers of three or more outside east.
func selectRegion(controllerIndex, controllerCount int) string {
	eastCount := max(controllerCount-2, 1)
	return regions[max(controllerIndex-eastCount+1, 0)]
}

// createLayout writes the keys, config files and genesis state of a new cluster.
func createLayout(options Options, ports *PortBlock) (*Layout, error) {
	plan := bootstrap.Plan{SessionTTL: options.SessionTTL, MaxIsolation: options.MaxIsolation}
	for index := range options.ControllerCount {
		plan.Members = append(plan.Members, bootstrap.Member{
			Name: fmt.Sprintf("c%d", index+1), Region: selectRegion(index, options.ControllerCount),
			Address: ports.NextAddress(), MetricsAddress: ports.NextAddress(),
		})
	}
	routers := planRouters()
	keys := make([]ed25519.PrivateKey, len(routers))
	for index, router := range routers {
		keys[index] = pki.GenerateKey()
		object := store.NewObject(router)
		bootstrap.SetKey(object, keys[index])
		plan.Objects = append(plan.Objects, object)
	}
	plan.Objects = append(plan.Objects, store.NewObject(&apiv1.Policy{
		Name: "everyone-uses-edge-routers", Action: apiv1.Action_ACTION_USE_ROUTER,
		Identities: &apiv1.Selector{All: true}, Routers: &apiv1.Selector{AnyOf: []string{edgeAttribute}},
	}))
	cluster, err := bootstrap.NewCluster(plan)
	if err != nil {
		return nil, err
	}
	files, err := cluster.Save(options.Directory)
	if err != nil {
		return nil, err
	}

	layout := &Layout{Version: layoutVersion, Settings: options.Settings, AdminIdentity: files.AdminIdentity, CAFile: files.CAFile, RootKeyFile: files.RootKeyFile}
	for index, member := range plan.Members {
		layout.Controllers = append(layout.Controllers, Controller{API: member.Address, Node: Node{
			Name: member.Name, Region: member.Region, Metrics: member.MetricsAddress, DataDirectory: files.Controllers[index].DataDirectory,
			Command: []string{options.Executable, "controller", "run", "--config", files.Controllers[index].ConfigFile},
		}})
	}
	for index, router := range routers {
		credentials, err := cluster.IssueCredentials(pki.RoleRouter, router.Name, keys[index])
		if err != nil {
			return nil, err
		}
		entry, err := saveRouter(options, router, credentials, ports)
		if err != nil {
			return nil, err
		}
		layout.Routers = append(layout.Routers, entry)
	}
	return layout, nil
}

func planRouters() []*apiv1.Router {
	var routers []*apiv1.Router
	var transitNames []string
	for index, region := range regions {
		transitNames = append(transitNames, fmt.Sprintf("transit-%d", index+1))
		routers = append(routers, &apiv1.Router{Name: transitNames[index], Region: region, Transit: true})
	}
	for index, region := range regions {
		routers = append(routers, &apiv1.Router{Name: fmt.Sprintf("edge-%d", index+1), Region: region, Attributes: []string{edgeAttribute}, Uplinks: transitNames})
	}
	return routers
}

func saveRouter(options Options, router *apiv1.Router, credentials *pki.Credentials, ports *PortBlock) (Router, error) {
	directory := filepath.Join(options.Directory, router.Name)
	configFile := filepath.Join(directory, "router.yaml")
	config := nodeconfig.Router{Node: nodeconfig.Node{
		CredentialsFile: "credentials.pem", DataDirectory: "data", ListenAddress: ports.NextAddress(), MetricsAddress: ports.NextAddress(),
	}}
	entry := Router{Address: config.ListenAddress, Transit: router.Transit, Node: Node{
		Name: router.Name, Region: router.Region, Metrics: config.MetricsAddress, DataDirectory: filepath.Join(directory, config.DataDirectory),
		Command: []string{options.Executable, "router", "run", "--config", configFile},
	}}
	if err := os.MkdirAll(entry.DataDirectory, 0o700); err != nil {
		return entry, err
	}
	if err := credentials.Save(filepath.Join(directory, config.CredentialsFile)); err != nil {
		return entry, err
	}
	return entry, config.Save(configFile)
}
