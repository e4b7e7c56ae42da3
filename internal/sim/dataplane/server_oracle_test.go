package dataplane

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/controller/store"
	"github.com/wirrin-logistics/holdfast/internal/endpoint"
	"github.com/wirrin-logistics/holdfast/internal/wire/driver"
	"github.com/wirrin-logistics/holdfast/internal/wire/transport"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// invariantPresentation: a server keeps no attribute or port that an edit has removed, and loses no stream for one that it has left.
const invariantPresentation invariant = "what a server was told"

// returningAttribute is the only one that an edit may give back.
const returningAttribute = "on-call"

// serverOracle checks what hosts pass on to their servers, against the committed edits.
type serverOracle struct {
	*world
	driver *driver.Driver
	// attributes and ports are those of the last commit.
	attributes map[*device][]string
	ports      []string
	// losses holds the last loss of each attribute, also if it has returned since.
	losses map[heldAttribute]*attributeLoss
	// closedPorts holds the ports that each host has stopped allowing.
	closedPorts map[*device][]string
	knownPorts  map[*device][]string
	streams     []*presentedStream
	// resetBound is how long a presented attribute may outlast both its loss and settledAt, before which faults may hide the loss.
	resetBound time.Duration
	settledAt  clock.Instant
}

type heldAttribute struct {
	holder *device
	name   string
}

type attributeLoss struct {
	index  uint64
	lostAt clock.Instant
	// appliedAt holds when each running router's replica reached index.
	appliedAt map[*router]clock.Instant
}

// presentedStream is a host's end whose server asks for the caller's attributes.
type presentedStream struct {
	*streamEnd
	conn *endpoint.Conn
	// told holds each attribute that the server has been given, and last those of the last answer.
	told, last []string
	isAsked    bool
}

// newServerOracle must precede the first dial.
func newServerOracle(t *testing.T, w *world) *serverOracle {
	o := &serverOracle{
		world: w, driver: driver.New(driver.Config{}), attributes: map[*device][]string{}, losses: map[heldAttribute]*attributeLoss{},
		closedPorts: map[*device][]string{}, knownPorts: map[*device][]string{}, resetBound: revocationBound,
	}
	t.Cleanup(o.driver.Close)
	for _, host := range w.hosts {
		host.observeAccept = o.presentStream
	}
	var runChecks func()
	runChecks = func() {
		o.checkServers()
		w.schedule(checkInterval, runChecks)
	}
	runChecks()
	return o
}

// setAttributes does nothing without a quorum.
func (o *serverOracle) setAttributes(holder *device, attributes ...string) {
	if index := o.commit(store.Put(holder.newIdentityWith(attributes...))); index != 0 {
		o.recordAttributes(index, holder, attributes)
	}
}

func (o *serverOracle) recordAttributes(index uint64, holder *device, attributes []string) {
	o.trace("%s has attributes=%q at index=%d", holder.name, attributes, index)
	for _, name := range o.attributes[holder] {
		if !slices.Contains(attributes, name) {
			o.losses[heldAttribute{holder, name}] = &attributeLoss{index: index, lostAt: o.now, appliedAt: map[*router]clock.Instant{}}
			o.counts["lost attributes"]++
		}
	}
	o.attributes[holder] = attributes
}

// setPorts does nothing without a quorum. A port that it has removed must not return.
func (o *serverOracle) setPorts(resumeTimeout time.Duration, ports ...string) {
	service := &apiv1.Service{Name: "alpha", Addresses: []string{"10.0.0.5"}, Ports: ports, ResumeTimeoutMs: uint32(resumeTimeout.Milliseconds())}
	if index := o.commit(store.Put(service)); index != 0 {
		o.trace("alpha has ports=%q at index=%d", ports, index)
		o.ports = ports
	}
}

// findLoss returns nil if holder has the attribute.
func (o *serverOracle) findLoss(holder *device, name string) *attributeLoss {
	if slices.Contains(o.attributes[holder], name) {
		return nil
	}
	return o.losses[heldAttribute{holder, name}]
}

// isKnownAt reports whether each router of d has had the loss for a second.
func (l *attributeLoss) isKnownAt(d *device) bool {
	return !slices.ContainsFunc(d.routers, func(r *router) bool {
		appliedAt, isApplied := l.appliedAt[r]
		return slices.Contains(d.routerNames, r.name) && (!isApplied || d.now.Sub(appliedAt) < time.Second)
	})
}

func (o *serverOracle) presentStream(end *streamEnd) {
	added := &presentedStream{streamEnd: end, conn: endpoint.NewConn(o.driver, end.stream)}
	added.conn.Watch(func(*transport.Batch, bool) { end.HandleChange() })
	o.streams = append(o.streams, added)
	// Some servers ask only later.
	if end.number%4 == 3 {
		return
	}
	o.askAttributes(added)
	for _, name := range added.told {
		loss := o.findLoss(end.client.owner, name)
		if loss != nil && (loss.isKnownAt(end.client.owner) || loss.isKnownAt(end.owner)) {
			o.fail(invariantPresentation, "%v opens with attribute=%q, whose loss at index=%d the routers of one end know", end, name, loss.index)
		}
	}
}

func (o *serverOracle) askAttributes(asked *presentedStream) {
	attributes := asked.conn.PeerAttributes()
	for _, name := range attributes {
		if asked.isAsked && !slices.Contains(asked.last, name) && o.findLoss(asked.client.owner, name) != nil && name != returningAttribute {
			o.fail(invariantPresentation, "%v has the removed attribute=%q again", asked, name)
		}
		if !slices.Contains(asked.told, name) {
			asked.told = append(asked.told, name)
			o.counts["presented attributes"]++
		}
	}
	asked.last, asked.isAsked = attributes, true
}

func (o *serverOracle) checkServers() {
	for _, loss := range o.losses {
		for _, r := range o.routers {
			if _, isApplied := loss.appliedAt[r]; !r.isUp() || r.node.Pool.Feed.Index() < loss.index {
				delete(loss.appliedAt, r)
			} else if !isApplied {
				loss.appliedAt[r] = o.now
			}
		}
	}
	o.streams = slices.DeleteFunc(o.streams, func(each *presentedStream) bool {
		o.checkStream(each)
		return !each.isOpen()
	})
	for _, host := range o.listHosts("alpha") {
		o.checkPorts(host)
	}
}

func (o *serverOracle) checkStream(checked *presentedStream) {
	client := checked.client.owner
	if !checked.isOpen() {
		wasLost := func(name string) bool { return o.losses[heldAttribute{client, name}] != nil }
		if err := checked.stream.Err(); errors.Is(err, apierror.PermissionDenied) && strings.Contains(err.Error(), "attribute") {
			o.counts["streams reset for an attribute"]++
			if !slices.ContainsFunc(checked.told, wasLost) {
				o.fail(invariantPresentation, "%v has presented only attributes=%q, which the client has kept: %v", checked, checked.told, err)
			}
		}
		return
	}
	if checked.isAsked || o.now.Sub(checked.startedAt) > 20*time.Second {
		o.askAttributes(checked)
	}
	for _, name := range checked.told {
		loss := o.findLoss(client, name)
		if loss != nil && o.now.Sub(max(loss.lostAt, checked.startedAt, o.settledAt)) > o.resetBound {
			o.fail(invariantPresentation, "%v is open %s after the loss of attribute=%q", checked, o.now.Sub(loss.lostAt), name)
		}
	}
}

func (o *serverOracle) checkPorts(host *device) {
	if !host.isUp() || host.listener == nil {
		return
	}
	_, ports := host.listener.Destinations()
	if len(ports) == 0 {
		return
	}
	for _, port := range o.knownPorts[host] {
		if !slices.Contains(ports, port) {
			o.closedPorts[host] = append(o.closedPorts[host], port)
			o.counts["closed ports"]++
		}
	}
	o.knownPorts[host] = ports
	if slices.ContainsFunc(ports, func(port string) bool { return slices.Contains(o.closedPorts[host], port) }) {
		o.fail(invariantPresentation, "%s allows ports=%q, although it has closed ports=%q", host.name, ports, o.closedPorts[host])
	}
}
