package wire

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// Prove is served by a peer.
var Prove = link.Method[ProveRequest, ProveResponse]{ID: 38, Name: "Prove"}

// NewProofNonce returns a random value for ProveRequest.Nonce.
func NewProofNonce() []byte { return []byte(rand.Text()) }

// ComputeProof returns the HMAC-SHA-256 of a range of an encrypted file, with nonce as the key.
func ComputeProof(nonce, sealed []byte) []byte {
	digest := hmac.New(sha256.New, nonce)
	digest.Write(sealed)
	return digest.Sum(nil)
}
