package api

import (
	"crypto/sha256"
	"encoding/binary"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wirrin-logistics/holdfast/internal/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// hashContent returns a nonzero hash of what transaction asks for, before its actor is set.
// It omits the file positions, which a retry from another path changes.
func hashContent(transaction *apiv1.Transaction) (uint64, error) {
	content := transaction.CloneVT()
	clearSources(content.ProtoReflect())
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(content)
	if err != nil {
		return 0, apierror.New(apierror.InvalidArgument, "encode the transaction: %v", err)
	}
	digest := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(digest[:]) | 1, nil
}

func clearSources(message protoreflect.Message) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Name() == "source":
			message.Clear(field)
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for index := range value.List().Len() {
				clearSources(value.List().Get(index).Message())
			}
		default:
			clearSources(value.Message())
		}
		return true
	})
}
