package client

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

func TestDenialIsNotFinalWhileTheIndexIsLost(t *testing.T) {
	for name, testCase := range map[string]struct {
		isDenied func(*wirev1.DeviceMessage) bool
		leaseAge time.Duration
		expected apierror.Code
	}{
		"login":                             {isLogin, 0, apierror.Unavailable},
		"dial after a login without quorum": {isResolve, time.Minute, apierror.Unavailable},
		"dial after a login with quorum":    {isResolve, time.Second, apierror.PermissionDenied},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTestNetwork(t, lan)
			n.leaseAge = testCase.leaseAge
			n.answerWith(testCase.isDenied, func() error { return apierror.New(apierror.PermissionDenied, "scripted").WithIndex(n.index) })
			_, _, err := n.newDevice(func(config *Config) { config.IsIndexLost = true }).tryDial("")
			if !errors.Is(err, testCase.expected) || !strings.Contains(err.Error(), "scripted") {
				t.Errorf("error=%v, expected %v with the text of the denial", err, testCase.expected)
			}
		})
	}
}
