package adminapi

import (
	"compress/gzip"
	"errors"
	"fmt"
	"io"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/wirrin-logistics/holdfast/internal/api/apicodec"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

const binaryCodecName = "proto"

var errNotProtobuf = errors.New("value is not a protobuf message")

// buildCodecOptions returns the options that decode requests of at most maxSize bytes.
func buildCodecOptions(maxSize int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxSize),
		connect.WithCodec(codec{binaryCodecName}),
		connect.WithCodec(codec{"json"}),
		connect.WithCodec(codec{"json; charset=utf-8"}),
		connect.WithCompression("gzip",
			func() connect.Decompressor { return &limitedDecompressor{maxSize: maxSize} },
			func() connect.Compressor { return gzip.NewWriter(io.Discard) }),
	)
}

// codec counts a request's values before it decodes them. In JSON it spells
// fields as the .proto files do, and refuses unknown ones: a misspelled
// min_index or dry_run must not be ignored.
type codec struct{ name string }

func (c codec) Name() string { return c.name }

func (c codec) Marshal(value any) ([]byte, error) {
	message, ok := value.(proto.Message)
	switch {
	case !ok:
		return nil, errNotProtobuf
	case c.name == binaryCodecName:
		return proto.Marshal(message)
	}
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
}

func (c codec) Unmarshal(content []byte, value any) error {
	message, ok := value.(proto.Message)
	if !ok {
		return errNotProtobuf
	}
	if err := c.decodeMessage(content, message); err != nil {
		// The library quotes an unknown field's name or a wrong value whole.
		return fmt.Errorf("%.512s", err.Error())
	}
	return nil
}

func (c codec) decodeMessage(content []byte, message proto.Message) error {
	if c.name != binaryCodecName {
		if err := apicodec.CheckJSONCounts(content); err != nil {
			return err
		}
		return protojson.Unmarshal(content, message)
	}
	// Other requests are small, and may gain fields that an older controller can ignore.
	if _, isApply := message.(*apiv1.ApplyRequest); isApply {
		if err := apicodec.CheckBinaryFields(content, message.ProtoReflect().Descriptor()); err != nil {
			return err
		}
	}
	return proto.Unmarshal(content, message)
}

// limitedDecompressor fails after maxSize bytes. Connect would decompress the rest to report its size.
type limitedDecompressor struct {
	gzip.Reader
	maxSize, readSize int
}

func (d *limitedDecompressor) Reset(source io.Reader) error {
	d.readSize = 0
	return d.Reader.Reset(source)
}

func (d *limitedDecompressor) Read(buffer []byte) (int, error) {
	count, err := d.Reader.Read(buffer)
	if d.readSize += count; d.readSize > d.maxSize {
		return 0, fmt.Errorf("the request has more than %d bytes", d.maxSize)
	}
	return count, err
}
