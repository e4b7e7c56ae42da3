package dialer

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
)

func TestClassifyFailure(t *testing.T) {
	for name, testCase := range map[string]struct {
		open     failedOpen
		expected retryDecision
	}{
		"an abandoned dial ends": {
			failedOpen{err: apierror.Unavailable, source: sourceUnknown, isAbandoned: true}, retryDecision{action: retryNever}},
		"a silent listener is left": {
			failedOpen{err: apierror.Unavailable, source: sourceUnknown}, retryDecision{action: retryNextListener}},
		"an unreachable listener may return": {
			failedOpen{err: apierror.Unavailable, source: sourceUnknown, isListenerUnreachable: true}, retryDecision{action: retryReachableListener}},
		"a refusing listener is left": {
			failedOpen{err: apierror.Rejected, source: sourceListener}, retryDecision{action: retryNextListener}},
		"a refusing ingress has a newer offer": {
			failedOpen{err: apierror.Rejected}, retryDecision{action: retryAfterOffer}},
		"a shed dial waits for the level": {
			failedOpen{err: apierror.Overloaded, hasLevel: true}, retryDecision{action: retryAfterAdmission}},
		"a host's denial is final": {
			failedOpen{err: apierror.PermissionDenied, source: sourceListener}, retryDecision{action: retryNever}},
		"a host may lack a new destination": {
			failedOpen{err: apierror.PermissionDenied, source: sourceListener, mayLackRanges: true}, retryDecision{action: retryAfterRanges}},
		"an ingress's first denial is repeated": {
			failedOpen{err: apierror.PermissionDenied}, retryDecision{action: retryAfterOffer, isCachedDenial: true}},
		"its second is final": {
			failedOpen{err: apierror.PermissionDenied, denialCount: 1}, retryDecision{action: retryNever, isCachedDenial: true}},
		"its second waits for a search": {
			failedOpen{err: apierror.PermissionDenied, denialCount: 1, awaitsSearch: true}, retryDecision{action: retryNextRouter, isCachedDenial: true}},
		"a refused token is replaced": {
			failedOpen{err: apierror.Unauthenticated, source: sourceListener}, retryDecision{action: retryAfterOffer, isCachedDenial: true, needsLogin: true}},
		"a host fetches an unknown key itself": {
			failedOpen{err: apierror.UnknownKey, source: sourceListener, denialCount: 2}, retryDecision{action: retryAfterOffer, isCachedDenial: true}},
		"a key that stays unknown may be removed": {
			failedOpen{err: apierror.UnknownKey, source: sourceListener, denialCount: 3}, retryDecision{action: retryAfterOffer, isCachedDenial: true, needsLogin: true}},
	} {
		t.Run(name, func(t *testing.T) {
			if actual := classifyFailure(testCase.open); actual != testCase.expected {
				t.Errorf("decision = %+v, expected %+v", actual, testCase.expected)
			}
		})
	}
}
