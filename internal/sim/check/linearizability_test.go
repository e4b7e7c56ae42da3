package check

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

var registerModel = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, input, _ any) (bool, any) {
		operation := input.(registerOperation)
		return operation.isWrite || operation.value == state, operation.value
	},
}

// drawOperations makes operation i take effect at time 10*i. A read shows a random value with probability errorRate.
func drawOperations(random *rand.Rand, count int, width int64, errorRate float64) (operations []registerOperation) {
	var value uint64
	for index := range int64(count) {
		next := registerOperation{
			isWrite: random.IntN(3) == 0, value: value,
			start: time.Duration(10*index - random.Int64N(width)), end: time.Duration(10*index + random.Int64N(width)),
		}
		if next.isWrite {
			value++
			next.value = value
		} else if random.Float64() < errorRate {
			next.value = random.Uint64N(value + 2)
		}
		operations = append(operations, next)
	}
	return operations
}

func TestRegisterCheckAgreesWithPorcupine(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	verdictCounts := map[bool]int{}
	for range 20_000 {
		operations := drawOperations(random, 14, 1+random.Int64N(50), 0.15)
		var searched []porcupine.Operation
		for _, operation := range operations {
			searched = append(searched, porcupine.Operation{Input: operation, Call: int64(operation.start), Return: int64(operation.end)})
		}
		expected := porcupine.CheckOperations(registerModel, searched)
		verdictCounts[expected]++
		if err := checkRegister(operations); (err == nil) != expected {
			t.Fatalf("error=%v, expected linearizable=%t for %+v", err, expected, operations)
		}
	}
	if min(verdictCounts[true], verdictCounts[false]) < 1000 {
		t.Errorf("verdict_counts=%v, expected at least 1000 histories with each verdict", verdictCounts)
	}
}

func TestRegisterCheckHandlesThousandsOfConcurrentWrites(t *testing.T) {
	if err := checkRegister(drawOperations(rand.New(rand.NewPCG(3, 4)), 100_000, 50_000, 0)); err != nil {
		t.Error(err)
	}
}
