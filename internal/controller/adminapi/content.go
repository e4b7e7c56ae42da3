package adminapi

import (
	"crypto/sha256"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// hashContent returns a nonzero hash of what messages ask for. It omits the
// file positions, which a retry from another path changes, and has_fixed_attributes, which a retry at a v0.4.1 member lacks.
func hashContent(messages ...proto.Message) (uint64, error) {
	digest := sha256.New()
	for _, message := range messages {
		content := proto.Clone(message)
		clearUnhashedFields(content.ProtoReflect())
		options := protodelim.MarshalOptions{MarshalOptions: proto.MarshalOptions{Deterministic: true}}
		if _, err := options.MarshalTo(digest, content); err != nil {
			return 0, apierror.New(apierror.InvalidArgument, "encode the request: %v", err)
		}
	}
	return binary.BigEndian.Uint64(digest.Sum(nil)) | 1, nil
}

// hashTransaction is hashContent before the actor is set. It copies one object at a time, and not the whole transaction.
func hashTransaction(transaction *apiv1.Transaction) (uint64, error) {
	puts := transaction.Puts
	transaction.Puts = nil
	defer func() { transaction.Puts = puts }()
	messages := []proto.Message{transaction}
	for _, object := range puts {
		messages = append(messages, object)
	}
	return hashContent(messages...)
}

func clearUnhashedFields(message protoreflect.Message) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Name() == "source", field.Name() == "has_fixed_attributes":
			message.Clear(field)
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for index := range value.List().Len() {
				clearUnhashedFields(value.List().Get(index).Message())
			}
		default:
			clearUnhashedFields(value.Message())
		}
		return true
	})
}
