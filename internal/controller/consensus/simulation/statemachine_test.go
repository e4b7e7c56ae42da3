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
	commandVoteAll
	commandVotePerRegion
	// commandMoveSecond moves the second controller between its own region and that of the third.
	commandMoveSecond
)

// appliedCommand is one change of the state. attempt is unique for each submitted command.
type appliedCommand struct{ Index, Attempt uint64 }

func encodeCommand(kind commandKind, attempt uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(kind)}, attempt)
}

// stateMachine's state is the list of applied commands, so that any divergence is visible.
type stateMachine struct {
	// all and moved are the controllers before and after a commandMoveSecond.
	all, moved           []*wirev1.ControllerInfo
	memberCount          int
	isPerRegion, isMoved bool
	commands             []appliedCommand
	// servedIndex is that of the last Publish.
	servedIndex uint64
}

func newStateMachine(w *world) *stateMachine {
	state := &stateMachine{isPerRegion: w.profile.startsPerRegion}
	for _, member := range w.machines {
		state.all = append(state.all, &wirev1.ControllerInfo{Id: uint32(member.id), Name: fmt.Sprint(member.id), Region: member.region})
	}
	if state.moved = slices.Clone(state.all); len(state.all) > 2 {
		state.moved[1] = &wirev1.ControllerInfo{Id: 2, Name: "2", Region: state.all[2].Region}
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
	case commandVoteAll:
		s.isPerRegion = false
	case commandVotePerRegion:
		s.isPerRegion = true
	case commandMoveSecond:
		s.isMoved = !s.isMoved
	}
	s.commands = append(s.commands, appliedCommand{index, binary.BigEndian.Uint64(command[1:])})
	return command[1:], nil
}

func (s *stateMachine) StateHash() uint64 { return uint64(len(s.commands)) }

func (s *stateMachine) Publish(index uint64) { s.servedIndex = index }

func (s *stateMachine) Controllers() []*wirev1.ControllerInfo {
	if s.isMoved {
		return s.moved[:s.memberCount]
	}
	return s.all[:s.memberCount]
}

func (s *stateMachine) HasVoterPerRegion() bool { return s.isPerRegion }

func encodeFlag(flag bool) byte {
	if flag {
		return 1
	}
	return 0
}

func (s *stateMachine) Capture() func(io.Writer) error {
	header, commands := []byte{byte(s.memberCount), encodeFlag(s.isPerRegion), encodeFlag(s.isMoved)}, s.commands
	return func(writer io.Writer) error {
		content := slices.Clone(header)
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
	s.memberCount, s.isPerRegion, s.isMoved, s.commands = int(content[0]), content[1] == 1, content[2] == 1, nil
	for record := range slices.Chunk(content[3:], 16) {
		s.commands = append(s.commands, appliedCommand{binary.BigEndian.Uint64(record), binary.BigEndian.Uint64(record[8:])})
	}
	return nil
}
