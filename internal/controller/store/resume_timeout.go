package store

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// validateResumeTimeout refuses less than the default, which a stream needs to survive the loss of its ingress.
func validateResumeTimeout(timeoutMs uint32) error {
	if timeout := time.Duration(timeoutMs) * time.Millisecond; timeout != 0 && (timeout < protocol.ResumeTimeout || timeout > protocol.MaxResumeTimeout) {
		return newInvalid("resume_timeout_ms=%d is not in %d..%d", timeoutMs, protocol.ResumeTimeout.Milliseconds(), protocol.MaxResumeTimeout.Milliseconds())
	}
	return nil
}

// checkResumeTimeoutSupported keeps resume_timeout_ms out of the log while a controller that does not know the field may apply it.
func (e *edit) checkResumeTimeoutSupported(service *apiv1.Service) error {
	if service.GetResumeTimeoutMs() != 0 && e.revision < Revision3 {
		return apierror.New(apierror.Conflict, "resume_timeout_ms needs every controller to be newer than v0.4.1: upgrade or remove the others first")
	}
	return nil
}
