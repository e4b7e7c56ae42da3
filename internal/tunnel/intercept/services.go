package intercept

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/wirrin-logistics/holdfast/internal/address"
	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

const servicesFileVersion = 1

// Service is a service that the identity may dial, as it is configured.
type Service struct {
	Name          string   `json:"name"`
	Addresses     []string `json:"addresses,omitempty"`
	Ports         []string `json:"ports,omitempty"`
	IsAddressable bool     `json:"addressable,omitempty"`
}

// View is what the identity may dial at an index of the log.
type View struct {
	Index    uint64    `json:"index,omitempty"`
	Services []Service `json:"services"`
	// IsSigned is set if a controller's signature shows that no router has altered the view.
	IsSigned bool `json:"signed,omitempty"`
	// Controllers holds the committed HOST:PORT of each controller.
	Controllers []string `json:"controllers,omitempty"`
}

// knownViews holds the newest signed view, by which connections are routed, and what stays covered beside it.
type knownViews struct {
	View
	// NewerUnsigned holds what an older release took from unsigned views, or what only the resolver process has kept. It stays covered until a signed view reaches its index.
	NewerUnsigned *View `json:"newer_unsigned,omitempty"`
}

func (k knownViews) getCoveredIndex() uint64 {
	if k.NewerUnsigned != nil {
		return max(k.Index, k.NewerUnsigned.Index)
	}
	return k.Index
}

// addView returns false if view is unsigned or outdated.
func (k knownViews) addView(view View) (knownViews, bool) {
	added := knownViews{View: view}
	if k.NewerUnsigned != nil && view.Index < k.NewerUnsigned.Index {
		added.NewerUnsigned = k.NewerUnsigned
	}
	return added, view.IsSigned && view.Index >= k.Index
}

// listCoveredServices returns the newest services, and those of NewerUnsigned without their names.
func (k knownViews) listCoveredServices() []Service {
	services := slices.Clone(k.Services)
	if k.NewerUnsigned != nil {
		for _, service := range k.NewerUnsigned.Services {
			services = append(services, Service{Addresses: service.Addresses})
		}
	}
	return services
}

type servicesFile struct {
	Version int `json:"version"`
	// ClusterID says whose log Index refers to.
	ClusterID string `json:"cluster_id,omitempty"`
	knownViews
	// InheritedNodes holds Tunnel.inheritedNodes.
	InheritedNodes map[string][]netip.Addr `json:"inherited_nodes,omitempty"`
	// NAT64Prefixes holds nat64State.saved.
	NAT64Prefixes nat64Prefixes `json:"nat64_prefixes,omitempty"`
	olderServicesFields
}

// olderServicesFields holds what only older releases write.
type olderServicesFields struct {
	// LastSigned is set if the file's own view is unsigned.
	LastSigned *View `json:"last_signed,omitempty"`
	// VerifiedNodes holds, for the HOST:PORT of at least one node of each covered host, the addresses at which it has answered.
	VerifiedNodes map[string][]netip.Addr `json:"verified_nodes,omitempty"`
	// AnnouncementSources is set at a gateway that has broadcast its names.
	AnnouncementSources []netip.Addr `json:"announcement_sources,omitempty"`
}

// convertUnsignedView moves an unsigned view to NewerUnsigned, so that its index outdates no signed view.
func (f *servicesFile) convertUnsignedView() {
	if f.IsSigned || f.Index == 0 {
		return
	}
	unsigned := f.View
	if other := f.NewerUnsigned; other != nil {
		unsigned = View{Index: max(unsigned.Index, other.Index), Services: slices.Concat(unsigned.Services, other.Services)}
	}
	f.knownViews = knownViews{View{Services: f.Services}, &unsigned}
	if f.LastSigned != nil {
		f.View = *f.LastSigned
	}
}

// loadServices returns only the services of another cluster's file.
func loadServices(options Options) (servicesFile, error) {
	content, err := atomicfile.Read(options.ServicesFile)
	if err != nil {
		return servicesFile{}, err
	}
	var saved servicesFile
	if err := json.Unmarshal(content, &saved); err != nil {
		return servicesFile{}, err
	}
	if saved.Version != servicesFileVersion {
		return servicesFile{}, fmt.Errorf("version=%d, expected %d", saved.Version, servicesFileVersion)
	}
	if saved.ClusterID != options.ClusterID {
		saved = servicesFile{knownViews: knownViews{View: View{Services: saved.Services}}}
	}
	saved.convertUnsignedView()
	return saved, nil
}

// servicesWriter keeps Options.ServicesFile current. It is safe for concurrent use.
type servicesWriter struct {
	// unsaved is nil while the file is current.
	unsaved atomic.Pointer[servicesFile]
	// mutex guards the file and hasFailed.
	mutex     sync.Mutex
	hasFailed bool
}

// Save writes unsaved, which stays for the next call after a failure.
func (w *servicesWriter) Save(options Options) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	file := w.unsaved.Load()
	if file == nil {
		return
	}
	content, err := json.Marshal(file)
	if err == nil {
		err = atomicfile.Write(options.ServicesFile, content, atomicfile.Private)
	}
	if err == nil {
		w.unsaved.CompareAndSwap(file, nil)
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
		parsed[index] = address.Service{Name: service.Name, Ranges: ranges, IsAddressable: service.IsAddressable}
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
