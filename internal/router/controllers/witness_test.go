package controllers

import (
	"slices"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestWitnessReportsOnlyVotingCountersOfTheirSender(t *testing.T) {
	var witness Witness
	for _, counter := range []*wirev1.DiskCounter{
		{ControllerId: 1, Counter: 5, Voting: true}, {ControllerId: 1, Counter: 9}, {ControllerId: 2, Counter: 7, Voting: true},
	} {
		witness.ObserveStatus(1, &wirev1.Status{DiskCounter: counter}, 1)
	}
	first, second := witness.BuildReport(1, nil, nil, 1), witness.BuildReport(2, nil, nil, 1)
	if first.VotingCounter.GetCounter() != 5 || second.VotingCounter != nil || first.LeaseAgeMs != nil {
		t.Errorf("reports = %v and %v, expected counter=5, no counter, and no lease age", first, second)
	}
}

func TestWitnessReportsTheLeastLeaseAge(t *testing.T) {
	var witness Witness
	now := clock.Instant(time.Hour)
	witness.ObserveStatus(1, &wirev1.Status{Ready: true, AgeMs: 300}, now)
	witness.ObserveStatus(2, &wirev1.Status{Ready: true, AgeMs: 60_000}, now)
	witness.ObserveStatus(3, &wirev1.Status{Ready: true, AgeMs: -1}, now)
	if ageMs := witness.BuildReport(2, nil, nil, now.Add(time.Second)).GetLeaseAgeMs(); ageMs != 1300 {
		t.Errorf("lease_age_ms = %d, expected 1300", ageMs)
	}
}

func TestWitnessTimeFallsOnlyAfterConfirmation(t *testing.T) {
	const originMs, regressionMs = 1_800_000_000_000, 600_000
	for _, testCase := range []struct {
		name             string
		ageMs            int64
		duration         time.Duration
		expectedOffsetMs int64
	}{
		{"ignores a controller that resumes from a pause", 0, maxCurrentLeaseAge, 0},
		{"ignores a controller without quorum", 5000, time.Minute, 0},
		{"follows a cluster with quorum", 0, regressionConfirmation, -regressionMs},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var witness Witness
			now := clock.Instant(time.Hour)
			observeTime := func(offsetMs, ageMs int64) {
				beacon := &wirev1.Beacon{TimeMs: originMs + time.Duration(now).Milliseconds() + offsetMs}
				witness.ObserveStatus(1, &wirev1.Status{Ready: true, AgeMs: ageMs, Beacon: beacon}, now)
			}
			observeTime(0, 0)
			for end := now.Add(testCase.duration); now <= end; now = now.Add(500 * time.Millisecond) {
				observeTime(-regressionMs, testCase.ageMs)
			}
			offsetMs := witness.BuildReport(1, nil, nil, now).TimeMs - originMs - time.Duration(now).Milliseconds()
			if offsetMs != testCase.expectedOffsetMs {
				t.Errorf("offset = %d ms, expected %d", offsetMs, testCase.expectedOffsetMs)
			}
		})
	}
}

func TestWitnessReportsAMajorityWithAnOldLease(t *testing.T) {
	var witness Witness
	now := clock.Instant(time.Hour)
	for id, hasMajority := range map[ids.Controller]bool{1: true, 2: true, 4: false} {
		witness.ObserveStatus(id, &wirev1.Status{Ready: true, AgeMs: 60_000, HasMajority: hasMajority}, now)
	}
	for silence, expected := range map[time.Duration][]uint32{4 * time.Second: {1, 2}, 5 * time.Second: nil} {
		if actual := witness.BuildReport(4, nil, nil, now.Add(silence)).MajorityControllerIds; !slices.Equal(actual, expected) {
			t.Errorf("silence=%s: majority_controller_ids = %v, expected %v", silence, actual, expected)
		}
	}
}
