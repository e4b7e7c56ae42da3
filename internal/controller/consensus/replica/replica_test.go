package replica

import (
	"bytes"
	"errors"
	"io"
	"strconv"
	"testing"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	peerv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/peer/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// appendMachine's state is the concatenation of its commands.
type appendMachine struct {
	content  []byte
	lastTime time.Time
}

func (m *appendMachine) Apply(_ uint64, clusterTime time.Time, command []byte) ([]byte, error) {
	switch m.lastTime = clusterTime; string(command) {
	case "reject":
		return nil, apierror.New(apierror.Conflict, "rejected")
	case "undecodable":
		return nil, io.ErrUnexpectedEOF
	}
	m.content = append(m.content, command...)
	return command, nil
}

func (m *appendMachine) HasVoterPerRegion() bool               { return false }
func (m *appendMachine) StateHash() uint64                     { return 0 }
func (m *appendMachine) Publish(uint64)                        {}
func (m *appendMachine) Controllers() []*wirev1.ControllerInfo { return nil }

func (m *appendMachine) Capture() func(io.Writer) error {
	content := m.content
	return func(writer io.Writer) error {
		_, err := writer.Write(content)
		return err
	}
}

func (m *appendMachine) Restore(reader io.Reader) (err error) {
	m.content, err = io.ReadAll(reader)
	return err
}

func applyCommand(r *Replica, requestID, command string, at time.Duration) (Outcome, error) {
	data, _ := (&peerv1.Proposal{RequestId: requestID, TimeMs: at.Milliseconds(), OriginId: 1, Command: []byte(command)}).MarshalVT()
	report, err := r.Apply([]*peerv1.Entry{{Index: r.index + 1, Term: 1, Data: data}})
	if err != nil {
		return Outcome{}, err
	}
	return report.Outcomes[0], nil
}

func encodeSnapshot(t testing.TB, snapshot Snapshot) []byte {
	var encoded bytes.Buffer
	if err := snapshot.Encode(&encoded); err != nil {
		t.Fatal(err)
	}
	return encoded.Bytes()
}

func TestRequestIDsApplyOnceForAnHourAcrossSnapshots(t *testing.T) {
	machine := new(appendMachine)
	state := New("test", 1, machine)
	for _, step := range []struct {
		name, requestID, command string
		at                       time.Duration
		expectedIndex            uint64
		expectedError            error
		expectedContent          string
	}{
		{"first attempt applies", "a", "1", 0, 1, nil, "1"},
		{"rejection is an outcome", "b", "reject", 0, 2, apierror.Conflict, "1"},
		{"later write moves the time", "c", "2", time.Hour, 3, nil, "12"},
		{"retry after an hour returns the first result", "a", "3", time.Hour, 1, nil, "12"},
		{"retry returns the first rejection", "b", "4", time.Hour, 2, apierror.Conflict, "12"},
		{"write after the retention expires old results", "d", "5", 66 * time.Minute, 6, nil, "125"},
		{"expired ID applies again", "a", "6", 0, 7, nil, "1256"},
	} {
		outcome, err := applyCommand(state, step.requestID, step.command, step.at)
		if err != nil || outcome.Index != step.expectedIndex || !errors.Is(outcome.Err, step.expectedError) || string(machine.content) != step.expectedContent {
			t.Fatalf("%s: outcome = %+v, error = %v, content = %q", step.name, outcome, err, machine.content)
		}
		encoded := encodeSnapshot(t, state.Capture())
		state = New("test", 1, machine)
		if _, err := state.Restore(bytes.NewReader(encoded)); err != nil {
			t.Fatal(err)
		}
	}
	if expected := time.UnixMilli((66 * time.Minute).Milliseconds()); !machine.lastTime.Equal(expected) {
		t.Errorf("an entry with an earlier time was applied at %s, expected %s", machine.lastTime, expected)
	}
}

func TestRequestTableSpansChunksAndViewsStayIntact(t *testing.T) {
	// The retention covers 1.5 chunks of writes. The pause expires all records, at a chunk boundary.
	const writeCount, pauseOrdinal, retainedCount = 5 * chunkLength, 3 * chunkLength, 3 * chunkLength / 2
	state, views, encodedViews := New("test", 1, new(appendMachine)), []Snapshot{}, [][]byte{}
	var at time.Duration
	formatCommand := func(ordinal int) string { return strconv.Itoa(ordinal / 3) }
	for ordinal := range writeCount {
		if at += requestRetention / retainedCount; ordinal == pauseOrdinal {
			at += 2 * requestRetention
		}
		if _, err := applyCommand(state, strconv.Itoa(ordinal), formatCommand(ordinal), at); err != nil {
			t.Fatal(err)
		}
		earlier := max(ordinal-retainedCount+1, ordinal/pauseOrdinal*pauseOrdinal)
		outcome, err := applyCommand(state, strconv.Itoa(earlier), "retry", at)
		if err != nil || outcome.Index != uint64(2*earlier+1) || string(outcome.Result) != formatCommand(earlier) {
			t.Fatalf("retry of request %d after request %d: outcome = %+v, error = %v", earlier, ordinal, outcome, err)
		}
		table := &state.requests
		count, payloadCount := table.records.countElements(), table.payloads.countElements()
		if count > ordinal-earlier+2 || len(table.ordinals) != count || len(table.records.chunks) > 3 || payloadCount > count/3+2 {
			t.Fatalf("after request %d: record_count=%d key_count=%d chunk_count=%d payload_count=%d", ordinal, count, len(table.ordinals), len(table.records.chunks), payloadCount)
		}
		if ordinal%500 == 0 {
			view := state.Capture()
			views, encodedViews = append(views, view), append(encodedViews, encodeSnapshot(t, view))
		}
	}
	for index, view := range views {
		if !bytes.Equal(encodeSnapshot(t, view), encodedViews[index]) {
			t.Errorf("later writes changed the view of index=%d", view.Header.Index)
		}
	}
}

func TestUndecodableCommandStopsReplica(t *testing.T) {
	if _, err := applyCommand(New("test", 1, new(appendMachine)), "a", "undecodable", 0); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("error = %v, expected %v", err, io.ErrUnexpectedEOF)
	}
}

func buildSnapshot(t testing.TB) []byte {
	state := New("test", 1, new(appendMachine))
	if _, err := applyCommand(state, "a", "content", 0); err != nil {
		t.Fatal(err)
	}
	return encodeSnapshot(t, state.Capture())
}

func TestEveryDamagedByteAndTruncationIsRefused(t *testing.T) {
	intact := buildSnapshot(t)
	for offset := range intact {
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 0x80
		for _, content := range [][]byte{damaged, intact[:offset]} {
			if _, err := New("test", 1, new(appendMachine)).Restore(bytes.NewReader(content)); !errors.Is(err, ErrCorruptSnapshot) {
				t.Fatalf("offset=%d size=%d: error = %v, expected %v", offset, len(content), err, ErrCorruptSnapshot)
			}
		}
	}
}

func FuzzRestore(f *testing.F) {
	f.Add(buildSnapshot(f))
	f.Fuzz(func(t *testing.T, content []byte) {
		_, restoreError := New("test", 1, new(appendMachine)).Restore(bytes.NewReader(content))
		if _, err := VerifySnapshot(bytes.NewReader(content)); err != nil && restoreError == nil {
			t.Errorf("Restore accepted what VerifySnapshot refuses: %v", err)
		}
	})
}
