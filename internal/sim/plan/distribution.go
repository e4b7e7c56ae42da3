package plan

import (
	"math"
	"math/rand/v2"
	"slices"
)

// Distribution draws indexes in proportion to their weights.
type Distribution struct {
	cumulative []float64
}

// NewDistribution returns the distribution of weights, which are not negative.
func NewDistribution(weights []float64) Distribution {
	cumulative, sum := make([]float64, len(weights)), 0.0
	for index, weight := range weights {
		sum += weight
		cumulative[index] = sum
	}
	return Distribution{cumulative}
}

// Total returns the sum of the weights.
func (d Distribution) Total() float64 {
	if len(d.cumulative) == 0 {
		return 0
	}
	return d.cumulative[len(d.cumulative)-1]
}

// Draw returns an index. Total must be positive.
func (d Distribution) Draw(random *rand.Rand) int {
	index, _ := slices.BinarySearch(d.cumulative, (1-random.Float64())*d.Total())
	return index
}

// Apportion divides total in proportion to weights. Each part gets minimum if
// total allows it, and the parts sum to total.
func Apportion(total int, weights []float64, minimum int) []int {
	minimum = min(minimum, total/max(1, len(weights)))
	distribution := NewDistribution(weights)
	parts, assigned := make([]int, len(weights)), 0
	for index, cumulative := range distribution.cumulative {
		parts[index] = int(math.Round(float64(total)*cumulative/distribution.Total())) - assigned
		assigned += parts[index]
	}
	for index := range parts {
		for parts[index] < minimum {
			parts[slices.Index(parts, slices.Max(parts))]--
			parts[index]++
		}
	}
	return parts
}

func computeZipfWeights(count int, skew float64) []float64 {
	weights := make([]float64, count)
	for rank := range weights {
		weights[rank] = math.Pow(float64(rank+1), -skew)
	}
	return weights
}

func mapWeights[T any](items []T, weigh func(T) float64) []float64 {
	weights := make([]float64, len(items))
	for index, item := range items {
		weights[index] = weigh(item)
	}
	return weights
}
