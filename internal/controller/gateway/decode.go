package gateway

import (
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// borrowedDial is a dial whose strings and key alias the frame that it was
// decoded from. The generated decoder allocates about 900 bytes for a dial, and
// at full rate the resulting collections set the p99.
type borrowedDial struct {
	requestID uint64
	request   wirev1.DialRequest
	device    wirev1.Device
}

// decode accepts a RouterMessage that holds a dial without a binding or hints,
// with its fields in the order of their numbers. It returns false for any other
// payload, which is then left to the generated decoder.
func (d *borrowedDial) decode(payload []byte) bool {
	message := fieldReader(payload)
	d.requestID = message.readVarint(1)
	dial := fieldReader(message.readBytes(8))
	device := fieldReader(dial.readBytes(1))
	if len(device) == 0 {
		return false
	}
	d.device.IdentityId = uint32(device.readVarint(1))
	d.device.PublicKey = device.readBytes(2)
	d.device.CertificateExpiryMs = int64(device.readVarint(3))
	d.request.Device = &d.device
	d.request.Token, d.request.Service = dial.readString(2), dial.readString(3)
	d.request.Sequence, d.request.Epoch = dial.readVarint(4), dial.readVarint(5)
	return len(message) == 0 && len(dial) == 0 && len(device) == 0
}

// fieldReader is the unread part of a protobuf message. A method consumes the
// next field only if that is well-formed and has the given number and type.
type fieldReader []byte

// hasTag requires a number below 16, whose tag is one byte.
func (r fieldReader) hasTag(number protowire.Number, wireType protowire.Type) bool {
	return len(r) > 0 && uint64(r[0]) == protowire.EncodeTag(number, wireType)
}

func (r *fieldReader) readVarint(number protowire.Number) uint64 {
	if r.hasTag(number, protowire.VarintType) {
		if value, length := protowire.ConsumeVarint((*r)[1:]); length > 0 {
			*r = (*r)[1+length:]
			return value
		}
	}
	return 0
}

func (r *fieldReader) readBytes(number protowire.Number) []byte {
	if r.hasTag(number, protowire.BytesType) {
		if value, length := protowire.ConsumeBytes((*r)[1:]); length > 0 {
			*r = (*r)[1+length:]
			return value
		}
	}
	return nil
}

func (r *fieldReader) readString(number protowire.Number) string {
	value := r.readBytes(number)
	return unsafe.String(unsafe.SliceData(value), len(value))
}
