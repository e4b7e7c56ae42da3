package apiclient

import (
	"context"
	"slices"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/proto/holdfast/v1/apiv1connect"
)

// fakeDirectory lists its controller and one more, which is replaced at index 10.
type fakeDirectory struct {
	apiv1connect.UnimplementedDeviceServiceHandler
	controller *fakeController
}

func (f fakeDirectory) GetDirectory(_ context.Context, request *apiv1.GetDirectoryRequest) (*apiv1.Directory, error) {
	index, err := f.controller.handleRequest("", request.MinIndex)
	directory := &apiv1.Directory{Index: index, Controllers: []string{f.controller.address, "added:1"}}
	if index < 10 {
		directory.Controllers[1] = "removed:1"
	}
	return directory, err
}

func TestStaleDirectoryErasesNoController(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 1)
		for _, index := range []uint64{10, 5} {
			fakes[0].setResult(index, nil)
			// A pinned client dials no other address.
			c := must(Open(identityFile, Options{Controller: fakes[0].address, Network: memoryNetwork{}}))
			if err := c.RefreshControllers(t.Context()); err != nil {
				t.Fatal(err)
			}
			refreshed := must(c.RefreshDirectory(t.Context()))
			_ = c.Close()
			if stored := must(pki.LoadCredentials(identityFile)); !slices.Contains(stored.Controllers, "added:1") || !slices.Contains(refreshed.Controllers, "added:1") {
				t.Errorf("after a directory at index=%d: stored = %v, returned = %v, expected added:1", index, stored.Controllers, refreshed.Controllers)
			}
		}
	})
}
