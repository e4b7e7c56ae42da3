package store

import (
	"errors"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func newResumableService(timeoutMs uint32) *apiv1.Transaction {
	return Put(&apiv1.Service{Name: "ssh", ResumeTimeoutMs: timeoutMs})
}

func TestResumeTimeoutHasLimits(t *testing.T) {
	f := newWarehouse(t)
	f.apply(BuildActivation())
	f.expectRefusal(newResumableService(25_999), apierror.InvalidArgument, "resume_timeout_ms=25999 is not in 26000..3600000")
	f.expectRefusal(newResumableService(3_600_001), apierror.InvalidArgument, "resume_timeout_ms=3600001")
	for _, timeoutMs := range []uint32{26_000, 3_600_000, 0} {
		f.apply(newResumableService(timeoutMs))
	}
}

func TestResumeTimeoutEntersNoLogOfAnEarlierRelease(t *testing.T) {
	f, put := newWarehouse(t), newResumableService(60_000)
	if err := f.PrepareTransaction(put); !f.NeedsPreparation(put) || !errors.Is(err, apierror.Conflict) {
		t.Errorf("error = %v, expected CONFLICT from a required preparation", err)
	}
}
