package stream

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/clock"
	"github.com/wirrin-logistics/holdfast/internal/wire/liveness"
	"github.com/wirrin-logistics/holdfast/internal/wire/protocol"
)

func TestQueueMatchesSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	source := rand.NewChaCha8([32]byte{})
	account := &Account{Budget: &Budget{}}
	var actual queue
	var expected []byte
	for range 2000 {
		data := make([]byte, random.IntN(1<<random.IntN(17)))
		if random.IntN(2) == 0 {
			_, _ = source.Read(data)
			actual.push(account, data)
			expected = append(expected, data...)
			continue
		}
		index := random.IntN(len(expected) + 1)
		size := min(len(data), len(expected)-index)
		isRangeEqual := bytes.Equal(actual.appendRange(nil, index, size), expected[index:index+size])
		count := actual.pop(account, data)
		if !isRangeEqual || count != min(len(data), len(expected)) || !bytes.Equal(data[:count], expected[:count]) {
			t.Fatalf("the queue differs at size=%d", len(expected))
		}
		expected = expected[count:]
	}
	if actual.discard(account, len(expected)); account.Budget.Used() != 0 {
		t.Errorf("an empty queue is charged %d bytes", account.Budget.Used())
	}
}

// checkedOutput fails the test if a segment does not parse.
type checkedOutput struct {
	*testing.T
	account *Account
	routes  *Routes
}

func (o checkedOutput) GetPeerState() (*Account, *Routes) { return o.account, o.routes }

func (checkedOutput) ComputeOpenOverhead() int                       { return 0 }
func (checkedOutput) ComputeRepairDelay(clock.Instant) time.Duration { return 0 }
func (checkedOutput) PeerName() string                               { return "peer" }
func (checkedOutput) LocalName() string                              { return "local" }
func (checkedOutput) HandleIdle()                                    {}
func (checkedOutput) HandleAccept(clock.Instant)                     {}
func (checkedOutput) HandleWrite(clock.Instant)                      {}
func (checkedOutput) HandleOverdue(clock.Instant)                    {}
func (checkedOutput) HandleEnd(clock.Instant, error)                 {}

func (o checkedOutput) Transmit(_ clock.Instant, _ Route, _ protocol.Flags, segment Segment) {
	encoded := segment.Append(nil)
	if err := new(Segment).Parse(segment.Counter, encoded); err != nil || len(encoded) > protocol.MaxSegmentSize {
		o.Fatalf("sent a segment of size=%d: error = %v", len(encoded), err)
	}
}

// FuzzMachine plays a peer that holds the key and breaks the protocol.
func FuzzMachine(f *testing.F) {
	valid := (&Segment{Flags: FlagAckNow | FlagFin | FlagAccepted, Ack: 10, Window: 1 << 20, Echo: 1, Payload: []byte("data")}).Append(nil)
	f.Add(true, bytes.Repeat(append([]byte{byte(len(valid)), 1}, valid...), 2))
	f.Add(false, append([]byte{byte(len(valid)), 0xff}, valid...))
	f.Fuzz(func(t *testing.T, isHost bool, script []byte) {
		const limit = 1 << 20
		account := &Account{Budget: &Budget{Limit: limit, Timers: new(clock.Queue)}}
		now := clock.Instant(time.Hour)
		var machine Machine
		if isHost {
			machine.Initialize(checkedOutput{t, account, &Routes{}}, true, &Segment{})
			machine.AttachHost(now, 0, time.Millisecond)
			_, _ = machine.Write(now, make([]byte, 40<<10))
		} else {
			machine.Initialize(checkedOutput{t, account, &Routes{}}, false, &Segment{Payload: make([]byte, 40<<10)})
			machine.Attach(now, time.Millisecond)
		}
		for len(script) > 2 {
			size, action := min(int(script[0]), len(script)-2), script[1]
			var incoming Segment
			err := incoming.Parse(uint64(action), script[2:2+size])
			script = script[2+size:]
			if err == nil {
				machine.Receive(now, Route(action%MaxRouteCount), protocol.Flags(action), &incoming)
			}
			if action%16 == 15 {
				machine.Close(now)
			}
			now = now.Add(time.Duration(action) * time.Millisecond)
			if account.Budget.Timers.Deadline() <= now {
				account.Budget.Timers.FireNext(now)
			}
			if !reflect.DeepEqual(idleActivity, &activity{account: &Account{Budget: new(Budget)}, link: linkAttached, isAccepted: true}) {
				t.Fatalf("idleActivity was modified: %+v", idleActivity)
			}
			s := &machine.sender
			if s.acked > s.next || s.next > s.highest || s.highest > s.endOffset() || account.used > limit || account.Budget.Timers.Deadline() <= now {
				t.Fatalf("sender = %+v, used=%d deadline=%s", s, account.used, account.Budget.Timers.Deadline().Sub(now))
			}
		}
	})
}

func TestProbesOfAllAccountsAreBounded(t *testing.T) {
	const accountCount = 100_000
	budget := &Budget{}
	probeCount := 0
	for range accountCount {
		account := &Account{Budget: budget}
		account.recordTransmission()
		if account.takeProbe(clock.Instant(time.Hour)) {
			probeCount++
		}
	}
	if expected := accountCount / liveness.SegmentsPerProbe; probeCount < expected || probeCount > expected+probeBurst*endpointRefillFactor {
		t.Errorf("probe_count=%d, expected %d and one burst", probeCount, expected)
	}
}

func TestDatagramIsAdmittedOnce(t *testing.T) {
	var r options
	for _, step := range []struct {
		counter  uint64
		expected bool
	}{{2, true}, {1, true}, {2, false}, {1, false}, {65, true}, {2, false}, {3, true}, {1, false}, {1000, true}, {937, true}, {936, false}} {
		if r.admitDatagram(step.counter) != step.expected {
			t.Errorf("counter=%d: expected %t", step.counter, step.expected)
		}
	}
}
