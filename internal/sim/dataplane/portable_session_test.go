package dataplane

import "testing"

func TestSiteWithoutControllerServesNewClient(t *testing.T) {
	s, opened, _ := openStreamToLastSite(t)
	s.partition(s.listRouters(3, 4)...)
	s.expectDelivery(opened.client, moveBound)
}
