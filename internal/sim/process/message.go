package process

import (
	"time"

	"github.com/wirrin-logistics/holdfast/internal/sim/history"
	"github.com/wirrin-logistics/holdfast/internal/sim/timeline"
)

// ReportDescriptor is the child's end of the pipe that carries its Reports.
const ReportDescriptor = 3

// Assignment is the first JSON value on a child's standard input.
type Assignment struct {
	Spec Spec
	// ProcessIndex indexes Layout.Processes.
	ProcessIndex int
	// StartCount and BootCount count a controller's earlier starts and power losses.
	StartCount, BootCount int
	// Notices are those that were sent before this start.
	Notices []Notice
}

// Notice is each later value on a child's standard input, and has one field
// set. The end of the input tells the child to exit.
type Notice struct {
	// Start is offset 0. It precedes every Episode.
	Start   time.Time         `json:",omitzero"`
	Episode *timeline.Episode `json:",omitempty"`
	// Measure is the index of a fault whose candidates the child must score now.
	Measure *int `json:",omitempty"`
}

// Report is a message from a child, and has one field set.
type Report struct {
	// Ready means that the child has finished its set-up.
	Ready bool `json:",omitempty"`
	// Done means that the child's traffic has ended.
	Done        bool         `json:",omitempty"`
	Measurement *Measurement `json:",omitempty"`
	Progress    *Progress    `json:",omitempty"`
	Sample      *Sample      `json:",omitempty"`
}

// Sample is sent at the end of each history.CountInterval of the run.
type Sample struct {
	At time.Duration
	// Counts are the events since the child's previous Sample.
	Counts       map[history.Counter]uint64
	HeldCircuits map[history.Holder]int
}

// Measurement answers Notice.Measure.
type Measurement struct {
	FaultIndex int
	Scores     timeline.Scores
}

// Progress counts events since the child's previous Progress. It is only displayed.
type Progress struct {
	Connects, FailedConnects int
	Logins                   int
	Writes, RefusedWrites    int
	// CircuitChange is the change in the number of open streams.
	CircuitChange int
	MaxLatency    time.Duration
	MaxLag        time.Duration
}

// Add merges other into p.
func (p *Progress) Add(other Progress) {
	p.Connects += other.Connects
	p.FailedConnects += other.FailedConnects
	p.Logins += other.Logins
	p.Writes += other.Writes
	p.RefusedWrites += other.RefusedWrites
	p.CircuitChange += other.CircuitChange
	p.MaxLatency = max(p.MaxLatency, other.MaxLatency)
	p.MaxLag = max(p.MaxLag, other.MaxLag)
}
