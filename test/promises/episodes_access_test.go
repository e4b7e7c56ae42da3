package promises

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	"github.com/wirrin-logistics/holdfast/sdk"
)

const (
	revokedPrefix = "revoked-"
	// loginGrace is how long staff have to log in after an outage.
	loginGrace = 10 * time.Second
)

func (c *cluster) newName(prefix string) string { return fmt.Sprint(prefix, c.lastID.Add(1)) }

// openRevocationTarget returns a new client for which loadTarget was called.
func (c *cluster) openRevocationTarget() *sdk.Client {
	return c.loadTarget(c.openClient(c.newName(revokedPrefix), "device"))
}

// loadTarget makes target hold a stream and a flow, and dial until the workload ends.
func (c *cluster) loadTarget(target *sdk.Client) *sdk.Client {
	openOrFail := func(open func() net.Conn) (connection net.Conn) {
		c.requireNoError(waitUntil(convergenceTimeout, func() error {
			if connection = open(); connection == nil {
				return fmt.Errorf("%s cannot dial: %s", target.Name(), c.performDial(target, echoService).Message)
			}
			return nil
		}))
		return connection
	}
	connection := openOrFail(func() net.Conn { return c.openConnection(target, echoService) })
	flow := openOrFail(func() net.Conn { return c.openFlow(target) })
	c.workers.Go(func() { c.performStream(target.Name(), echoService, connection, endingClose, time.Hour) })
	c.workers.Go(func() { c.performFlow(target.Name(), echoService, flow, time.Hour) })
	// No egress has seen target dial tunnelService, so only the ingress and the controllers stand in its way.
	start, dialCount := c.readClock(), 0
	c.runPeriodically(150*time.Millisecond, func() {
		if dialCount++; dialCount%2 == 0 && c.readClock() > start+2*revocationBound {
			c.performDial(target, tunnelService)
		} else {
			c.performDial(target, echoService)
		}
	})
	return target
}

// revokeIdentity applies method, which is delete, detach, rekey or block.
func (c *cluster) revokeIdentity(name, method string) revocation {
	return revocation{Method: method, Bound: revocationBound, call: c.performCall(name, "", func(context.Context) (err error) {
		switch method {
		case "delete":
			_, err = c.runAsAdmin("", "delete", "identity", name)
		case "detach":
			_, err = c.runAsAdmin(formatIdentity(name, "none"), "apply", "-f", "-")
		case "rekey":
			err = c.enrollExisting(c.helpdeskIdentity, name, c.resolvePath(name+".successor"))
		case "block":
			_, err = runHoldfast("", "--identity", c.helpdeskIdentity, "block", name)
		}
		return err
	})}
}

func (j *injector) runRevocation() {
	target := j.openRevocationTarget()
	time.Sleep(300 * time.Millisecond)
	appendEvent(&j.recorder, &j.Revocations, j.revokeIdentity(target.Name(), chooseOne(j.random, "delete", "detach", "rekey", "block")))
	time.Sleep(revocationBound)
}

// runDegradedRevocation revokes an identity just after two controllers fail, one of which may own its circuit.
func (j *injector) runDegradedRevocation() {
	target := j.openRevocationTarget()
	j.injectRandomFaults(j.shuffleControllers()[:2]...)
	var event revocation
	method := chooseOne(j.random, "detach", "block")
	j.expectWithin(checkConvergence, "a majority accepts a revocation", 15*time.Second, func() error {
		event = j.revokeIdentity(target.Name(), method)
		return event.toError()
	})
	time.Sleep(2 * revocationBound)
	event.Bound = degradedRevocationBound
	event.Uninformed.Start = j.readClock()
	j.waitForHealth()
	event.Uninformed.End = j.readClock() + revocationBound
	appendEvent(&j.recorder, &j.Revocations, event)
}

// blockAtSurvivor records a block that routers must enforce whichever controllers they reach later.
// It does not use the command, whose requests a paused controller would find in its sockets.
func (j *injector) blockAtSurvivor(survivor *node, name string) {
	start := j.readClock()
	j.expectPermitted(checkBlocks, "a survivor accepts a block", j.admin[findNodeIndex(j.Controllers, survivor.Name)], newBlock(name))
	event := revocation{Method: "block", Bound: degradedRevocationBound, call: call{interval: j.measureSince(start), Client: name, Code: codeOK}}
	appendEvent(&j.recorder, &j.Revocations, event)
}

// runPendingBlock destroys every controller that holds a pending block. The others must learn it from the routers.
func (j *injector) runPendingBlock() {
	target := j.openRevocationTarget()
	j.waitForReplication()
	survivors, start := j.loseMajority()
	j.blockAtSurvivor(survivors[0], target.Name())
	time.Sleep(revocationBound)
	j.recordOutage(start, survivors)
	j.injectFault(faultKill, survivors...)
	returning := slices.DeleteFunc(slices.Clone(j.Controllers), func(n *node) bool { return slices.Contains(survivors, n) })
	j.restoreNodes(diskIntact, returning...)
	j.expectWithin(checkBlocks, "the block of "+target.Name()+" commits without its holders", 15*time.Second, func() error {
		// A bare majority votes only once the operator has vouched for its restarted members.
		if len(returning) == len(j.Controllers)/2+1 {
			for _, n := range returning {
				if _, err := runHoldfast("", "cluster", "trust-disk", "--data-dir", n.DataDirectory); err != nil {
					return err
				}
			}
		}
		return j.checkBlocked(returning[0], target.Name(), true)
	})
	time.Sleep(time.Second)
	j.restoreNodes(chooseOne(j.random, diskIntact, diskEmpty), survivors...)
}

// checkBlocked compares the committed flag of the identity name with expected.
func (c *cluster) checkBlocked(controller *node, name string, expected bool) error {
	return c.performCall("", controller.Name, func(ctx context.Context) error {
		query := &apiv1.ListRequest{Kinds: []apiv1.Kind{apiv1.Kind_KIND_IDENTITY}, Linearizable: true}
		response, err := c.admin[findNodeIndex(c.Controllers, controller.Name)].config.List(ctx, query)
		if err == nil && !slices.ContainsFunc(response.Objects, func(object *apiv1.Object) bool {
			return object.GetIdentity().Name == name && object.GetIdentity().GetBlocked() == expected
		}) {
			return fmt.Errorf("no identity %q has blocked=%t", name, expected)
		}
		return err
	}).toError()
}

// enrollAdmin returns a new admin that has made a write.
func (c *cluster) enrollAdmin() (name, identityFile string, controllers []endpoint) {
	name = c.newName("operator-")
	identityFile = c.enrollOperator(name, "admin: true\n")
	controllers = c.openEndpoints(identityFile)
	c.expectPermitted(checkRemovedAdmins, name+" writes", controllers[0], c.newIdentityWrite("permitted-"))
	return name, identityFile, controllers
}

func (c *cluster) probeRemovedAdmin(name string, controllers []endpoint) {
	c.probeForbidden(checkRemovedAdmins, name, controllers, 250*time.Millisecond, map[string]request{"a write": c.newIdentityWrite(forbiddenPrefix)})
}

// runRemovedAdmin lets a removed admin block an identity at a controller that has missed the removal.
func (j *injector) runRemovedAdmin() {
	name, identityFile, endpoints := j.enrollAdmin()
	victim := j.openClient(j.newName("victim-"), "device")
	var enrollment struct{ Token string }
	j.requireNoError(runJSON(&enrollment, "--identity", identityFile, "-o", "json", "enrollment", "create", "--for", victim.Name()))
	j.waitForReplication()
	controllers, staleCount := j.shuffleControllers(), 1+j.random.IntN(2)
	stale, informed := controllers[:staleCount], controllers[staleCount:]
	j.injectFault(faultKill, stale...)
	arguments := append(chooseOne(j.random, []string{"delete", "identity", name}, []string{"apply", "-f", "-"}), "--request-id", "remove-"+name)
	j.expectWithin(checkConvergence, "a majority removes "+name, 15*time.Second, func() error {
		_, err := j.runAsAdmin(formatIdentity(name, "operator")+"admin: false\n", arguments...)
		return err
	})
	j.probeRemovedAdmin(name, endpoints)

	j.injectFault(faultKill, informed...)
	start := j.readClock()
	j.restoreNodes(diskIntact, stale...)
	j.expectPermitted(checkRemovedAdmins, "a stale controller takes a block", endpoints[findNodeIndex(j.Controllers, stale[0].Name)], newBlock(victim.Name()))
	time.Sleep(time.Second)
	j.recordOutage(start, nil)
	j.waitForHealth()

	err := j.checkBlocked(informed[0], victim.Name(), false)
	j.expect(checkRemovedAdmins, err == nil, "the log refuses the block by %s: %v", name, err)
	j.expectWithin(checkRemovedAdmins, "routers drop the block by "+name, degradedRevocationBound, func() error { return j.performDial(victim, echoService).toError() })
	_, err = runHoldfast(enrollment.Token, "enroll", "--token", "-", "--out", j.resolvePath(victim.Name()+".successor"))
	j.expect(checkRemovedAdmins, err != nil, "the enrollment token of %s is void", name)
}

// runStaffRevocation blocks one of a person's two devices. With short limits it also disables an account at the provider.
func (j *injector) runStaffRevocation() {
	blocked := &person{name: j.newName("person-")}
	first := j.loadTarget(j.openStaffClient(blocked, j.newName(revokedPrefix)))
	second := j.loadTarget(j.openStaffClient(blocked, j.newName(revokedPrefix)))
	var end time.Duration
	if j.Limit < time.Minute {
		disabled := &person{name: j.newName("person-")}
		target := j.loadTarget(j.openStaffClient(disabled, j.newName(revokedPrefix)))
		disabled.isDisabled.Store(true)
		event := revocation{Method: methodDisable, Bound: max(j.Limit, loginGrace) + revocationBound}
		event.call = call{interval: j.measureSince(j.readClock()), Client: target.Name(), Code: codeOK}
		appendEvent(&j.recorder, &j.Revocations, event)
		end = event.End + event.Bound
	}
	event := j.revokeIdentity(first.Name(), "block")
	appendEvent(&j.recorder, &j.Revocations, event)
	event.Client = second.Name()
	appendEvent(&j.recorder, &j.Revocations, event)
	_, err := j.enrollStaff(blocked.name, j.newName(forbiddenPrefix))
	j.expect(checkStaff, err != nil, "the blocked subject %s enrolls no further device", blocked.name)
	time.Sleep(max(revocationBound, end-j.readClock()))
}
