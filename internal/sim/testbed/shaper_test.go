package testbed

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestShaperDelaysAndDropsTheTail(t *testing.T) {
	// A full packet takes 1 ms.
	conditions := LineConditions{BitsPerSecond: 12e6, RoundTrip: 20 * time.Millisecond, Queue: 10 * time.Millisecond}
	direction, now := shaper{conditions: conditions, random: rand.New(rand.NewPCG(1, 1))}, time.Unix(100, 0)
	for index := range 20 {
		arrivalAt, isDelivered := direction.schedulePacket(now, lineMTU)
		if expected := index <= 10; isDelivered != expected {
			t.Fatalf("packet %d: delivered=%t, expected %t", index, isDelivered, expected)
		}
		if expected := time.Duration(index+11) * time.Millisecond; isDelivered && arrivalAt.Sub(now) != expected {
			t.Errorf("packet %d: delay=%s, expected %s", index, arrivalAt.Sub(now), expected)
		}
	}
}

func TestShaperLosesTheStatedShare(t *testing.T) {
	direction := shaper{conditions: LineConditions{BitsPerSecond: 12e6, Loss: 0.1}, random: rand.New(rand.NewPCG(1, 1))}
	lostCount := 0
	for index := range 10_000 {
		if _, isDelivered := direction.schedulePacket(time.Unix(int64(index+1), 0), lineMTU); !isDelivered {
			lostCount++
		}
	}
	if lostCount < 900 || lostCount > 1100 {
		t.Errorf("lost %d of 10000 packets, expected about 1000", lostCount)
	}
}

func TestShaperLosesInBurstsAndJittersInOrder(t *testing.T) {
	conditions := LineConditions{BitsPerSecond: 1e9, Loss: 0.05, LossBurst: 50 * time.Millisecond, Jitter: 10 * time.Millisecond}
	direction := &shaper{conditions: conditions, random: rand.New(rand.NewPCG(1, 1))}
	const packetCount = 1_000_000
	var lostCount, burstCount int
	var totalDelay time.Duration
	var lastArrivalAt time.Time
	wasDelivered := true
	for index := range packetCount {
		now := time.Unix(0, 0).Add(time.Duration(index) * time.Millisecond)
		arrivalAt, isDelivered := direction.schedulePacket(now, 100)
		if arrivalAt.Before(lastArrivalAt) {
			t.Fatalf("packet index=%d overtakes its predecessor", index)
		}
		if !isDelivered {
			lostCount++
		}
		if wasDelivered && !isDelivered {
			burstCount++
		}
		totalDelay, lastArrivalAt, wasDelivered = totalDelay+arrivalAt.Sub(now), arrivalAt, isDelivered
	}
	if lostCount < 45_000 || lostCount > 55_000 || burstCount < 900 || burstCount > 1100 {
		t.Errorf("lost_count=%d burst_count=%d, expected about 50000 and 1000", lostCount, burstCount)
	}
	if meanDelay := totalDelay / packetCount; meanDelay < conditions.Jitter || meanDelay > 2*conditions.Jitter {
		t.Errorf("mean_delay=%s, expected 1 to 2 times jitter=%s", meanDelay, conditions.Jitter)
	}
}
