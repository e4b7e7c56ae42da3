package routerselect

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/client/reconcile"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
	"google.golang.org/protobuf/proto"
)

const (
	// A controller is asked directly every 1 to 24 hours, because a router cannot vouch for roots.
	maxDirectoryAge = 24 * time.Hour
	// maxSearchInterval is the longest time between two lookups of a device that knows only one permitted router.
	maxSearchInterval = 10 * time.Minute
	// maxControllerCount bounds the addresses that routers can add.
	maxControllerCount = 32
	// maxKeptRouterCount bounds the known routers that a search keeps although its answer omits them.
	maxKeptRouterCount = 64
)

// directory keeps the addresses in the credentials current. It asks through the
// ingress when that announces a change, and a controller when no router helps.
type directory struct {
	// digest is the last one announced, and lookedUpDigest the last that the credentials reflect.
	digest, lookedUpDigest uint64
	lookup                 reconcile.Retry
	// searchAt is when the device next asks for other routers, or 0.
	searchAt clock.Instant
	// lookedUpAt is when the last answered lookup was sent, or 0.
	lookedUpAt clock.Instant
	// relayedIndex is that of the last directory that a router has relayed.
	relayedIndex uint64

	// fetchAt is the next periodic fetch on Loop.Clock.
	fetchAt clock.Instant
	fetch   reconcile.Retry
	// fetchedNames holds the names that the last fetch asked for, at fetchedAt.
	fetchedNames []string
	fetchedAt    clock.Instant
}

func (d *directory) observeDigest(s *Selector, now clock.Instant, digest uint64) {
	if d.digest == 0 && !s.config.IsSaved {
		d.lookedUpDigest = digest
	} else if d.digest == d.lookedUpDigest && digest != d.digest {
		d.postponeLookup(s, now)
	}
	d.digest = cmp.Or(digest, d.digest)
}

// postponeLookup spreads the devices that learn of a changed address together, as a backoff would.
func (d *directory) postponeLookup(s *Selector, now clock.Instant) {
	d.lookup.BackgroundAt = now.Add(s.DrawDuration(reconcile.MaxRetryDelay, 0.1, 1))
}

// scheduleSearch follows a new refusal of a router, since the policy edit may have permitted another. One edit may
// concern every device.
func (d *directory) scheduleSearch(s *Selector, now clock.Instant) {
	d.searchAt = now.Add(s.DrawDuration(reconcile.MaxRetryDelay, 0.1, 1))
}

func (d *directory) postponeFetch(s *Selector) {
	d.fetchAt = s.Clock.Now().Add(s.DrawDuration(maxDirectoryAge, 1.0/24, 1))
}

func (d *directory) reconcile(s *Selector, now clock.Instant) {
	names := s.listNames()
	if digest := d.digest; s.ingress != nil && (digest != d.lookedUpDigest || d.needsOtherRouter(s, now)) && d.lookup.IsDue(s.Loop, now, false) {
		message := &wirev1.DeviceMessage{Body: &wirev1.DeviceMessage_Lookup{Lookup: &wirev1.LookupRequest{Directory: true, Routers: names}}}
		searchAt, sentAt := d.searchAt, now
		isSearch := searchAt != 0 && digest == d.lookedUpDigest
		s.ingress.SendRequest(now, &d.lookup, message, func(now clock.Instant, reply *wirev1.EdgeMessage, err error) {
			relayed := new(apiv1.Directory)
			if err == nil {
				err = proto.Unmarshal(reply.GetLookup().GetView(), relayed)
			}
			d.lookup.Record(s.Loop, now, err)
			if err == nil {
				d.lookedUpDigest = digest
				d.postponeLookup(s, now)
				if d.searchAt == searchAt {
					d.searchAt = 0
				}
				keepWorkingAddresses(s, relayed, reply.GetLookup().GetUnheardRouters())
				d.applyRelayed(s, relayed, isSearch)
				d.recordListing(s, sentAt, relayed)
			}
		})
	}
	lacksAddress := slices.ContainsFunc(names, func(name string) bool { return s.findRouter(name) == nil })
	hasUsefulRouter := slices.ContainsFunc(s.routers, func(r *router) bool {
		return r.isCandidate() && (r.attachment == nil || r.attachment.state != stateConnecting || r.attachment.isExpected(now))
	})
	if (s.Clock.Now() >= d.fetchAt || lacksAddress || !hasUsefulRouter) && d.fetch.IsDue(s.Loop, now, !slices.Equal(names, d.fetchedNames)) {
		d.postponeFetch(s)
		d.fetch.IsPending = true
		d.fetchedNames, d.fetchedAt = names, now
		s.config.Output.FetchDirectory(names)
	}
}

// needsOtherRouter reports whether the device is held at a draining router, has been refused by a router, or has long
// had no standby. A policy may have permitted another router, which changes no digest.
func (d *directory) needsOtherRouter(s *Selector, now clock.Instant) bool {
	if s.FindAttachment(func(a *Attachment) bool { return a.welcome.GetDraining() && a.IsInUse() }) != nil {
		return true
	}
	refusedCount := countFunc(s.routers, func(r *router) bool {
		return now < r.forbiddenUntil || d.omitsRouter(r) || r.attachment != nil && r.attachment.isSessionRefused
	})
	if d.searchAt == 0 && len(s.identity.Credentials().Routers)-refusedCount <= 1 {
		d.searchAt = now.Add(s.DrawDuration(maxSearchInterval, 0.5, 1))
	}
	return d.searchAt != 0 && s.PollDeadline(now, d.searchAt)
}

// recordListing records which routers the answer to the lookup of sentAt lists.
func (d *directory) recordListing(s *Selector, sentAt clock.Instant, relayed *apiv1.Directory) {
	d.lookedUpAt = sentAt
	for _, listed := range relayed.Routers {
		if r := s.findRouter(listed.Name); r != nil {
			r.listedAt = sentAt
		}
	}
}

// omitsRouter reports whether the last answered lookup did not list r, which policy then probably forbids.
func (d *directory) omitsRouter(r *router) bool { return r.listedAt < d.lookedUpAt }

// keepWorkingAddresses replaces in relayed the address of each unheard router to which the device is connected.
func keepWorkingAddresses(s *Selector, relayed *apiv1.Directory, unheard []string) {
	for _, listed := range relayed.Routers {
		connected := s.FindAttachment(func(a *Attachment) bool { return a.router.Name == listed.Name && a.IsReady() })
		if connected != nil && slices.Contains(unheard, listed.Name) {
			listed.Address = connected.router.Address
		}
	}
}

// applyRelayed takes only addresses from a router, and drops no controller's,
// so that a compromised router can neither add a root nor strand the device.
// A controller is then asked directly for whatever else differs.
// A search removes no router: policy may permit it again, which only another attempt shows in time.
func (d *directory) applyRelayed(s *Selector, relayed *apiv1.Directory, isSearch bool) {
	d.relayedIndex = relayed.Index
	held := s.identity.Credentials()
	updated := *held
	for _, address := range relayed.Controllers {
		if !slices.Contains(updated.Controllers, address) && len(updated.Controllers) < maxControllerCount {
			updated.Controllers = append(slices.Clip(updated.Controllers), address)
		}
	}
	var routers []pki.RouterAddress
	for _, entry := range relayed.Routers {
		routers = append(routers, pki.RouterAddress{Name: entry.Name, Address: entry.Address})
	}
	routers = append(routers, selectAddresses(held.Routers, relayed.UnknownRouters)...)
	if isSearch && len(held.Routers) <= maxKeptRouterCount {
		routers = append(routers, held.Routers...)
	}
	hasNewRoots := len(pki.MergeDER(held.Roots, relayed.Roots)) > len(held.Roots)
	hasNewRevocations := len(pki.MergeDER(held.RevokedIssuers, relayed.RevokedIssuers)) > len(held.RevokedIssuers)
	hasRemovedControllers := len(updated.Controllers) > len(relayed.Controllers)
	mayEndRevocations := len(held.RevokedIssuers) > 0 && ids.GetClusterEpoch(relayed.Index) > held.RevocationEpoch
	if hasNewRoots || hasNewRevocations || mayEndRevocations || hasRemovedControllers {
		d.fetchAt = 0
	}
	d.applyRouters(s, &updated, routers)
}

// HandleDirectory answers Output.FetchDirectory with the credentials as a controller has updated them.
func (s *Selector) HandleDirectory(now clock.Instant, fetched *pki.Credentials, err error) {
	if s.IsClosed() {
		return
	}
	d := &s.directory
	if err == nil {
		updated := *s.identity.Credentials()
		d.applyControllers(&updated, fetched)
		updated.AddRoots(fetched.RootsIndex, fetched.Roots)
		updated.UpdateRevokedIssuers(fetched.RevocationEpoch, fetched.RevokedIssuers)
		if d.applyRouters(s, &updated, fetched.Routers) {
			d.fetch.Reset()
			// That controller may only remember an address, which a lookup through the ingress corrects.
			d.lookedUpDigest = 0
		}
	}
	// An answer is spaced like a failure, because it may have changed nothing.
	d.fetch.IsPending = false
	d.fetch.Record(s.Loop, now, apierror.Unavailable)
	d.reportMissingRouters(s, now, err)
	s.applyDeferredDenial(now)
	s.Run(now)
}

// applyControllers takes the addresses of fetched. A controller that is behind the relayed directory removes none.
func (d *directory) applyControllers(updated, fetched *pki.Credentials) {
	if fetched.ControllersIndex >= d.relayedIndex && !slices.Equal(updated.Controllers, fetched.Controllers) {
		updated.Controllers, updated.ControllersIndex = fetched.Controllers, fetched.ControllersIndex
	}
	for _, address := range fetched.Controllers {
		if !slices.Contains(updated.Controllers, address) {
			updated.Controllers = append(slices.Clip(updated.Controllers), address)
		}
	}
}

// applyRouters completes updated with listed, and adopts it if it differs from the credentials.
// Known routers keep their order. A directory is a bounded selection, so routers in use stay too.
func (d *directory) applyRouters(s *Selector, updated *pki.Credentials, listed []pki.RouterAddress) (isChanged bool) {
	held := s.identity.Credentials()
	var names []string
	for _, known := range slices.Concat(held.Routers, listed) {
		isListed := len(listed) == 0 || slices.ContainsFunc(listed, func(address pki.RouterAddress) bool { return address.Name == known.Name })
		isAttached := s.FindAttachment(func(a *Attachment) bool { return a.router.Name == known.Name }) != nil
		if isListed || isAttached || slices.Contains(s.listNames(), known.Name) {
			names = append(names, known.Name)
		}
	}
	updated.Routers = selectAddresses(slices.Concat(listed, held.Routers), names)
	if reflect.DeepEqual(updated, held) {
		return false
	}
	s.identity.ReplaceCredentials(updated)
	s.listRouters()
	return true
}

// reportMissingRouters fails the calls that have no router to try after a fetch that ended with err.
func (d *directory) reportMissingRouters(s *Selector, now clock.Instant, err error) {
	name := s.identity.Credentials().Name
	explainMissing := func(names ...string) error {
		if len(names) == 0 {
			return cmp.Or[error](err, apierror.New(apierror.Unavailable, "identity %q knows the address of no permitted router", name))
		}
		return cmp.Or[error](err, apierror.New(apierror.NotFound, "none of the routers %q is online and permitted for identity %q", names, name))
	}
	if s.findRouter(s.pinned) == nil && slices.Contains(d.fetchedNames, s.pinned) {
		s.roams.Fail(now, d.fetchedAt, explainMissing(s.pinned))
	}
	if len(s.routers) == 0 {
		cause := explainMissing(s.config.Routers...)
		// A call with no deadline, such as a host's bind, retries and never returns this error.
		if s.err == nil || s.err.Error() != cause.Error() {
			s.Logger.Warn("no router is available", "error", cause)
		}
		s.err = cause
		s.config.HandleEvent(now, RoutersFailed{RequestedAt: d.fetchedAt, Err: s.err, HasNoRouter: true})
	}
}

// ReconcileDirectory starts the lookups and fetches of addresses that are due.
func (s *Selector) ReconcileDirectory(now clock.Instant) { s.directory.reconcile(s, now) }

// RequestDirectory makes a fetch from a controller due.
func (s *Selector) RequestDirectory() { s.directory.fetchAt = 0 }
