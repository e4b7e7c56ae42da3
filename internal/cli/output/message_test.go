package output

import (
	"strings"
	"testing"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestSparseObjectOmitsAbsentScalars(t *testing.T) {
	for _, regionDurable := range []*bool{nil, new(false)} {
		encoded, err := SparseObject{&apiv1.ResolveRequestResponse{Applied: true, RegionDurable: regionDurable}}.MarshalJSON()
		if err != nil || strings.Contains(string(encoded), "region_durable") != (regionDurable != nil) {
			t.Errorf("JSON = %s, error = %v, expected region_durable only if it is set", encoded, err)
		}
	}
}
