package simulation

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

type commandKind byte

const (
	commandPut commandKind = iota
	commandReject
	commandRemoveLast
	commandAddLast
	// commandKeepFirst creates a cluster of one, to which commandAddLast adds all others.
	commandKeepFirst
	commandRevokeKeys
)

// appliedCommand is one change of the state. attempt is unique for each submitted command.
type appliedCommand struct{ Index, Attempt uint64 }

func encodeCommand(kind commandKind, attempt uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(kind)}, attempt)
}

// stateMachine's state is the list of applied commands, so that any divergence is visible.
type stateMachine struct {
	all         []*wirev1.ControllerInfo
	memberCount int
	commands    []appliedCommand
	// servedIndex is that of the last Publish.
	servedIndex uint64
}

func newStateMachine(w *world) *stateMachine {
	state := new(stateMachine)
	for _, member := range w.machines {
		state.all = append(state.all, &wirev1.ControllerInfo{Id: uint32(member.id), Name: fmt.Sprint(member.id), Region: member.region})
	}
	return state
}

func (s *stateMachine) Apply(index uint64, _ time.Time, command []byte) ([]byte, error) {
	switch commandKind(command[0]) {
	case commandReject:
		return nil, apierror.New(apierror.Conflict, "rejected")
	case commandRemoveLast:
		s.memberCount = len(s.all) - 1
	case commandKeepFirst:
		s.memberCount = 1
	case commandAddLast:
		s.memberCount = len(s.all)
	}
	s.commands = append(s.commands, appliedCommand{index, binary.BigEndian.Uint64(command[1:])})
	return command[1:], nil
}

func (s *stateMachine) StateHash() uint64 { return uint64(len(s.commands)) }

func (s *stateMachine) Publish(index uint64) { s.servedIndex = index }

func (s *stateMachine) Controllers() []*wirev1.ControllerInfo { return s.all[:s.memberCount] }

func (s *stateMachine) Capture() func(io.Writer) error {
	memberCount, commands := s.memberCount, s.commands
	return func(writer io.Writer) error {
		content := []byte{byte(memberCount)}
		for _, command := range commands {
			content = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(content, command.Index), command.Attempt)
		}
		_, err := writer.Write(content)
		return err
	}
}

func (s *stateMachine) Restore(reader io.Reader) error {
	content, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	s.memberCount, s.commands = int(content[0]), nil
	for record := range slices.Chunk(content[1:], 16) {
		s.commands = append(s.commands, appliedCommand{binary.BigEndian.Uint64(record), binary.BigEndian.Uint64(record[8:])})
	}
	return nil
}
