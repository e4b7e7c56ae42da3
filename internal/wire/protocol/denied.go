package protocol

import wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"

// IsCoveredByDenial reports whether denied ends its identity's circuit with sequence, which was authorized at index.
func IsCoveredByDenial(denied *wirev1.Denied, index, sequence uint64) bool {
	return index <= denied.Error.GetIndex() && (denied.LastSequence == 0 || sequence <= denied.LastSequence)
}
