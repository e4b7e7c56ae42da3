package apiclient

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Search knows a blocked identity and another. A controller without routers stands for v0.4.1: it ignores the flag, and has the greater index.
func (f fakeConsole) Search(_ context.Context, request *apiv1.SearchRequest) (*apiv1.SearchResponse, error) {
	index, matches := uint64(2), []*apiv1.SearchMatch{{Name: "stolen", Flags: []string{"blocked"}}, {Name: "scanner"}}
	if isUpgraded := len(f.controller.routers) > 0; isUpgraded && request.Flag != "" {
		index, matches = 1, matches[:1]
	}
	return &apiv1.SearchResponse{Index: index, Groups: []*apiv1.SearchGroup{{Matches: matches}}}, nil
}

func TestSearchByFlagOmitsAnswerOfPreviousRelease(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		fakes[0].routers = []*apiv1.RouterStatus{{}}
		c, request := openConnectedClient(t, identityFile), &apiv1.SearchRequest{Flag: "blocked"}
		if matches := must(c.Search(t.Context(), request)).Groups[0].Matches; len(matches) != 1 {
			t.Errorf("matches = %v, expected only the blocked identity", matches)
		}
		fakes[0].routers = nil
		if _, err := c.Search(t.Context(), request); !errors.Is(err, apierror.Unavailable) || !strings.Contains(err.Error(), "v0.4.1") {
			t.Errorf("error = %v, expected UNAVAILABLE with the release", err)
		}
	})
}

func TestLoadNamesControllerOfPreviousRelease(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		_, identityFile := startFakes(t, 1)
		load := must(openConnectedClient(t, identityFile).GetLoad(t.Context(), &apiv1.GetLoadRequest{}))
		if len(load.Controllers) != 1 || !slices.ContainsFunc(load.Gaps, func(gap string) bool { return strings.Contains(gap, "v0.4.1") }) {
			t.Errorf("load = %v, expected one controller that answered, and a gap that names its release", load)
		}
	})
}
