package apiclient

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// ListDevices returns pages of two.
func (f *fakeController) ListDevices(_ context.Context, request *apiv1.ListDevicesRequest) (*apiv1.ListDevicesResponse, error) {
	index, err := f.handleRequest("", request.MinIndex)
	devices := slices.DeleteFunc(slices.Clone(f.devices[index]), func(device *apiv1.DeviceStatus) bool {
		return device.Name <= request.After || request.Router != "" && !device.Online
	})
	return &apiv1.ListDevicesResponse{Index: index, Devices: devices[:min(len(devices), 2)], Truncated: len(devices) > 2}, err
}

func (f *fakeController) ListRouters(_ context.Context, request *apiv1.ListRuntimeRequest) (*apiv1.ListRoutersResponse, error) {
	index, err := f.handleRequest("", request.MinIndex)
	return &apiv1.ListRoutersResponse{Index: index, Routers: f.routers}, err
}

func (f *fakeController) Explain(_ context.Context, request *apiv1.ExplainRequest) (*apiv1.ExplainResponse, error) {
	response := f.explanation.CloneVT()
	if len(request.HeardRouters) > 0 {
		response.NextStep = strings.Join(request.HeardRouters, ",")
	}
	response.UnreachableServices = slices.DeleteFunc(response.UnreachableServices, func(name string) bool { return slices.Contains(request.HostedServices, name) })
	return response, nil
}

// openConnectedClient returns a client that asks the first controller first.
func openConnectedClient(t *testing.T, identityFile string) *Client {
	c := openClient(t, identityFile)
	connectAll(c)
	c.pool.preferred.Store(c.pool.listEndpoints()[0])
	return c
}

func requireDevices(t *testing.T, c *Client, router string, expectedIndex uint64, expected ...string) {
	t.Helper()
	response := must(c.ListDevices(t.Context(), &apiv1.ListDevicesRequest{Router: router}))
	var listed []string
	for _, device := range response.Devices {
		listed = append(listed, device.Name+map[bool]string{true: " online"}[device.Online])
	}
	if response.Index != expectedIndex || !slices.Equal(listed, expected) {
		t.Errorf("router=%q: devices=%q at index=%d, expected %q at %d", router, listed, response.Index, expected, expectedIndex)
	}
}

func TestStaleControllerAddsOnlyPresenceToDevices(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		fakes[0].devices = map[uint64][]*apiv1.DeviceStatus{1: {{Name: "deleted", Online: true}, {Name: "kept", Online: true}, {Name: "rekeyed", KeyPrefix: 1, Online: true}}}
		fakes[1].devices = map[uint64][]*apiv1.DeviceStatus{2: {{Name: "kept"}, {Name: "new"}, {Name: "rekeyed"}}}
		fakes[1].setResult(2, nil)
		c := openConnectedClient(t, identityFile)
		requireDevices(t, c, "", 2, "kept online", "new", "rekeyed")
		requireDevices(t, c, "edge", 2, "kept online")
		fakes[1].setResult(0, apierror.New(apierror.NotFound, "deleted").WithIndex(3))
		if _, err := c.ListDevices(t.Context(), &apiv1.ListDevicesRequest{Name: "deleted"}); !errors.Is(err, apierror.NotFound) || c.Index() != 3 {
			t.Errorf("error = %v and index=%d, expected NOT_FOUND and 3", err, c.Index())
		}
	})
}

func TestDevicePagesShowOneSnapshot(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 1)
		fakes[0].devices = map[uint64][]*apiv1.DeviceStatus{
			1: {{Name: "b"}, {Name: "c", Online: true}, {Name: "d"}},
			2: {{Name: "a"}, {Name: "c", Online: true}, {Name: "d"}, {Name: "z"}},
		}
		fakes[0].setAnswer(func() (uint64, error) {
			fakes[0].setResult(2, nil)
			return 1, nil
		})
		requireDevices(t, openClient(t, identityFile), "", 2, "a", "c online", "d", "z")
	})
}

func TestDeviceAttributesAreThoseOfTheListedIndex(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 1)
		fakes[0].devices = map[uint64][]*apiv1.DeviceStatus{1: {{Name: "before"}}, 2: {{Name: "after"}}}
		fakes[0].setAnswer(func() (uint64, error) {
			fakes[0].setResult(2, nil)
			return 1, nil
		})
		c := openClient(t, identityFile)
		if listed := must(c.ListDevices(t.Context(), &apiv1.ListDevicesRequest{}, "fleet")); listed.Index != 2 || len(listed.Devices) != 1 || listed.Devices[0].Name != "after" {
			t.Errorf("list = %v, expected the device of index=2", listed)
		}
		if listed := must(c.ListDevices(t.Context(), &apiv1.ListDevicesRequest{}, "other")); len(listed.Devices) > 0 {
			t.Errorf("list = %v for an unused attribute, expected no device", listed)
		}
	})
}

func TestStaleAnswerCountsOnlyWithTheNewestConfiguration(t *testing.T) {
	for cause, expectedIndex := range map[string]uint64{"unknown_identity": 2, "no_policy": 2, "host_down": 2, "offline": 1} {
		t.Run(cause, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				fakes, identityFile := startFakes(t, 2)
				fakes[0].explanation = &apiv1.ExplainResponse{Index: 1, Device: &apiv1.DeviceStatus{Online: true}}
				fakes[1].explanation = &apiv1.ExplainResponse{Index: 2, Steps: []*apiv1.ExplainStep{{Cause: cause}}}
				fakes[0].routers = []*apiv1.RouterStatus{{Router: &apiv1.Router{Name: "offline"}, Online: true}}
				fakes[1].routers = []*apiv1.RouterStatus{{Router: &apiv1.Router{Name: cause}}}
				fakes[0].setResult(1, nil)
				fakes[1].setResult(2, nil)
				c := openConnectedClient(t, identityFile)
				routers, explanation := must(c.ListRouters(t.Context(), &apiv1.ListRuntimeRequest{})), must(c.Explain(t.Context(), "laptop", "app"))
				if explanation.Index != expectedIndex || routers.Index != expectedIndex {
					t.Errorf("explanation from index=%d and routers from index=%d, expected %d", explanation.Index, routers.Index, expectedIndex)
				}
			})
		})
	}
}

func TestLinearizableRuntimeReadHasADeadline(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 2)
		fakes[0].setResult(0, apierror.NoQuorum)
		fakes[1].setAnswer(func() (uint64, error) {
			fakes[1].silent.Store(true)
			return 0, apierror.NoQuorum
		})
		c, start := openConnectedClient(t, identityFile), time.Now()
		if _, err := c.ListRouters(t.Context(), &apiv1.ListRuntimeRequest{Linearizable: true}); !errors.Is(err, apierror.NoQuorum) || time.Since(start) >= time.Second {
			t.Errorf("error = %v after %s, expected NO_QUORUM within a second", err, time.Since(start))
		}
	})
}

func TestOneControllersFailureIsNotFinal(t *testing.T) {
	for name, testCase := range map[string]struct {
		err   error
		delay time.Duration
	}{
		"late STALE_REPLICA":       {apierror.StaleReplica, retryWindow},
		"denial at an older index": {apierror.New(apierror.PermissionDenied, "no role").WithIndex(1), 0},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				fakes, identityFile := startFakes(t, 2)
				for _, fake := range fakes {
					fake.setAnswer(func() (uint64, error) {
						fakes[0].setResult(2, nil)
						fakes[1].setResult(2, nil)
						fake.setResult(0, testCase.err)
						time.Sleep(testCase.delay)
						return 0, testCase.err
					})
				}
				if _, err := openConnectedClient(t, identityFile).List(t.Context(), &apiv1.ListRequest{}); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestLateNoQuorumYieldsOnlyToAProofOfQuorum(t *testing.T) {
	for leaseAgeMs, expected := range map[string]apierror.Code{"0": 0, "5000": apierror.NoQuorum} {
		t.Run("lease_age_ms="+leaseAgeMs, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				fakes, identityFile := startFakes(t, 2)
				c := openConnectedClient(t, identityFile)
				for _, fake := range fakes {
					fake.leaseAgeMs.Store(&leaseAgeMs)
					fake.setAnswer(func() (uint64, error) {
						fakes[0].setResult(2, nil)
						fakes[1].setResult(2, nil)
						time.Sleep(quorumWindow)
						return 0, apierror.NoQuorum
					})
				}
				if _, err := c.Apply(t.Context(), &apiv1.ApplyRequest{}); apierror.CodeOf(err) != expected {
					t.Errorf("error = %v, expected %v", err, expected)
				}
			})
		})
	}
}

func (fakeDirectory) ListServices(_ context.Context, request *apiv1.ListServicesRequest) (*apiv1.ListServicesResponse, error) {
	if request.Linearizable {
		return &apiv1.ListServicesResponse{Index: 12}, nil
	}
	return &apiv1.ListServicesResponse{Index: 1}, nil
}

func TestLostIndexRefusesLocalReadsUntilRestored(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		_, identityFile := startFakes(t, 1)
		c := openClient(t, identityFile)
		c.ObserveIndex(9)
		for _, path := range []string{c.state.path, c.state.path + stateCopySuffix} {
			if err := os.Truncate(path, 10); err != nil {
				t.Fatal(err)
			}
		}
		// The second round reads files that the first has rewritten.
		for range 2 {
			c = must(Open(identityFile, Options{Network: memoryNetwork{}}))
			// Close reports the damage.
			defer c.Close()
			_, listError := c.List(t.Context(), &apiv1.ListRequest{})
			_, gatherError := c.ListCircuits(t.Context(), &apiv1.ListRuntimeRequest{})
			for _, err := range []error{listError, gatherError} {
				if err == nil || !strings.Contains(err.Error(), c.state.path) {
					t.Errorf("error = %v, expected a refusal that names %s", err, c.state.path)
				}
			}
			c.ObserveIndex(2)
		}
		c.restoreIndex(t.Context())
		if restored := openClient(t, identityFile); restored.Index() != 12 || restored.state.checkIndex() != nil {
			t.Errorf("record=%+v, expected index=12 and is_index_lost=false", restored.state.record)
		}
	})
}

func TestDamagedStateIsReadFromItsCopy(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		fakes, identityFile := startFakes(t, 1)
		fakes[0].setResult(0, apierror.OutcomeUnknown)
		c := openClient(t, identityFile)
		c.ObserveIndex(9)
		requireWriteCode(t, c, "a", apierror.OutcomeUnknown)
		content := must(os.ReadFile(c.state.path))
		for _, damaged := range [][]byte{nil, content[:10], bytes.Replace(content, []byte(`"index":9`), []byte(`"index":1`), 1)} {
			if err := os.WriteFile(c.state.path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if loaded := loadState(identityFile, c.Credentials().ClusterID); loaded.readIndex() != 9 || !loaded.isUnknown("a") {
				t.Errorf("content=%q: record=%+v, expected index=9 and request a", damaged, loaded.record)
			}
		}
		c.ObserveIndex(10)
		if repaired := openClient(t, identityFile); repaired.Index() != 10 || !repaired.state.isUnknown("a") {
			t.Errorf("record=%+v after an update, expected index=10 and request a", repaired.state.record)
		}
	})
}
