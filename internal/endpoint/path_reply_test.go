package endpoint

import "testing"

func TestFailedPathRequestIsIgnored(t *testing.T) {
	listener := new(Listener)
	listener.HandlePathReply(1, nil)
	if count := listener.associations.Len(); count != 0 {
		t.Errorf("association_count=%d, expected 0", count)
	}
}
