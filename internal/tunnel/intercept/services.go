package intercept

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/atomicfile"
	"github.com/wirrin-logistics/holdfast/internal/config/address"
)

const servicesFileVersion = 1

// Service is a service that the identity may dial, as it is configured.
type Service struct {
	Name      string   `json:"name"`
	Addresses []string `json:"addresses,omitempty"`
	Ports     []string `json:"ports,omitempty"`
}

// View is what the identity may dial at an index of the log.
type View struct {
	Index    uint64    `json:"index,omitempty"`
	Services []Service `json:"services"`
}

type servicesFile struct {
	Version int `json:"version"`
	// ClusterID says whose log Index refers to.
	ClusterID string `json:"cluster_id,omitempty"`
	View
}

// loadServices returns a zero Index for another cluster's view.
func loadServices(options Options) (View, error) {
	content, err := os.ReadFile(options.ServicesFile)
	if err != nil {
		return View{}, err
	}
	var saved servicesFile
	if err := json.Unmarshal(content, &saved); err != nil {
		return View{}, err
	}
	if saved.Version != servicesFileVersion {
		return View{}, fmt.Errorf("version=%d, expected %d", saved.Version, servicesFileVersion)
	}
	if saved.ClusterID != options.ClusterID {
		saved.Index = 0
	}
	return saved.View, nil
}

// servicesWriter keeps Options.ServicesFile current. It is safe for concurrent use.
type servicesWriter struct {
	// unsaved is nil while the file has the newest view.
	unsaved atomic.Pointer[View]
	// mutex guards the file and hasFailed.
	mutex     sync.Mutex
	hasFailed bool
}

// Save writes unsaved, which stays for the next call after a failure.
func (w *servicesWriter) Save(options Options) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	view := w.unsaved.Load()
	if view == nil {
		return
	}
	content, err := json.Marshal(servicesFile{servicesFileVersion, options.ClusterID, *view})
	if err == nil {
		err = atomicfile.Write(options.ServicesFile, content, atomicfile.Private)
	}
	if err == nil {
		w.unsaved.CompareAndSwap(view, nil)
	} else if !w.hasFailed {
		options.Logger.Warn("the services are not saved, so after a reboot they are intercepted only once a router answers", "error", err)
	}
	w.hasFailed = err != nil
}

// BuildTable keeps only the name of a service whose addresses or ports are invalid.
func BuildTable(services []Service, logger *slog.Logger) *address.Table {
	parsed := make([]address.Service, len(services))
	for index, service := range services {
		ranges, err := address.ParseRanges(service.Addresses, service.Ports)
		if err != nil {
			logger.Warn("ignoring the service's addresses and ports", "service", service.Name, "error", err)
		}
		parsed[index] = address.Service{Name: service.Name, Ranges: ranges}
	}
	table := address.NewTable(parsed)
	for _, service := range services {
		if table.IsAmbiguous(service.Name) {
			logger.Warn("the service has no name in "+address.Zone+", because DNS cannot tell its name from another service's", "service", service.Name)
		}
	}
	return table
}

// coveredNames holds sorted, folded names.
type coveredNames struct {
	exact, wildcardDomains []string
	// excluded holds the names that match one of the others, and are not intercepted.
	excluded []string
}

func listCoveredNames(services []Service) coveredNames {
	exact, wildcardDomains := map[string]bool{}, map[string]bool{}
	for _, service := range services {
		for _, text := range append([]string{service.Name + "." + address.Zone}, service.Addresses...) {
			text, isWildcard := strings.CutPrefix(text, "*.")
			if host, err := address.ParseHost(text); err != nil || host.Name == "" {
				continue
			} else if isWildcard {
				wildcardDomains[host.Name] = true
			} else {
				exact[host.Name] = true
			}
		}
	}
	return coveredNames{exact: slices.Sorted(maps.Keys(exact)), wildcardDomains: slices.Sorted(maps.Keys(wildcardDomains))}
}
