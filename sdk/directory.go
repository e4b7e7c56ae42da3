package sdk

import (
	"cmp"
	"context"
	"hash/fnv"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/apiclient"
	"github.com/wirrin-logistics/holdfast/internal/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/pki"
	"github.com/wirrin-logistics/holdfast/internal/wire"
)

const (
	minDirectoryInterval = time.Second
	maxDirectoryInterval = time.Minute
	directoryTimeout     = 5 * time.Second
	// A periodic refresh follows the last one by 1 to 24 hours, so that a device
	// learns of replaced controllers before it needs one.
	maxDirectoryAge = 24 * time.Hour
)

// directory resolves router names from the credentials. It asks a controller
// when a name is unknown or routers do not answer, and at least daily.
type directory struct {
	client  *Client
	refresh sharedCall[struct{}]

	// mutex is a leaf in every lock order.
	mutex sync.Mutex
	// interval doubles with each refresh that changes nothing.
	interval    time.Duration
	nextRefresh clock.Instant
	// periodicRefresh is 0 before the first connection. Its clock counts suspend.
	periodicRefresh clock.Instant
}

// refreshIfDue starts the periodic refresh. A failed one waits for the next period.
func (d *directory) refreshIfDue(now clock.Instant) {
	d.mutex.Lock()
	dueAt := d.periodicRefresh
	if now >= dueAt {
		d.periodicRefresh = now.Add(drawDuration(maxDirectoryAge, 1.0/24, 1))
	}
	d.mutex.Unlock()
	if dueAt != 0 && now >= dueAt {
		d.startRefresh()
	}
}

// listRouters returns a new slice with at least one router, in order of preference.
func (d *directory) listRouters(ctx context.Context) ([]pki.RouterAddress, error) {
	return d.resolveNames(ctx, d.client.options.routers)
}

// resolveNames is listRouters for names. No names means all routers.
func (d *directory) resolveNames(ctx context.Context, names []string) ([]pki.RouterAddress, error) {
	routers := selectRouters(d.client.credentials.Load(), names)
	if len(routers) > 0 {
		if len(routers) < len(names) {
			d.startRefresh()
		}
		return routers, nil
	}
	refresh := d.startRefresh(names...)
	if refresh != nil {
		if _, err := refresh.wait(ctx); err != nil {
			return nil, err
		}
	}
	if routers = selectRouters(d.client.credentials.Load(), names); len(routers) > 0 {
		return routers, nil
	}
	if refresh != nil && len(names) > 0 {
		return nil, apierror.New(apierror.NotFound, "none of the routers %q is online and permitted for identity %q", names, d.client.Name())
	}
	return nil, apierror.New(apierror.Unavailable, "identity %q knows the address of no permitted router", d.client.Name())
}

// selectRouters orders unnamed routers by rendezvous hashing, so that identities
// spread evenly and a restarted host reuses its terminator records.
func selectRouters(credentials *pki.Credentials, names []string) []pki.RouterAddress {
	var routers []pki.RouterAddress
	for _, name := range names {
		index := slices.IndexFunc(credentials.Routers, func(router pki.RouterAddress) bool { return router.Name == name })
		if index >= 0 && !slices.Contains(routers, credentials.Routers[index]) {
			routers = append(routers, credentials.Routers[index])
		}
	}
	if len(names) > 0 {
		return routers
	}
	computeWeight := func(router pki.RouterAddress) uint64 {
		hash := fnv.New64a()
		_, _ = hash.Write([]byte(router.Name))
		return wire.HashCircuit(uint64(credentials.ID), hash.Sum64())
	}
	return slices.SortedFunc(slices.Values(credentials.Routers), func(first, second pki.RouterAddress) int {
		return cmp.Compare(computeWeight(first), computeWeight(second))
	})
}

// startRefresh returns the running refresh, or nil if the last one is too recent.
// It asks for the configured routers and for names.
func (d *directory) startRefresh(names ...string) *callResult[struct{}] {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.nextRefresh != 0 && clock.ReadProcessClock() < d.nextRefresh {
		return nil
	}
	return d.refresh.start(func() (struct{}, error) {
		changed, err := d.updateRouters(names)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if changed {
			d.interval = 0
		}
		d.interval = min(max(2*d.interval, minDirectoryInterval), maxDirectoryInterval)
		d.nextRefresh = clock.ReadProcessClock().Add(drawDuration(d.interval, 0.5, 1))
		return struct{}{}, err
	})
}

func (d *directory) updateRouters(names []string) (changed bool, err error) {
	held, options := d.client.credentials.Load(), &d.client.options
	if len(held.Controllers) == 0 && options.controller == "" {
		return false, nil
	}
	api, err := apiclient.New(held, apiclient.Options{Controller: options.controller, Network: options.network})
	if err != nil {
		return false, err
	}
	defer api.Close()
	ctx, cancel := context.WithTimeout(d.client.lifetime, directoryTimeout)
	defer cancel()
	fetched, err := api.RefreshDirectory(ctx, slices.Concat(options.routers, names)...)
	if err != nil || reflect.DeepEqual(fetched, held) {
		return false, err
	}
	err = d.client.renewal.updateCredentials(func(credentials *pki.Credentials) (*pki.Credentials, error) {
		updated := *credentials
		updated.Routers, updated.Controllers = fetched.Routers, fetched.Controllers
		updated.Roots = pki.MergeDER(credentials.Roots, fetched.Roots)
		updated.RevokedIssuers = pki.MergeDER(credentials.RevokedIssuers, fetched.RevokedIssuers)
		return &updated, nil
	})
	d.client.wakeBinders()
	return true, err
}
