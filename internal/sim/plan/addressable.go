package plan

import (
	"math/rand/v2"

	"github.com/wirrin-logistics/holdfast/internal/ids"
)

func (p *Plan) buildAddressableService() {
	for index := range p.Devices {
		if device := &p.Devices[index]; p.IsAddressableHost(device) {
			p.addressableHosts = append(p.addressableHosts, device)
		}
	}
	if len(p.addressableHosts) > 0 {
		p.AddressableService = &Service{ID: ids.Service(firstObjectID + len(p.Services)), Name: "devices"}
	}
}

// IsAddressableHost reports whether device hosts AddressableService.
func (p *Plan) IsAddressableHost(device *Device) bool {
	population := &p.Scenario.Population
	return device.Kind == Member && population.Groups[device.Group].Name == population.AddressableGroup
}

// DrawAddressableHost returns AddressableService with one random host, whose node is its site.
func (p *Plan) DrawAddressableHost(random *rand.Rand) *Service {
	device, service := p.addressableHosts[random.IntN(len(p.addressableHosts))], *p.AddressableService
	service.HostName, service.Hosts = device.Name(), []NodeID{device.Site}
	return &service
}
