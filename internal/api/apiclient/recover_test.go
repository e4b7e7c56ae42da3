package apiclient

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

func TestInterruptedRecoveryHasUnknownOutcome(t *testing.T) {
	dataDirectory := t.TempDir()
	if _, err := Recover(t.Context(), dataDirectory, &apiv1.RecoverRequest{}); !errors.Is(err, apierror.Unavailable) {
		t.Errorf("error = %v with no controller, expected UNAVAILABLE", err)
	}
	listener, err := apicodec.ListenLocalSocket(dataDirectory)
	if err != nil {
		t.Fatal(err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		interrupt()
		<-t.Context().Done()
	})}
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	if _, err := Recover(ctx, dataDirectory, &apiv1.RecoverRequest{}); !errors.Is(err, apierror.OutcomeUnknown) {
		t.Errorf("error = %v after an interruption, expected OUTCOME_UNKNOWN", err)
	}
}
