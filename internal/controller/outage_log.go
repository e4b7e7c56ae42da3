package controller

import (
	"context"
	"log/slog"
	"time"

	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const (
	outageCheckInterval = time.Second
	// outageConfirmationCount is the number of checks for which a condition must last, so that an election logs nothing.
	outageConfirmationCount = 3
	// outageReminderCount is the number of checks after which a lasting outage is logged again.
	outageReminderCount = 60
	// networkCheckCount is the number of checks between two analyses of the routers' links, which cost more.
	networkCheckCount = 5
)

// outage is what has stopped at one controller. The zero value means that everything works.
type outage struct {
	// summary names the stopped operations.
	summary, nextStep string
}

func describeControlOutage(status *apiv1.ClusterStatus) outage {
	switch {
	case status.Quorum:
		return outage{}
	case status.Lease.GetDialsStopInMs() <= 0:
		return outage{"writes, logins and new circuits have stopped at this controller", status.NextStep}
	case status.Lease.GetLoginsStopInMs() <= 0:
		return outage{"writes and logins have stopped at this controller", status.NextStep}
	}
	return outage{"writes have stopped at this controller, and logins stop when its lease ends", status.NextStep}
}

// outageLog logs each lasting change of an outage, and repeats one that continues.
type outageLog struct {
	logger *slog.Logger
	// endMessage is logged when the outage ends.
	endMessage       string
	observed, logged outage
	// checkCount counts the consecutive checks that have found observed.
	checkCount int
}

func (l *outageLog) observe(current outage, attributes ...any) {
	if current != l.observed {
		l.observed, l.checkCount = current, 0
	}
	l.checkCount++
	// A change within a logged outage needs no confirmation.
	isChange := current != l.logged && (l.logged != outage{} || l.checkCount >= outageConfirmationCount)
	switch {
	case current != outage{} && (isChange || l.checkCount%outageReminderCount == 0):
		l.logger.Error(current.summary, append(attributes, "next_step", current.nextStep)...)
	case isChange:
		l.logger.Info(l.endMessage)
	default:
		return
	}
	l.logged = current
}

// logOutages has a goroutine of its own, because maintenance waits for writes.
func (c *Controller) logOutages(ctx context.Context) {
	control := outageLog{logger: c.options.Logger, endMessage: "quorum is back: writes, logins and new circuits work"}
	network := outageLog{logger: c.options.Logger, endMessage: "routers connect devices again"}
	ticker := time.NewTicker(outageCheckInterval)
	defer ticker.Stop()
	for checkCount := 1; ; checkCount++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		status := c.Status()
		if ctx.Err() != nil || c.Err() != nil {
			return
		}
		control.observe(describeControlOutage(status),
			"logins_stop_in", convertToSeconds(status.Lease.GetLoginsStopInMs()),
			"new_circuits_stop_in", convertToSeconds(status.Lease.GetDialsStopInMs()))
		if checkCount%networkCheckCount == 0 {
			network.observe(c.describeNetworkOutage())
		}
	}
}

// describeNetworkOutage analyzes all links only if it finds no ingress that works.
func (c *Controller) describeNetworkOutage() outage {
	if c.gateway.Load().HasLinkedIngress() {
		return outage{}
	}
	summary, nextStep := c.api.ReadView().DescribeOutage()
	return outage{summary, nextStep}
}

func convertToSeconds(milliseconds int64) time.Duration {
	return (time.Duration(milliseconds) * time.Millisecond).Truncate(time.Second)
}
