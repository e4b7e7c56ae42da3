package token

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/ids"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// message is a generated protobuf type.
type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// Encode returns the encoding of a statement or of a wirev1.Signed.
func Encode(content message) []byte {
	// Marshaling fails only for required fields, and proto3 has none.
	encoded, _ := content.MarshalVT()
	return encoded
}

// ParseSigned decodes a wirev1.Signed without verifying it. The result does not alias encoded.
func ParseSigned(encoded []byte) (*wirev1.Signed, error) {
	signed := &wirev1.Signed{}
	if err := signed.UnmarshalVT(encoded); err != nil {
		return nil, apierror.New(apierror.Unauthenticated, "signed statement is malformed: %v", err)
	}
	return signed, nil
}

// GetSignerID returns the key that signed claims to be under.
func GetSignerID(signed *wirev1.Signed) KeyID {
	return KeyID{Controller: ids.Controller(signed.GetControllerId()), Key: signed.GetKeyId()}
}

func encodeSigned(domain, clusterID string, signed *wirev1.Signed) []byte {
	return encodeStatement(domain, clusterID, signed.GetContent(), uint64(signed.GetControllerId()), uint64(signed.GetKeyId()))
}

func signMessage(domain string, key SigningKey, clusterID string, content message) *wirev1.Signed {
	signed := &wirev1.Signed{Content: Encode(content), ControllerId: uint32(key.ID.Controller), KeyId: key.ID.Key}
	signed.Signature = ed25519.Sign(key.Private, encodeSigned(domain, clusterID, signed))
	return signed
}

// verifyMessage decodes signed into content, and returns content. The error is
// UNKNOWN_KEY if resolveKey returns nil, else UNAUTHENTICATED.
func verifyMessage[M message](domain string, signed *wirev1.Signed, clusterID string, resolveKey KeyResolver, content M) (M, error) {
	var none M
	signer := GetSignerID(signed)
	publicKey := resolveKey(signer)
	if publicKey == nil {
		return none, apierror.New(apierror.UnknownKey, "signing key %s is not committed", signer)
	}
	if !verifySignature(publicKey, encodeSigned(domain, clusterID, signed), signed.GetSignature()) || content.UnmarshalVT(signed.GetContent()) != nil {
		return none, apierror.New(apierror.Unauthenticated, "%T has an invalid signature for key %s", content, signer)
	}
	return content, nil
}

// SignListenerStatement returns statement under key.
func SignListenerStatement(key SigningKey, clusterID string, statement *wirev1.ListenerStatement) *wirev1.Signed {
	return signMessage(listenerStatementDomain, key, clusterID, statement)
}

// VerifyListenerStatement returns the content of signed. The caller checks its
// expiry. The error is UNKNOWN_KEY if resolveKey returns nil, else UNAUTHENTICATED.
func VerifyListenerStatement(signed *wirev1.Signed, clusterID string, resolveKey KeyResolver) (*wirev1.ListenerStatement, error) {
	return verifyMessage(listenerStatementDomain, signed, clusterID, resolveKey, &wirev1.ListenerStatement{})
}

// SignServiceStatement returns statement under key.
func SignServiceStatement(key SigningKey, clusterID string, statement *wirev1.ServiceStatement) *wirev1.Signed {
	return signMessage(serviceDomain, key, clusterID, statement)
}

// VerifyServiceStatement is VerifyListenerStatement for a service.
func VerifyServiceStatement(signed *wirev1.Signed, clusterID string, resolveKey KeyResolver) (*wirev1.ServiceStatement, error) {
	return verifyMessage(serviceDomain, signed, clusterID, resolveKey, &wirev1.ServiceStatement{})
}

// SignAttributeStatement returns statement under key.
func SignAttributeStatement(key SigningKey, clusterID string, statement *wirev1.AttributeStatement) *wirev1.Signed {
	return signMessage(attributeDomain, key, clusterID, statement)
}

// VerifyAttributeStatement is VerifyListenerStatement for attributes, which have no expiry.
func VerifyAttributeStatement(signed *wirev1.Signed, clusterID string, resolveKey KeyResolver) (*wirev1.AttributeStatement, error) {
	return verifyMessage(attributeDomain, signed, clusterID, resolveKey, &wirev1.AttributeStatement{})
}

// SignLiftedBlocks returns statement under key.
func SignLiftedBlocks(key SigningKey, clusterID string, statement *wirev1.LiftedBlocks) *wirev1.Signed {
	return signMessage(liftedBlocksDomain, key, clusterID, statement)
}

// VerifyLiftedBlocks is VerifyListenerStatement for the end of pending blocks, which has no expiry.
func VerifyLiftedBlocks(signed *wirev1.Signed, clusterID string, resolveKey KeyResolver) (*wirev1.LiftedBlocks, error) {
	return verifyMessage(liftedBlocksDomain, signed, clusterID, resolveKey, &wirev1.LiftedBlocks{})
}

// SignGrantStatement returns grant under key.
func SignGrantStatement(key SigningKey, clusterID string, grant *wirev1.Grant) *wirev1.Signed {
	return signMessage(grantDomain, key, clusterID, grant)
}

// VerifyGrantStatement is VerifyListenerStatement for a grant.
func VerifyGrantStatement(signed *wirev1.Signed, clusterID string, resolveKey KeyResolver) (*wirev1.Grant, error) {
	return verifyMessage(grantDomain, signed, clusterID, resolveKey, &wirev1.Grant{})
}

// SignTimeStatement returns statement under key.
func SignTimeStatement(key SigningKey, clusterID string, statement *wirev1.TimeStatement) *wirev1.Signed {
	return signMessage(timeDomain, key, clusterID, statement)
}

// VerifyTimeStatement is VerifyListenerStatement for a time. The caller checks its nonce.
func VerifyTimeStatement(signed *wirev1.Signed, clusterID string, resolveKey KeyResolver) (*wirev1.TimeStatement, error) {
	return verifyMessage(timeDomain, signed, clusterID, resolveKey, &wirev1.TimeStatement{})
}

// SignViewStatement returns statement under key.
func SignViewStatement(key SigningKey, clusterID string, statement *wirev1.ViewStatement) *wirev1.Signed {
	return signMessage(viewDomain, key, clusterID, statement)
}

// VerifyViewStatement is VerifyListenerStatement for a service view, which has no expiry.
func VerifyViewStatement(signed *wirev1.Signed, clusterID string, resolveKey KeyResolver) (*wirev1.ViewStatement, error) {
	return verifyMessage(viewDomain, signed, clusterID, resolveKey, &wirev1.ViewStatement{})
}

// HashView returns the digest of an encoded wirev1.ServiceView or wirev1.ViewPage.
func HashView(encoded []byte) []byte {
	const digestSize = 16
	hash := sha256.Sum256(encoded)
	return hash[:digestSize:digestSize]
}

// HashSession returns the SHA-256 of an encoded session token.
func HashSession(encoded string) [sha256.Size]byte {
	return sha256.Sum256(append(make([]byte, 0, 1280), encoded...))
}

// HashDestinations returns the digest of a service's addresses and ports, or nil if it has neither.
func HashDestinations(addresses, ports []string) []byte {
	if len(addresses) == 0 && len(ports) == 0 {
		return nil
	}
	var encoded []byte
	for _, list := range [][]string{addresses, ports} {
		encoded = binary.AppendUvarint(encoded, uint64(len(list)))
		for _, entry := range list {
			encoded = append(binary.AppendUvarint(encoded, uint64(len(entry))), entry...)
		}
	}
	digest := sha256.Sum256(encoded)
	return digest[:]
}

// HashTarget returns the digest of a terminator's target, which is "" if it forwards.
func HashTarget(target string) []byte {
	digest := sha256.Sum256([]byte(target))
	return digest[:]
}
