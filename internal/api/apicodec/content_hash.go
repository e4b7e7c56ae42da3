package apicodec

import (
	"crypto/sha256"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// HashContent returns a nonzero hash of what messages ask for. It omits the
// file positions, which a retry from another path changes, and has_fixed_attributes and has_narrow_condition, which a retry at a v0.4.1 member lacks.
func HashContent(messages ...proto.Message) (uint64, error) {
	digest := sha256.New()
	for _, message := range messages {
		options := protodelim.MarshalOptions{MarshalOptions: proto.MarshalOptions{Deterministic: true}}
		if _, err := options.MarshalTo(digest, omitUnhashedFields(message)); err != nil {
			return 0, apierror.New(apierror.InvalidArgument, "encode the request: %v", err)
		}
	}
	return binary.BigEndian.Uint64(digest.Sum(nil)) | 1, nil
}

// HashTransaction is HashContent before the actor is set. It copies one object at a time, and not the whole transaction.
func HashTransaction(transaction *apiv1.Transaction) (uint64, error) {
	puts := transaction.Puts
	transaction.Puts = nil
	defer func() { transaction.Puts = puts }()
	messages := []proto.Message{transaction}
	for _, object := range puts {
		messages = append(messages, object)
	}
	return HashContent(messages...)
}

// omitUnhashedFields does not modify message. It copies no identity, of which a manifest may have millions, and which has no such field.
func omitUnhashedFields(message proto.Message) proto.Message {
	if object, _ := message.(*apiv1.Object); object.GetIdentity() != nil {
		return &apiv1.Object{Body: object.Body, ReplacesJwks: object.ReplacesJwks}
	}
	content := proto.Clone(message)
	clearUnhashedFields(content.ProtoReflect())
	return content
}

func clearUnhashedFields(message protoreflect.Message) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Name() == "source", field.Name() == "has_fixed_attributes", field.Name() == "has_narrow_condition":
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
