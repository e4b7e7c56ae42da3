package scenario

import (
	"fmt"
	"slices"
	"time"
)

func (v *validator) validateTimedFault(path string, fault *Fault) {
	v.validateFault(path, fault)
	v.requireOffset(path+".at", fault.At)
	v.requireOffset(path+": at + for", fault.At+fault.For)
	_, hasInverse := fault.Action.Inverse()
	hasInverse = hasInverse || fault.Action == PowerOffDevices
	v.require(fault.For == 0 || fault.For > 0 && hasInverse, "%s.for=%s must be positive, and action %s must be one that can be undone", path, fault.For, fault.Action)
	v.require(fault.Action != Flap || fault.For > 0, "%s: action flap needs for", path)
	v.require(!fault.Target.IsMeasured() || fault.At >= minMeasuredOffset, "%s.at=%s must be at least %s with pick %s", path, fault.At, minMeasuredOffset, fault.Target.Pick)
}

func (v *validator) validateRandomFaults() {
	random := v.RandomFaults
	v.requireOffset("random_faults.until", random.Until)
	v.require(random.From >= minMeasuredOffset && random.From < random.Until, "random_faults.from=%s must be from %s to until=%s", random.From, minMeasuredOffset, random.Until)
	v.require(random.MeanGap >= minFaultPeriod, "random_faults.mean_gap=%s must be at least %s", random.MeanGap, minFaultPeriod)
	v.require(random.MinDuration > 0 && random.MinDuration <= random.MaxDuration, "random_faults.min_duration=%s must be positive and at most max_duration=%s", random.MinDuration, random.MaxDuration)
	v.require(len(random.Choices) > 0, "random_faults.choices is empty")
	for index := range random.Choices {
		path, choice := fmt.Sprintf("random_faults.choices[%d]", index), &random.Choices[index]
		v.validateFault(path, choice)
		v.require(!choice.IsPlanned(), "%s: action slow and has_alternative are allowed only in faults", path)
		v.require(choice.At == 0 && choice.For == 0, "%s: at and for are drawn, and must be absent", path)
	}
}

func (v *validator) validateFault(path string, fault *Fault) {
	switch fault.Action {
	case Kill, PowerOff, Start, Pause, Resume, Backup, Cut, Heal, FullDisk, RepairDisk, Recover, Reauthenticate, PowerOffDevices:
	case Flap:
		v.require(fault.Period >= minFaultPeriod, "%s.period=%s must be at least %s", path, fault.Period, minFaultPeriod)
	case Degrade:
		v.require(fault.Loss >= 0 && fault.Loss < 1 && fault.Delay >= 0 && (fault.Loss > 0 || fault.Delay > 0),
			"%s: action degrade needs loss=%v in [0, 1) or a positive delay=%s", path, fault.Loss, fault.Delay)
	case Slow:
		v.require(fault.RunningShare > 0 && fault.RunningShare < 1, "%s.running_share=%v must be in (0, 1)", path, fault.RunningShare)
		v.require(fault.MinStall >= time.Millisecond && fault.MinStall <= fault.MaxStall,
			"%s.min_stall=%s must be from 1ms to max_stall=%s", path, fault.MinStall, fault.MaxStall)
	case SlowDisk:
		v.require(fault.Delay > 0, "%s.delay=%s must be positive", path, fault.Delay)
	case StepClock:
		v.require(fault.Offset != 0, "%s: action step_clock needs offset", path)
	case Roam:
		v.require(v.Topology.RoutersPerSite >= 2, "%s: action roam needs topology.routers_per_site of at least 2", path)
	default:
		v.require(false, "%s: unknown action %q", path, fault.Action)
	}
	v.require(slices.Contains([]Disk{"", DiskIntact, DiskEmpty, DiskBackup}, fault.Disk), "%s.disk=%q must be intact, empty or backup", path, fault.Disk)
	v.require(!fault.KillsLeader || fault.Action.IsOutage(), "%s.kills_leader needs action kill, power_off or pause", path)
	v.require(fault.Over >= 0, "%s.over=%s must not be negative", path, fault.Over)
	v.require(!fault.NewAddress || fault.Target.Role.IsRouter() || fault.Target.Role == AnyRouter, "%s.new_address needs a router role in target", path)
	v.validateTarget(path+".target", &fault.Target, fault.Action)
	v.validatePlannedTarget(path+".target", fault)
	if fault.Peer != nil {
		v.require(!fault.Peer.HasAlternative && !fault.Peer.IncludesBusiest, "%s.peer: has_alternative and includes_busiest are allowed only in target", path)
		v.validateTarget(path+".peer", fault.Peer, fault.Action)
		v.require(fault.Action.IsNetworkFault(), "%s.peer has no meaning for action %s", path, fault.Action)
		v.require(!fault.Peer.IsMeasured(), "%s.peer.pick=%s is allowed only in target", path, fault.Peer.Pick)
	}
}

func (v *validator) validatePlannedTarget(path string, fault *Fault) {
	target := &fault.Target
	if !fault.IsPlanned() {
		v.require(!target.IncludesBusiest, "%s.includes_busiest needs action slow or has_alternative", path)
		return
	}
	v.require(fault.Action == Slow || fault.Action == Degrade, "%s.has_alternative needs action slow or degrade, not %s", path, fault.Action)
	v.require(target.Role != Site, "%s.has_alternative selects single nodes, not role site", path)
	v.require(!target.IsMeasured(), "%s.pick=%s is measured too late for action slow or has_alternative: use includes_busiest", path, target.Pick)
}

func (v *validator) validateTarget(path string, target *Target, action Action) {
	v.requireRegions(path+".regions", target.Regions...)
	v.require(slices.Contains([]Role{"", Controller, Transit, Hosting, Access, Host, AnyRouter, Site, DataCenter}, target.Role), "%s: unknown role %q", path, target.Role)
	v.require(target.Role != Site || action.IsNetworkFault(), "%s: role site needs action cut, flap or degrade, not %s", path, action)
	v.require(target.Share >= 0 && target.Share <= 1 && target.Count >= 0 && (target.Share == 0 || target.Count == 0),
		"%s: give share=%v in (0, 1] or a positive count=%d, not both", path, target.Share, target.Count)
	v.require(!action.IsUndo() || target.Share == 0 && target.Count == 0 && target.Pick == "", "%s: action %s selects by names, role and regions only", path, action)
	switch target.Pick {
	case "", PickRandom:
	case PickBusiest:
		v.require(target.Role.IsRouter(), "%s: pick busiest needs role transit, hosting or access", path)
	case PickLeader:
		v.require(target.Role == Controller, "%s: pick leader needs role controller", path)
	default:
		v.require(false, "%s: unknown pick %q", path, target.Pick)
	}
	if !action.TargetsDevices() {
		v.require(target.Group == "", "%s.group has no meaning for action %s", path, action)
		v.require(!action.TargetsOnlyControllers() || target.Role == "" || target.Role == Controller, "%s.role=%s: action %s applies only to controllers", path, target.Role, action)
		return
	}
	v.require(len(target.Names) == 0 && target.Role == "" && target.Count == 0, "%s: action %s selects devices by regions, group and share only", path, action)
	if target.Group != "" {
		v.requireGroup(path+".group", target.Group)
	}
}
