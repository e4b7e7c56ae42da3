package diagnosis

import (
	"strings"
	"testing"

	"github.com/wirrin-logistics/holdfast/internal/controller/routing"
	"github.com/wirrin-logistics/holdfast/internal/ids"
)

func TestUpgradeWarningNamesConnectedRoutersWithoutFeed(t *testing.T) {
	for _, testCase := range []struct {
		name                string
		previousRouters     []ids.Router
		previousControllers []string
		expectedPrefix      string
		expectedSuffix      string
	}{
		{"two controllers are left", []ids.Router{siteRouter}, []string{"c4", "c5"}, "", ""},
		{"one controller is left", []ids.Router{siteRouter}, []string{"c5"}, "1 router ", "c5: upgrade router site before that controller"},
		{"no controller is left", []ids.Router{siteRouter, transitRouter, hostRouter}, nil, "2 routers ", "upgrade routers core, site"},
		{"only a disconnected router is left", []ids.Router{hostRouter}, nil, "", ""},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			w := newWorld(t)
			view := NewView("c1", w.state, w, w.devices, w.nowMs)
			for _, id := range testCase.previousRouters {
				view.Routers[id] = routing.RouterStatus{ID: id, Connected: id != hostRouter, LacksFeed: true}
			}
			warning := view.DescribeUpgradeOrder(testCase.previousControllers)
			isExpected := strings.HasPrefix(warning, testCase.expectedPrefix) && strings.HasSuffix(warning, testCase.expectedSuffix)
			if !isExpected || (warning == "") != (testCase.expectedPrefix == "") {
				t.Errorf("warning=%q, expected prefix=%q suffix=%q", warning, testCase.expectedPrefix, testCase.expectedSuffix)
			}
		})
	}
}
