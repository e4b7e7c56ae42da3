package lease

import (
	"errors"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
)

var defaultLimits = Limits{SessionTTL: DefaultLimit, MaxIsolation: DefaultLimit}

func TestCheck(t *testing.T) {
	statuses := []Status{
		{Ready: true, Quorum: true, AgeKnown: true},
		{Ready: true, AgeKnown: true, Age: 597*time.Second - 1},
		{Ready: true, AgeKnown: true, Age: 597 * time.Second},
		{Ready: true, AgeKnown: true, Age: 1194*time.Second - 1},
		{Ready: true, AgeKnown: true, Age: 1194 * time.Second},
		{Ready: true},
		{AgeKnown: true},
	}
	noQuorum, expired, notReady := apierror.NoQuorum, apierror.LeaseExpired, apierror.NotReady
	for operation, expectedErrors := range map[Operation][]error{
		Write:            {nil, noQuorum, noQuorum, noQuorum, noQuorum, noQuorum, noQuorum},
		LinearizableRead: {nil, noQuorum, noQuorum, noQuorum, noQuorum, noQuorum, noQuorum},
		Login:            {nil, nil, expired, expired, expired, expired, notReady},
		LocalRead:        {nil, nil, nil, nil, expired, expired, notReady},
		Dial:             {nil, nil, nil, nil, expired, expired, notReady},
		Bind:             {nil, nil, nil, nil, nil, nil, notReady},
		Maintain:         {nil, nil, nil, nil, nil, nil, notReady},
		Block:            {nil, nil, nil, nil, nil, nil, notReady},
		ClusterStatus:    {nil, nil, nil, nil, nil, nil, nil},
	} {
		for i, status := range statuses {
			if err := Check(operation, status, defaultLimits); !errors.Is(err, expectedErrors[i]) {
				t.Errorf("Check(operation=%d, %+v) = %v, expected %v", operation, status, err, expectedErrors[i])
			}
		}
	}
}

func TestStatusAt(t *testing.T) {
	origin, now := time.Unix(1e9, 0), clock.Instant(5*time.Second)
	clusterTime := origin.Add(5 * time.Second)
	for _, testCase := range []struct {
		name     string
		record   Record
		expected Status
	}{
		{"age is unknown without cluster time", Record{Ready: true, Renewed: true}, Status{Ready: true}},
		{"recent renewal reports quorum",
			Record{Ready: true, Renewed: true, RenewedAt: now.Add(-time.Second), TimeOrigin: origin},
			Status{Ready: true, Quorum: true, Age: time.Second, AgeKnown: true, ClusterTime: clusterTime}},
		{"resumed renewal reports no quorum",
			Record{Ready: true, Renewed: true, Resumed: true, RenewedAt: now, TimeOrigin: origin},
			Status{Ready: true, AgeKnown: true, ClusterTime: clusterTime}},
		{"old renewal reports no quorum",
			Record{Ready: true, Renewed: true, TimeOrigin: origin},
			Status{Ready: true, Age: 5 * time.Second, AgeKnown: true, ClusterTime: clusterTime}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			if status := testCase.record.StatusAt(now); status != testCase.expected {
				t.Errorf("status = %+v, expected %+v", status, testCase.expected)
			}
		})
	}
}

func TestLocalPathDoesNotAllocate(t *testing.T) {
	lease := New(clock.System{})
	lease.Store(Record{Ready: true, Renewed: true, RenewedAt: clock.System{}.Now(), TimeOrigin: time.Unix(1e9, 0)})
	allocationCount := testing.AllocsPerRun(100, func() {
		if err := Check(Login, lease.Status(), defaultLimits); err != nil {
			t.Fatal(err)
		}
	})
	if allocationCount != 0 {
		t.Errorf("allocationCount = %v, expected 0", allocationCount)
	}
}
