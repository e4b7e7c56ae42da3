package testbed

import (
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/workload"
)

func TestLineCarriesTCPWithItsDelay(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	bed, err := New()
	requireNoError(err)
	defer bed.Close()
	near, err := bed.AddNamespace()
	if err != nil {
		t.Skip(err)
	}
	far, err := bed.AddNamespace()
	requireNoError(err)
	conditions := LineConditions{BitsPerSecond: 1e6, RoundTrip: 40 * time.Millisecond}
	requireNoError(bed.AddLine([2]LineEnd{{near, "10.90.0.1/24"}, {far, "10.90.0.2/24"}}, conditions, 1))
	listener, err := far.Listen("10.90.0.2:8000")
	requireNoError(err)
	go new(workload.Server).Serve(t.Context(), listener)
	startedAt := time.Now()
	requireNoError(near.NewDialFunc("10.90.0.2:8000").Connect(t.Context()))
	if elapsed := time.Since(startedAt); elapsed < 2*conditions.RoundTrip {
		t.Errorf("a connect and an echo took %s, expected two round trips of %s", elapsed, conditions.RoundTrip)
	}
}
