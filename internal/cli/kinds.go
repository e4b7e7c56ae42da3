package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/cli/output"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// listRequest holds the arguments of get.
type listRequest struct {
	*apiv1.ListRuntimeRequest
	// router applies to devices only.
	router string
	filter nodeFilter
}

type listFunc func(context.Context, *apiclient.Client, listRequest) (listing, error)

// kind is a KIND argument of get and delete.
type kind struct {
	singular, plural string
	// stored is unspecified for runtime state.
	stored apiv1.Kind
	header string
	// Either list or convertPage is set. convertPage is for a kind that has no runtime state.
	list        listFunc
	convertPage func(*apiv1.ListResponse) listing
}

var kinds = []kind{
	newStoredKind("identity", "identities", apiv1.Kind_KIND_IDENTITY, "NAME ATTRIBUTES ENROLLED ADMIN BLOCKED ROLE", (*apiv1.Object).GetIdentity,
		func(identity *apiv1.Identity) []any {
			return []any{identity.Name, identity.Attributes, len(identity.PublicKey) > 0, identity.GetAdmin(), identity.GetBlocked(), formatRole(identity)}
		}),
	newStoredKind("service", "services", apiv1.Kind_KIND_SERVICE, "NAME ATTRIBUTES ADDRESSES PORTS ADDRESSABLE", (*apiv1.Object).GetService,
		func(service *apiv1.Service) []any {
			return []any{service.Name, service.Attributes, service.Addresses, service.Ports, service.Addressable}
		}),
	newStoredKind("policy", "policies", apiv1.Kind_KIND_POLICY, "NAME ACTION IDENTITIES TARGETS", (*apiv1.Object).GetPolicy,
		func(policy *apiv1.Policy) []any {
			return []any{policy.Name, output.FormatEnum(policy.Action), formatSelector(policy.Identities), formatSelector(cmp.Or(policy.Services, policy.Routers))}
		}),
	{"router", "routers", apiv1.Kind_KIND_ROUTER, "NAME REGION TRANSIT ONLINE DRAINING ADDRESS DEVICES CIRCUITS VERSION CPU_PERCENT QUEUE_DELAY_MS STATE", listRouters, nil},
	{"device", "devices", apiv1.Kind_KIND_UNSPECIFIED, "NAME ONLINE ROUTERS SOURCE_ADDRESS VERSION LAST_SEEN", listDevices, nil},
	{"terminator", "terminators", apiv1.Kind_KIND_TERMINATOR, "NAME SERVICE ROUTER HOST ONLINE PROVISIONAL DISABLED CUT_OFF WEIGHT", listTerminators, nil},
	{"link", "links", apiv1.Kind_KIND_UNSPECIFIED, "NAME UP ROUND_TRIP", listLinks, nil},
	{"circuit", "circuits", apiv1.Kind_KIND_UNSPECIFIED, "ID SERVICE IDENTITY OWNER EPOCH PATH", listCircuits, nil},
	newStoredKind("host-setting", "host-settings", apiv1.Kind_KIND_HOST_SETTINGS, "NAME COST PRECEDENCE DISABLED WEIGHT", (*apiv1.Object).GetHostSettings,
		func(settings *apiv1.HostSettings) []any {
			return []any{settings.Name, settings.Cost, output.FormatEnum(settings.Precedence), settings.Disabled, max(settings.GetWeight(), 1)}
		}),
	newStoredKind("enrollment-key", "enrollment-keys", apiv1.Kind_KIND_ENROLLMENT_KEY, "NAME ATTRIBUTES USES MAX_USES EXPIRES ROUTER_REGION", (*apiv1.Object).GetEnrollmentKey,
		func(key *apiv1.EnrollmentKey) []any {
			maxUses := "unlimited"
			if key.MaxUses != 0 {
				maxUses = strconv.FormatUint(uint64(key.MaxUses), 10)
			}
			return []any{key.Name, key.Attributes, key.UseCount, maxUses, formatTime(key.ExpiryMs), key.Region}
		}),
	newStoredKind("enrollment-token", "enrollment-tokens", apiv1.Kind_KIND_ENROLLMENT_TOKEN, "NAME KIND TARGET USED CREATOR_ID EXPIRES", (*apiv1.Object).GetEnrollmentToken,
		func(token *apiv1.EnrollmentToken) []any {
			return []any{token.Name, output.FormatEnum(token.TargetKind), token.Target, len(token.RedeemedKey) > 0, token.Creator.GetId(), formatTime(token.ExpiryMs)}
		}),
	newStoredKind("oidc-provider", "oidc-providers", apiv1.Kind_KIND_OIDC_PROVIDER, "NAME ISSUER AUDIENCE", (*apiv1.Object).GetOidcProvider,
		func(provider *apiv1.OidcProvider) []any {
			return []any{provider.Name, provider.Issuer, provider.Audience}
		}),
}

func findKind(name string) (kind, error) {
	for _, kind := range kinds {
		if strings.EqualFold(name, kind.singular) || strings.EqualFold(name, kind.plural) {
			return kind, nil
		}
	}
	return kind{}, newUsageError("unknown KIND %q, expected one of: %s", name, strings.Join(listKindNames(), ", "))
}

func listKindNames() []string {
	names := make([]string, len(kinds))
	for index, kind := range kinds {
		names[index] = kind.plural
	}
	return names
}

func completeKind(_ *cobra.Command, arguments []string, _ string) ([]string, cobra.ShellCompDirective) {
	if len(arguments) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	return listKindNames(), cobra.ShellCompDirectiveNoFileComp
}

func newStoredKind[Item proto.Message](singular, plural string, stored apiv1.Kind, header string, getItem func(*apiv1.Object) Item, formatRow func(Item) []any) kind {
	return kind{singular, plural, stored, header, nil, func(page *apiv1.ListResponse) listing {
		items := make([]Item, len(page.Objects))
		for index, object := range page.Objects {
			items[index] = getItem(object)
		}
		return newListing(page.Index, items, formatRow).withTruncated(page.Truncated)
	}}
}

func (k kind) listStored(ctx context.Context, api *apiclient.Client, request listRequest) pageSource {
	return func(visit func(listing) error) error {
		stored := &apiv1.ListRequest{Kinds: []apiv1.Kind{k.stored}, Name: request.Name, Linearizable: request.Linearizable, Limit: request.Limit}
		return api.VisitPages(ctx, stored, func(page *apiv1.ListResponse) error { return visit(k.convertPage(page)) })
	}
}

func listRouters(ctx context.Context, api *apiclient.Client, request listRequest) (listing, error) {
	response, err := api.ListRouters(ctx, request.ListRuntimeRequest)
	routers := request.filter.selectRouters(response.GetRouters())
	result := newListing(response.GetIndex(), routers, func(status *apiv1.RouterStatus) []any {
		router := status.Router
		return []any{
			router.GetName(), router.GetRegion(), router.GetTransit(), status.Online, router.GetDraining(), status.Address, status.DeviceCount, status.CircuitCount, status.Version,
			status.CpuPercent, status.QueueDelayMs, status.State,
		}
	})
	// Configuration and presence form one flat item, so that every kind has a top-level name.
	for index, status := range routers {
		presence := proto.CloneOf(status)
		presence.Router = nil
		result.Items[index] = output.Object{status.Router, presence}
	}
	return result.withTruncated(response.GetTruncated()), err
}

// deviceItem is an item of `get devices`.
type deviceItem struct {
	Name          string   `json:"name"`
	Online        bool     `json:"online"`
	Routers       []string `json:"routers"`
	SourceAddress string   `json:"source_address"`
	Version       string   `json:"version"`
	// LastSeen is in RFC 3339 form, or empty if the device was never seen.
	LastSeen string `json:"last_seen"`
}

// MarshalJSON writes no routers as an empty list.
func (d deviceItem) MarshalJSON() ([]byte, error) {
	type plainItem deviceItem
	d.Routers = append([]string{}, d.Routers...)
	return json.Marshal(plainItem(d))
}

func listDevices(ctx context.Context, api *apiclient.Client, request listRequest) (listing, error) {
	response, err := api.ListDevices(ctx, &apiv1.ListDevicesRequest{Name: request.Name, Router: request.router, Linearizable: request.Linearizable, Limit: request.Limit},
		request.filter.attributes...)
	if err != nil {
		return listing{}, err
	}
	devices := request.filter.selectDevices(response.Devices)
	result := newListing(response.GetIndex(), devices, func(device *apiv1.DeviceStatus) []any {
		return []any{device.Name, device.Online, device.Routers, device.SourceAddress, device.Version, cmp.Or(formatTime(device.LastSeenMs), "never")}
	})
	for index, device := range devices {
		result.Items[index] = deviceItem{device.Name, device.Online, device.Routers, device.SourceAddress, device.Version, formatTime(device.LastSeenMs)}
	}
	return result.withTruncated(response.GetTruncated()), nil
}

func listTerminators(ctx context.Context, api *apiclient.Client, request listRequest) (listing, error) {
	response, err := api.ListTerminators(ctx, request.ListRuntimeRequest)
	return newListing(response.GetIndex(), response.GetTerminators(), func(status *apiv1.TerminatorStatus) []any {
		return []any{status.Name, status.Service, status.Router, cmp.Or(status.Host, status.Target, "forward"), status.Online, status.Provisional, status.Disabled, status.CutOff, status.Weight}
	}).withTruncated(response.GetTruncated()), err
}

func listLinks(ctx context.Context, api *apiclient.Client, request listRequest) (listing, error) {
	response, err := api.ListLinks(ctx, request.ListRuntimeRequest)
	return newListing(response.GetIndex(), response.GetLinks(), func(link *apiv1.LinkStatus) []any {
		return []any{link.Name, link.Up, time.Duration(link.RoundTripUs) * time.Microsecond}
	}).withTruncated(response.GetTruncated()), err
}

func listCircuits(ctx context.Context, api *apiclient.Client, request listRequest) (listing, error) {
	response, err := api.ListCircuits(ctx, request.ListRuntimeRequest)
	result := newListing(response.GetIndex(), response.GetCircuits(), func(circuit *apiv1.CircuitStatus) []any {
		return []any{circuit.Id, circuit.Service, circuit.Identity, circuit.Owner, circuit.Epoch, formatPath(circuit.Path)}
	}).withTruncated(response.GetTruncated())
	result.MissingOwners, result.UnansweredControllers = response.GetMissingOwners(), response.GetUnansweredControllers()
	return result, err
}

// formatRole returns "" for an identity with no role.
func formatRole(identity *apiv1.Identity) string {
	if role := max(identity.GetRole(), identity.MappedRole); role != apiv1.Role_ROLE_UNSPECIFIED {
		return output.FormatEnum(role)
	}
	return ""
}

func formatPath(routers []string) string { return strings.Join(routers, " > ") }

func formatSelector(selector *apiv1.Selector) string {
	switch {
	case selector.GetAll():
		return "all"
	case len(selector.GetAnyOf()) > 0:
		return "any_of:" + strings.Join(selector.AnyOf, ",")
	case len(selector.GetAllOf()) > 0:
		return "all_of:" + strings.Join(selector.AllOf, ",")
	}
	return "names:" + strings.Join(selector.GetNames(), ",")
}

// formatTime returns "" for 0, which means unknown.
func formatTime(unixMilliseconds int64) string {
	if unixMilliseconds == 0 {
		return ""
	}
	return time.UnixMilli(unixMilliseconds).UTC().Format(time.RFC3339)
}
