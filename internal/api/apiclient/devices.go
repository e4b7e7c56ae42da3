package apiclient

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/auth/token"
	"github.com/wirrin-logistics/holdfast/internal/container/ordered"
	"github.com/wirrin-logistics/holdfast/internal/policy"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// deviceKey keeps the presence of a deleted or rekeyed identity from its successor.
type deviceKey struct {
	name      string
	keyPrefix uint64
}

// presenceTable holds the newest knowledge of each device.
type presenceTable map[deviceKey]*apiv1.DeviceStatus

func (t presenceTable) addDevice(device *apiv1.DeviceStatus) {
	key := deviceKey{device.Name, device.KeyPrefix}
	if held := t[key]; held == nil || cmp.Or(cmp.Compare(device.ObservedMs, held.ObservedMs), ordered.CompareBools(device.Online, held.Online)) > 0 {
		t[key] = device
	}
}

// ListDevices returns up to request.Limit identities of one snapshot, or all if that is 0. Each has
// the newest presence that a reachable controller knows. It omits those that lack one of sortedAttributes, which requires request.Limit 0.
func (c *Client) ListDevices(ctx context.Context, request *apiv1.ListDevicesRequest, sortedAttributes ...string) (*apiv1.ListDevicesResponse, error) {
	pages, err := c.readDevicePages(ctx, request)
	if err != nil {
		return nil, err
	}
	if pages.hasMixedIndexes || len(sortedAttributes) > 0 {
		listed, err := c.List(ctx, &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_IDENTITY}, Name: request.Name, After: request.After, MinIndex: pages.index})
		if err != nil {
			return nil, err
		}
		pages.index, pages.keys = listed.Index, nil
		for _, object := range listed.Objects {
			if identity := object.GetIdentity(); isWithinPage(identity.Name, pages.lastName) && policy.ContainsAll(identity.Attributes, sortedAttributes) {
				pages.keys = append(pages.keys, deviceKey{identity.Name, token.KeyPrefix(identity.PublicKey)})
			}
		}
	}
	slices.SortFunc(pages.keys, func(a, b deviceKey) int { return strings.Compare(a.name, b.name) })
	response := &apiv1.ListDevicesResponse{Index: pages.index, Truncated: pages.lastName != ""}
	for _, key := range pages.keys {
		if device := pages.presence[key]; device != nil {
			response.Devices = append(response.Devices, device)
		} else if request.Router == "" {
			response.Devices = append(response.Devices, &apiv1.DeviceStatus{Name: key.name, KeyPrefix: key.keyPrefix})
		}
	}
	if limit := int(request.Limit); limit > 0 && len(response.Devices) > limit {
		response.Devices, response.Truncated = response.Devices[:limit], true
	}
	c.ObserveIndex(response.Index)
	return response, nil
}

// devicePages accumulates the pages of all reachable controllers.
type devicePages struct {
	presence presenceTable
	// keys are identities at index, unless hasMixedIndexes.
	keys            []deviceKey
	index           uint64
	hasMixedIndexes bool
	// lastName ends the range that every controller has listed. It is empty if there are no more pages.
	lastName string
}

func isWithinPage(name, lastName string) bool { return lastName == "" || name <= lastName }

func (c *Client) readDevicePages(ctx context.Context, request *apiv1.ListDevicesRequest) (*devicePages, error) {
	pages := &devicePages{presence: presenceTable{}, lastName: request.After}
	for {
		next := proto.CloneOf(request)
		next.After, next.MinIndex = pages.lastName, max(request.MinIndex, c.Index())
		responses, err := gatherIndexed(ctx, c, selectReadPolicy(request.Linearizable), func(ctx context.Context, e *endpoint) (*apiv1.ListDevicesResponse, error) {
			return e.runtime.ListDevices(ctx, next)
		})
		if err != nil {
			return nil, err
		}
		pages.addResponses(responses, request.Router != "")
		if pages.lastName == "" || request.Limit > 0 && len(pages.keys) >= int(request.Limit) {
			return pages, nil
		}
	}
}

// addResponses takes the answers to one request, newest first. If presence has filtered them, the newest may lack an identity that exists.
func (p *devicePages) addResponses(responses []*apiv1.ListDevicesResponse, isFiltered bool) {
	newestIndex := responses[0].Index
	p.hasMixedIndexes = p.hasMixedIndexes || p.index != 0 && p.index != newestIndex
	p.index, p.lastName = max(p.index, newestIndex), ""
	for _, response := range responses {
		if count := len(response.Devices); response.Truncated && count > 0 && isWithinPage(response.Devices[count-1].Name, p.lastName) {
			p.lastName = response.Devices[count-1].Name
		}
	}
	isListed := map[string]bool{}
	for _, response := range responses {
		for _, device := range response.Devices {
			p.presence.addDevice(device)
			if isNewest := response.Index == newestIndex; !isListed[device.Name] && isWithinPage(device.Name, p.lastName) && (isNewest || isFiltered) {
				isListed[device.Name] = true
				p.keys = append(p.keys, deviceKey{device.Name, device.KeyPrefix})
				p.hasMixedIndexes = p.hasMixedIndexes || !isNewest
			}
		}
	}
}
