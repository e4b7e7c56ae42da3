package store

import (
	"bufio"
	"compress/gzip"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// Each file in testdata/logs holds commands with the outcomes that a release's own code gave them. Never regenerate one: testdata/record_log.sh adds one.
// A line has the index, the cluster time in milliseconds, the command and the outcome. Index 1 starts a new store.

// applyAndDescribe returns the result or the error code of command, and a hash of the state and of its snapshot.
func applyAndDescribe(t *testing.T, machine *Store, index uint64, timeMs int64, command []byte) string {
	result, err := machine.Apply(index, time.UnixMilli(timeMs), command)
	machine.Publish(index)
	outcome := fmt.Sprintf("%x", result)
	if refusal, isRefused := errors.AsType[*apierror.Error](err); isRefused {
		outcome = fmt.Sprint(refusal.Code)
	} else if err != nil {
		t.Fatalf("index=%d: %v", index, err)
	}
	return fmt.Sprintf("%s/%08x", outcome, uint32(machine.StateHash()^xxhash.Sum64(encodeSnapshot(t, machine.Current()))))
}

func TestReleasedLogsKeepTheirOutcomes(t *testing.T) {
	paths, _ := filepath.Glob("testdata/logs/*.gz")
	if len(paths) == 0 {
		t.Fatal("testdata/logs has no log")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { replayLog(t, path) })
	}
}

func replayLog(t *testing.T, path string) {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	var machine *Store
	lines := bufio.NewScanner(reader)
	for lineNumber := 1; lines.Scan(); lineNumber++ {
		var index uint64
		var timeMs int64
		var encoded, expected string
		_, scanErr := fmt.Sscan(lines.Text(), &index, &timeMs, &encoded, &expected)
		command, decodeErr := base64.StdEncoding.DecodeString(encoded)
		if err := errors.Join(scanErr, decodeErr); err != nil {
			t.Fatalf("line %d: %v", lineNumber, err)
		}
		if index == 1 {
			machine = New()
		}
		if actual := applyAndDescribe(t, machine, index, timeMs, command); actual != expected {
			transaction, _ := DecodeCommand(command)
			t.Fatalf("line %d: outcome = %s, expected %s; a changed rule needs a new revision\n%v", lineNumber, actual, expected, transaction)
		}
		if lineNumber%50 == 0 {
			if err := machine.Restore(strings.NewReader(string(encodeSnapshot(t, machine.Current())))); err != nil {
				t.Fatalf("line %d: %v", lineNumber, err)
			}
		}
	}
	if err := lines.Err(); err != nil {
		t.Fatal(err)
	}
}

// drawText returns a value for a string field. Most are valid, and refer to the objects of other commands.
func (g generator) drawText(field protoreflect.Name) string {
	choices := map[protoreflect.Name][]string{
		"attributes": {"a0", "a1", "a2"}, "any_of": {"a0"}, "all_of": {"a1"}, "region": {"east", "west"}, "neighbors": {"east", "west"},
		"provider": {"n0", "n1"}, "subject": {"person", "other"}, "issuer": {"https://issuer.example", "https://other.example"},
		"claim": {"groups"}, "value": {"staff", "support"}, "addresses": {"10.0.0.0/8", "db.example"}, "ports": {"22", "80-90"}, "uplinks": {"transit", "n1"},
		"address": {"127.0.0.1:2"}, "target": {"udp://127.0.0.1:53", "n2"},
	}[field]
	switch {
	case g.IntN(12) == 0:
		choices = []string{"", " ", "N1", "n1.n2", "xn--n1", "büro", "ada@example.com", "admin", "host", "wms", "edge", "c1", strings.Repeat("n", 300)}
	case choices == nil:
		return g.drawName()
	}
	return choices[g.IntN(len(choices))]
}

func (g generator) drawScalar(field protoreflect.FieldDescriptor, timeMs int64) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(g.IntN(4) > 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(g.IntN(field.Enum().Values().Len())))
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(g.drawText(field.Name()))
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes(deriveKey(g.drawName())[:32-g.IntN(20)/19])
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOfUint32([]uint32{g.Uint32N(8), g.Uint32N(8), 120_000}[g.IntN(3)])
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(timeMs + (g.Int64N(5)-2)*600_000)
	default:
		return protoreflect.ValueOfUint64(g.Uint64N(5))
	}
}

// mutateFields gives about one field of message a random value, and does so in each nested message.
func (g generator) mutateFields(message protoreflect.Message, timeMs int64) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		isOtherBody := field.ContainingOneof() != nil && field.Message() != nil && !message.Has(field)
		isDrawn := g.IntN(fields.Len()+2) == 0 && !isOtherBody && !slices.Contains([]protoreflect.Name{"revision", "prune", "puts", "updates"}, field.Name())
		switch {
		case field.IsList() && field.Message() != nil:
			if isDrawn {
				message.Mutable(field).List().AppendMutable()
			}
			for position := range message.Get(field).List().Len() {
				g.mutateFields(message.Get(field).List().Get(position).Message(), timeMs)
			}
		case field.Message() != nil:
			if isDrawn || message.Has(field) {
				g.mutateFields(message.Mutable(field).Message(), timeMs)
			}
		case isDrawn && field.IsList():
			message.Mutable(field).List().Append(g.drawScalar(field, timeMs))
		case isDrawn:
			message.Set(field, g.drawScalar(field, timeMs))
		}
	}
}

// drawVariedCommand extends drawCommand with the fields that only make sense together, and with mutations of every field.
func (g generator) drawVariedCommand(snapshot *Snapshot, timeMs int64) *apiv1.Transaction {
	name, staff := g.drawText("name"), &apiv1.Staff{Provider: g.drawText("provider"), Subject: g.drawText("subject")}
	claims := &apiv1.RecordedClaims{IssuedAtMs: timeMs - g.Int64N(3)*600_000, Name: name, RoleClaims: []*apiv1.Claim{{Claim: "groups", Value: g.drawText("value")}}}
	role, key := apiv1.Role(g.IntN(3)), deriveKey(g.drawName())
	enrollment := newEnrollment("", name, g.drawName(), 0)
	if keys, _ := snapshot.List(apiv1.Kind_KIND_ENROLLMENT_KEY, ListOptions{}); len(keys) > 0 {
		enrollment.Updates[0].GetEnroll().SecretHash = keys[g.IntN(len(keys))].GetEnrollmentKey().SecretHash
	}
	candidates := []*apiv1.Transaction{
		Put(&apiv1.Service{Name: name, Addressable: true}),
		Put(&apiv1.Service{Name: g.drawName() + "." + name, ResumeTimeoutMs: 120_000}),
		Put(&apiv1.Identity{Name: name, Attributes: g.drawAttributes(0), PublicKey: key, Role: &role}),
		Put(&apiv1.Identity{Name: name, Admin: new(g.IntN(2) == 0), Role: &role}),
		Put(&apiv1.Identity{Name: name, Staff: staff, SelfEnrolled: g.IntN(2) == 0, Attributes: g.drawAttributes(0)}),
		Put(&apiv1.Router{Name: name, Transit: g.IntN(2) == 0, PublicKey: key, ExchangeKey: key}),
		Put(&apiv1.Router{Name: name, Uplinks: []string{g.drawText("uplinks")}}),
		Put(&apiv1.EnrollmentKey{Name: name, SecretHash: key, ExpiryMs: timeMs + 9_000_000, ForRouters: true, Region: "west", Attributes: g.drawAttributes(0)}),
		Put(&apiv1.EnrollmentKey{Name: name, SecretHash: key, ExpiryMs: timeMs + 9_000_000, ClaimExisting: g.IntN(3) == 0}),
		Put(&apiv1.EnrollmentToken{SecretHash: key, TargetKind: routerKind, Target: name, ExpiryMs: timeMs + 3_000_000}),
		Put(&apiv1.ClusterSettings{VoterPlacement: apiv1.Placement(role), RegionNeighbors: []*apiv1.RegionNeighbors{{Region: "east", Neighbors: []string{"west"}}}}),
		Put(&apiv1.OidcProvider{Name: staff.Provider, Issuer: g.drawText("issuer"), Audience: "holdfast", Mappings: []*apiv1.ClaimMapping{{Claim: "groups", Value: "support", Role: role, Attributes: g.drawAttributes(1)}}}),
		enrollment, enrollment, enrollment,
		newDelete(identityKind, name), newDelete(routerKind, name),
		newBlock(0, &apiv1.SetFlag{Name: name, Value: g.IntN(2) == 0, DecidedMs: timeMs - g.Int64N(3)*600_000, BlockIds: []uint64{1 + g.Uint64N(9)}}),
		{Updates: []*apiv1.Update{{Body: &apiv1.Update_EnrollStaff{EnrollStaff: &apiv1.EnrollStaff{Name: name, Staff: staff, PublicKey: key, MappedRole: role, Claims: claims, KeepsKey: g.IntN(2) == 0}}}}},
		{Updates: []*apiv1.Update{{Body: &apiv1.Update_SetMappedRole{SetMappedRole: &apiv1.SetMappedRole{IdentityId: snapshot.identities.findID(name), Role: role, Claims: claims}}}}},
		{Assertions: []*apiv1.Assertion{{Name: "check", Allow: g.IntN(2) == 0, Action: dial, Identities: g.drawSelector(), Services: g.drawSelector()}}},
	}
	transaction := candidates[g.IntN(len(candidates))]
	if g.IntN(2) == 0 {
		transaction = g.drawCommand(snapshot, timeMs)
	}
	if actor, exists := snapshot.IdentityByName(g.drawName()); g.IntN(4) > 0 {
		transaction.ActorId, transaction.ActorKey = 0, nil
	} else if exists && snapshot.ResolvePermission(&apiv1.Actor{Id: uint32(actor.ID), Key: actor.PublicKey[:]}) >= PermissionSupport {
		transaction.ActorId, transaction.ActorKey = uint32(actor.ID), actor.PublicKey[:]
	}
	if g.IntN(3) == 0 {
		g.mutateFields(transaction.ProtoReflect(), timeMs)
	}
	return transaction
}

// TestRecordLog is the part of testdata/record_log.sh that runs in the tree of a release.
func TestRecordLog(t *testing.T) {
	path, seedCount := os.Getenv("HOLDFAST_RECORDED_LOG"), uint64(24)
	if path == "" {
		path, seedCount = filepath.Join(t.TempDir(), "log.gz"), 1
	}
	var compressed strings.Builder
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestCompression)
	for seed := range seedCount {
		g, machine, index := generator{rand.New(rand.NewPCG(seed, 2))}, New(), uint64(0)
		for ordinal := range int64(1000) {
			// drawCommand activates MaxRevision at the 300th minute.
			timeMs, transaction := (ordinal+1)*60_000, Put(listWarehouse()...)
			if ordinal > 0 {
				transaction = g.drawVariedCommand(machine.Current(), timeMs)
			}
			if ordinal == 299 {
				transaction = BuildActivation()
			}
			if index++; ordinal > 0 && g.IntN(400) == 0 {
				index = (index>>epochShift+1)<<epochShift + 1
			}
			command := EncodeValidCommand(transaction)
			_, _ = fmt.Fprintln(writer, index, timeMs, base64.StdEncoding.EncodeToString(command), applyAndDescribe(t, machine, index, timeMs, command))
		}
	}
	if err := errors.Join(writer.Close(), os.WriteFile(path, []byte(compressed.String()), 0o600)); err != nil {
		t.Fatal(err)
	}
	replayLog(t, path)
}
