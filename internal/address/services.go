package address

// ListServices returns the sorted names of the services with the most specific address that matches host, on any port.
func (t *Table) ListServices(host Host) (names []string) {
	if route, isFound := t.FindZoneRoute(host.Name); isFound {
		return []string{route.Service}
	}
	for services := range t.listCandidates(host) {
		for _, service := range services {
			names = append(names, service.Name)
		}
		break
	}
	return names
}
