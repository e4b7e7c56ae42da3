package apicodec

import "github.com/wirrin-logistics/holdfast/internal/api/apierror"

// MaxApplyRequestSize bounds an encoded ApplyRequest, in bytes.
const MaxApplyRequestSize = 64 << 20

// CheckRequestSize refuses a request of more than maxSize bytes.
func CheckRequestSize(size, maxSize int64) error {
	if size > maxSize {
		return apierror.New(apierror.InvalidArgument, "the request has %d bytes, expected at most %d", size, maxSize)
	}
	return nil
}

// Lengths of the lists of ConsoleService.ListEvents and ListCallers.
const (
	DefaultEventLimit  = 50
	DefaultCallerLimit = 100
	MaxCallerLimit     = 20_000
)

// DryRunHeader tells a controller without quorum to read a large Apply request, because it is a dry run.
const DryRunHeader = "Holdfast-Dry-Run"

// RenewHeader is set in a response to a caller whose certificate is due for renewal.
const RenewHeader = "Holdfast-Renew-Certificate"
