package check

import (
	"math/rand/v2"
	"testing"

	"github.com/anishathalye/porcupine"
)

func TestDroppingImpliedReadsKeepsTheVerdict(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	verdictCounts := map[bool]int{}
	for range 20_000 {
		// Operation i takes effect at time 10*i, and one read in ten shows a random value.
		var operations []porcupine.Operation
		var value uint64
		for index := range int64(14) {
			input := registerOperation{write: random.IntN(4) == 0, value: value}
			if input.write {
				value++
				input.value = value
			} else if random.IntN(10) == 0 {
				input.value = random.Uint64N(value + 2)
			}
			operations = append(operations, porcupine.Operation{Input: input, Call: 10*index - random.Int64N(25), Return: 10*index + random.Int64N(25)})
		}
		expected := porcupine.CheckOperations(registerModel, operations)
		verdictCounts[expected]++
		if verdict := porcupine.CheckOperations(registerModel, dropImpliedReads(operations)); verdict != expected {
			t.Fatalf("verdict=%t, expected %t for %+v", verdict, expected, operations)
		}
	}
	t.Logf("verdict_counts=%v", verdictCounts)
	if min(verdictCounts[true], verdictCounts[false]) < 1000 {
		t.Error("expected at least 1000 histories with each verdict")
	}
}
