package testcluster

import (
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/sdk"
)

// NewClient returns an SDK client for credentials, which the caller must close.
func NewClient(t testing.TB, credentials *pki.Credentials, options ...sdk.Option) *sdk.Client {
	t.Helper()
	client, err := sdk.New(credentials.Encode(), options...)
	if err != nil {
		t.Fatal(err)
	}
	return client
}
