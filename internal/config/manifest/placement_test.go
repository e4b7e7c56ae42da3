package manifest

import "testing"

func TestCheckAcceptsPlacementWithoutControllers(t *testing.T) {
	transaction, err := Parse("f", []byte("kind: ClusterSettings\nvoter_placement: per_region\n"))
	if err == nil {
		err = Check(transaction)
	}
	if err != nil {
		t.Errorf("error = %v, expected none", err)
	}
}
