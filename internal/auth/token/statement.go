package token

import (
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/ids"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
	wirev1 "github.com/wirrin-logistics/holdfast/proto/holdfast/wire/v1"
)

// Each kind of statement has its own versioned prefix, so that a signature is
// never valid for another kind, for a JWT or for a TLS handshake.
const (
	beaconDomain            = "holdfast beacon v1\x00"
	loginDomain             = "holdfast login v1\x00"
	diskCounterDomain       = "holdfast disk counter v1\x00"
	clusterEpochDomain      = "holdfast cluster epoch v1\x00"
	membershipDomain        = "holdfast membership v1\x00"
	listenerDomain          = "holdfast listener v1\x00"
	listenerStatementDomain = "holdfast listener statement v1\x00"
	serviceDomain           = "holdfast service statement v1\x00"
	attributeDomain         = "holdfast attribute statement v1\x00"
	grantDomain             = "holdfast grant v1\x00"
	timeDomain              = "holdfast time v1\x00"
	viewDomain              = "holdfast view v1\x00"
	keySetDomain            = "holdfast key set v1\x00"
	blockRequestDomain      = "holdfast block request v1\x00"
	liftedBlocksDomain      = "holdfast lifted blocks v1\x00"
	blockIDDomain           = "holdfast block ID v1\x00"
	handshakeDomain         = "holdfast handshake v1\x00"
)

// encodeStatement is unambiguous because each domain has a fixed field count.
func encodeStatement(domain, clusterID string, suffix []byte, fields ...uint64) []byte {
	statement := make([]byte, 0, len(domain)+4+len(clusterID)+8*len(fields)+len(suffix))
	statement = append(statement, domain...)
	statement = append(binary.BigEndian.AppendUint32(statement, uint32(len(clusterID))), clusterID...)
	for _, field := range fields {
		statement = binary.BigEndian.AppendUint64(statement, field)
	}
	return append(statement, suffix...)
}

// SignBeacon returns a beacon for the cluster time now.
func SignBeacon(key SigningKey, clusterID string, now time.Time) *wirev1.Beacon {
	beacon := &wirev1.Beacon{TimeMs: now.UnixMilli(), ControllerId: uint32(key.ID.Controller), KeyId: key.ID.Key}
	beacon.Signature = ed25519.Sign(key.Private, encodeBeacon(clusterID, beacon))
	return beacon
}

// VerifyBeacon reports whether publicKey signed beacon.
func VerifyBeacon(publicKey ed25519.PublicKey, clusterID string, beacon *wirev1.Beacon) bool {
	return verifySignature(publicKey, encodeBeacon(clusterID, beacon), beacon.GetSignature())
}

func encodeBeacon(clusterID string, beacon *wirev1.Beacon) []byte {
	return encodeStatement(beaconDomain, clusterID, nil,
		uint64(beacon.GetTimeMs()), uint64(beacon.GetControllerId()), uint64(beacon.GetKeyId()))
}

// SignBlockRequest returns an operator's proof that it has asked to block the identity with name, under blockID.
func SignBlockRequest(key ed25519.PrivateKey, clusterID, name string, blockID uint64, now time.Time) *apiv1.BlockProof {
	proof := &apiv1.BlockProof{Identity: name, TimeMs: now.UnixMilli()}
	proof.Signature = ed25519.Sign(key, encodeBlockRequest(clusterID, proof))
	proof.IdSignature = ed25519.Sign(key, encodeBlockID(clusterID, proof, blockID))
	return proof
}

// VerifyBlockRequest reports whether publicKey signed proof.
func VerifyBlockRequest(publicKey ed25519.PublicKey, clusterID string, proof *apiv1.BlockProof) bool {
	return verifySignature(publicKey, encodeBlockRequest(clusterID, proof), proof.GetSignature())
}

// VerifyBlockID reports whether publicKey signed proof for blockID.
func VerifyBlockID(publicKey ed25519.PublicKey, clusterID string, proof *apiv1.BlockProof, blockID uint64) bool {
	return verifySignature(publicKey, encodeBlockID(clusterID, proof, blockID), proof.GetIdSignature())
}

func encodeBlockID(clusterID string, proof *apiv1.BlockProof, blockID uint64) []byte {
	return encodeStatement(blockIDDomain, clusterID, []byte(proof.GetIdentity()), uint64(proof.GetTimeMs()), blockID)
}

func encodeBlockRequest(clusterID string, proof *apiv1.BlockProof) []byte {
	return encodeStatement(blockRequestDomain, clusterID, []byte(proof.GetIdentity()), uint64(proof.GetTimeMs()))
}

// SignLogin returns a device's proof that it was attached to routerID at or
// after the time of beacon.
func SignLogin(key ed25519.PrivateKey, clusterID string, routerID ids.Router, beacon *wirev1.Beacon) []byte {
	return ed25519.Sign(key, encodeLogin(clusterID, routerID, beacon))
}

// VerifyLogin reports whether signature is publicKey's SignLogin. It does not verify beacon.
func VerifyLogin(publicKey ed25519.PublicKey, clusterID string, routerID ids.Router, beacon *wirev1.Beacon, signature []byte) bool {
	return verifySignature(publicKey, encodeLogin(clusterID, routerID, beacon), signature)
}

// The proof covers the beacon's signature, which nobody can predict. A router
// therefore cannot collect proofs for a future time.
func encodeLogin(clusterID string, routerID ids.Router, beacon *wirev1.Beacon) []byte {
	return encodeStatement(loginDomain, clusterID, beacon.GetSignature(), uint64(routerID), uint64(beacon.GetTimeMs()))
}

// SignDiskCounter sets counter.Signature, with a controller's node key.
func SignDiskCounter(key ed25519.PrivateKey, clusterID string, counter *wirev1.DiskCounter) {
	counter.Signature = ed25519.Sign(key, encodeDiskCounter(clusterID, counter))
}

// VerifyDiskCounter reports whether publicKey signed counter.
func VerifyDiskCounter(publicKey ed25519.PublicKey, clusterID string, counter *wirev1.DiskCounter) bool {
	return verifySignature(publicKey, encodeDiskCounter(clusterID, counter), counter.GetSignature())
}

func encodeDiskCounter(clusterID string, counter *wirev1.DiskCounter) []byte {
	return encodeStatement(diskCounterDomain, clusterID, nil,
		uint64(counter.GetControllerId()), counter.GetClusterEpoch(), counter.GetRaftId(), counter.GetCounter())
}

// SignClusterEpoch sets epoch.Signature, with the node key of epoch.SignerId.
func SignClusterEpoch(key ed25519.PrivateKey, clusterID string, epoch *wirev1.ClusterEpoch) {
	epoch.Signature = ed25519.Sign(key, encodeClusterEpoch(clusterID, epoch))
}

// VerifyClusterEpoch reports whether publicKey signed epoch.
func VerifyClusterEpoch(publicKey ed25519.PublicKey, clusterID string, epoch *wirev1.ClusterEpoch) bool {
	return verifySignature(publicKey, encodeClusterEpoch(clusterID, epoch), epoch.GetSignature())
}

func encodeClusterEpoch(clusterID string, epoch *wirev1.ClusterEpoch) []byte {
	return encodeStatement(clusterEpochDomain, clusterID, epoch.GetId(), epoch.GetNumber(), uint64(epoch.GetSignerId()))
}

// SignListener returns a host's proof that handshakeKey belongs to its listener for service.
func SignListener(key ed25519.PrivateKey, clusterID, service string, binding ids.Binding, handshakeKey []byte) []byte {
	return ed25519.Sign(key, encodeListener(clusterID, service, binding, handshakeKey))
}

// VerifyListener reports whether signature is publicKey's SignListener.
func VerifyListener(publicKey ed25519.PublicKey, clusterID, service string, binding ids.Binding, handshakeKey, signature []byte) bool {
	return verifySignature(publicKey, encodeListener(clusterID, service, binding, handshakeKey), signature)
}

func encodeListener(clusterID, service string, binding ids.Binding, handshakeKey []byte) []byte {
	return append(encodeStatement(listenerDomain, clusterID, handshakeKey, uint64(binding), uint64(len(handshakeKey))), service...)
}

// SignHandshake returns a device's proof that it made the handshake that transcript identifies.
func SignHandshake(key ed25519.PrivateKey, clusterID string, transcript []byte) []byte {
	return ed25519.Sign(key, encodeStatement(handshakeDomain, clusterID, transcript))
}

// VerifyHandshake reports whether signature is publicKey's SignHandshake.
func VerifyHandshake(publicKey ed25519.PublicKey, clusterID string, transcript, signature []byte) bool {
	return verifySignature(publicKey, encodeStatement(handshakeDomain, clusterID, transcript), signature)
}
