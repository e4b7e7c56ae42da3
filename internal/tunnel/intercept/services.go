package intercept

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"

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

type servicesFile struct {
	Version  int       `json:"version"`
	Services []Service `json:"services"`
}

func loadServices(path string) ([]Service, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var saved servicesFile
	if err := json.Unmarshal(content, &saved); err != nil {
		return nil, err
	}
	if saved.Version != servicesFileVersion {
		return nil, fmt.Errorf("version=%d, expected %d", saved.Version, servicesFileVersion)
	}
	return saved.Services, nil
}

func saveServices(path string, services []Service) error {
	content, err := json.Marshal(servicesFile{servicesFileVersion, services})
	if err != nil {
		return err
	}
	return atomicfile.Write(path, content, atomicfile.Private)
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
