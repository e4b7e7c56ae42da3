package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	"github.com/wirrin-logistics/holdfast/internal/sim/scenario"
)

// sharedPolicyCount counts the policies that belong to no team: use_router,
// bind, dial for the common services, and dial for the canaries.
const sharedPolicyCount = 4

// Service is one service and its hosts.
type Service struct {
	ID    ids.Service
	Name  string
	Class string
	Hosts []NodeID
	// Share is the service's expected fraction of all connects.
	Share float64
	// HostName is set only by DrawAddressableHost.
	HostName string
}

// Team is a set of devices with equal access.
type Team struct {
	// Services are the indexes of the services that only this team may dial.
	Services []int
	weights  Distribution
}

func (p *Plan) buildServices(hostingRacks [][]NodeID) error {
	population := &p.Scenario.Population
	hostCounts := Apportion(population.Hosts, mapWeights(population.Services, func(class scenario.ServiceClass) float64 {
		return float64(class.Count * class.HostsPerService)
	}), 1)
	for classIndex, class := range population.Services {
		racks := slices.DeleteFunc(slices.Clone(hostingRacks), func(rack []NodeID) bool {
			return len(rack) < class.RoutersPerHost || len(class.Regions) > 0 && !slices.Contains(class.Regions, p.RegionName(rack[0]))
		})
		if len(racks) == 0 {
			return fmt.Errorf("service class %s: no permitted region has routers_per_host=%d hosting routers", class.Name, class.RoutersPerHost)
		}
		hostCount := min(max(hostCounts[classIndex], class.HostsPerService), class.Count*class.HostsPerService)
		// Each service then gets consecutive hosts, which are in different regions.
		hostCount -= hostCount % class.HostsPerService
		p.addServiceClass(class, p.addHosts(hostCount, class.RoutersPerHost, racks))
	}
	weights := computeZipfWeights(len(p.Services), p.Scenario.Traffic.ServiceSkew)
	total := NewDistribution(weights).Total()
	for index, weight := range weights {
		p.Services[index].Share = weight / total
	}
	return nil
}

// addHosts takes the regions of racks in turn, and the racks of each region in turn.
func (p *Plan) addHosts(count, routersPerHost int, racks [][]NodeID) []NodeID {
	var regionRacks [][][]NodeID
	for _, rack := range racks {
		region := slices.IndexFunc(regionRacks, func(other [][]NodeID) bool { return p.Nodes[other[0][0]].Region == p.Nodes[rack[0]].Region })
		if region < 0 {
			region, regionRacks = len(regionRacks), append(regionRacks, nil)
		}
		regionRacks[region] = append(regionRacks[region], rack)
	}
	first := len(p.Hosts)
	for index := first; index < first+count; index++ {
		choices := regionRacks[index%len(regionRacks)]
		rack := choices[index/len(regionRacks)%len(choices)]
		node := Node{
			Name: fmt.Sprintf("host-%d", index+1), Role: scenario.Host, ObjectID: uint32(firstObjectID + index),
			Region: p.Nodes[rack[0]].Region, Rack: p.Nodes[rack[0]].Rack,
		}
		for offset := range routersPerHost {
			node.Routers = append(node.Routers, rack[(index/len(racks)+offset)%len(rack)])
		}
		p.Hosts = append(p.Hosts, p.addNode(node))
	}
	return p.Hosts[first:]
}

func (p *Plan) addServiceClass(class scenario.ServiceClass, hosts []NodeID) {
	for index := range class.Count {
		service := Service{ID: ids.Service(firstObjectID + len(p.Services)), Name: fmt.Sprintf("%s-%d", class.Name, index+1), Class: class.Name}
		for replica := range class.HostsPerService {
			host := &p.Nodes[hosts[(index*class.HostsPerService+replica)%len(hosts)]]
			host.Services = append(host.Services, len(p.Services))
			service.Hosts = append(service.Hosts, host.ID)
		}
		p.Services = append(p.Services, service)
	}
}

func (p *Plan) buildTeams() error {
	shape := p.Scenario.Population.Policies
	p.CommonServiceCount = min(shape.CommonServices, len(p.Services)-1)
	getShare := func(service Service) float64 { return service.Share }
	p.commonWeights = NewDistribution(mapWeights(p.Services[:p.CommonServiceCount], getShare))
	p.commonShare = p.commonWeights.Total()

	p.Teams = make([]Team, min(max(shape.Count-sharedPolicyCount, 2), len(p.Services)-p.CommonServiceCount))
	for index := p.CommonServiceCount; index < len(p.Services); index++ {
		team := &p.Teams[(index-p.CommonServiceCount)%len(p.Teams)]
		team.Services = append(team.Services, index)
	}
	for index := range p.Teams {
		team := &p.Teams[index]
		team.weights = NewDistribution(mapWeights(team.Services, func(service int) float64 { return p.Services[service].Share }))
	}
	isForbidden := func(stream scenario.ConnectStream) bool { return stream.Kind == scenario.Forbidden }
	if len(p.Teams) < 2 && slices.ContainsFunc(p.Scenario.Traffic.Connects, isForbidden) {
		return fmt.Errorf("forbidden connects need 2 services beyond common_services=%d, and there are %d services", shape.CommonServices, len(p.Services))
	}
	return nil
}

// buildSiteServices adds a host to each site. It follows buildTeams, because no team may dial these services.
func (p *Plan) buildSiteServices() {
	count := p.Scenario.Population.SiteServices
	if count == 0 {
		return
	}
	for _, site := range p.Sites {
		routers := p.Nodes[site].Routers
		host := p.addHosts(1, min(2, len(routers)), [][]NodeID{routers})
		p.addServiceClass(scenario.ServiceClass{Name: p.Nodes[site].Name + "-local", Count: count, HostsPerService: 1}, host)
		p.Nodes[site].Services = p.Nodes[host[0]].Services
	}
}

// DrawSiteService returns the index of a service at device's own site.
func (p *Plan) DrawSiteService(device *Device, random *rand.Rand) int {
	services := p.Nodes[device.Site].Services
	return services[random.IntN(len(services))]
}

// DrawService returns the index of a service that device may dial. Teams are
// sized by their services' popularity, so over all devices the draws follow
// Service.Share.
func (p *Plan) DrawService(device *Device, random *rand.Rand) int {
	if random.Float64() < p.commonShare {
		return p.commonWeights.Draw(random)
	}
	team := &p.Teams[device.Team]
	return team.Services[team.weights.Draw(random)]
}

// DrawForbiddenService returns the index of a service that device may not dial.
func (p *Plan) DrawForbiddenService(device *Device, random *rand.Rand) int {
	team := &p.Teams[(device.Team+1+random.IntN(len(p.Teams)-1))%len(p.Teams)]
	return team.Services[random.IntN(len(team.Services))]
}

// ListServiceNames returns the sorted names of the services that team may dial.
func (p *Plan) ListServiceNames(team int) []string {
	var names []string
	for _, service := range p.Services[:p.CommonServiceCount] {
		names = append(names, service.Name)
	}
	for _, index := range p.Teams[team].Services {
		names = append(names, p.Services[index].Name)
	}
	slices.Sort(names)
	return names
}
