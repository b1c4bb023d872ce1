// Package tlsrecord is the record protocol of TLS 1.3 (RFC 8446, section 5), for connections whose handshake crypto/tls
// has performed. The remote side sees no difference.
//
// crypto/tls accepts no other cipher implementation, copies each byte twice, makes a system call for each record and
// keeps a buffer for each connection. Here package aesgcm encrypts from the caller's buffer and decrypts into it where
// it can, and an idle connection holds no buffer. journal/record-layer.md has the gain.
//
// A record that is invalid ends the connection without an alert. Of the messages after the handshake, only KeyUpdate is
// accepted: a client of this package asks for no session ticket, and offers no later authentication.
package tlsrecord

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"hash"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/selwyn-commons/holdfast/internal/protocol/aesgcm"
)

// A record is a header (an outer type, a legacy version and the body's length) and a body. The body is the encryption of
// the content, its type and any padding.
const (
	// MaxContentSize is the most plaintext in one record, and Overhead the bytes by which a Sealer's record is longer.
	MaxContentSize = 16 << 10
	Overhead       = headerSize + 1 + aesgcm.TagSize

	headerSize    = 5
	maxRecordSize = headerSize + MaxContentSize + 256

	typeAlert           = 21
	typeHandshake       = 22
	typeApplicationData = 23

	alertLevelWarning = 1
	alertCloseNotify  = 0
	alertUserCanceled = 90

	// headerPrefix precedes the length in every encrypted record.
	headerPrefix = "\x17\x03\x03"
	// keyUpdatePrefix is followed by 1 if the receiver must update its own key too, or else by 0.
	keyUpdatePrefix = "\x18\x00\x00\x01"
)

// getRecordSize returns the length of the record that starts data, or headerSize if its header is incomplete.
func getRecordSize(data []byte) int {
	if len(data) < headerSize {
		return headerSize
	}
	return headerSize + int(binary.BigEndian.Uint16(data[len(headerPrefix):]))
}

type cipherSuite struct {
	keySize int
	newHash func() hash.Hash
	newAEAD func(key []byte) cipher.AEAD
}

var cipherSuites = map[uint16]*cipherSuite{
	tls.TLS_AES_128_GCM_SHA256:       {16, sha256.New, aesgcm.New},
	tls.TLS_AES_256_GCM_SHA384:       {32, sha512.New384, aesgcm.New},
	tls.TLS_CHACHA20_POLY1305_SHA256: {chacha20poly1305.KeySize, sha256.New, newChaChaAEAD},
}

func newChaChaAEAD(key []byte) cipher.AEAD {
	aead, err := chacha20poly1305.New(key)
	if err != nil {
		panic(fmt.Sprintf("create ChaCha20-Poly1305 cipher: %v", err))
	}
	return aead
}

// expandLabel is HKDF-Expand-Label with an empty context (section 7.1).
func (s *cipherSuite) expandLabel(secret []byte, label string, length int) []byte {
	label = "tls13 " + label
	info := append(append(binary.BigEndian.AppendUint16(nil, uint16(length)), byte(len(label))), label...)
	expanded, err := hkdf.Expand(s.newHash, secret, string(append(info, 0)), length)
	if err != nil {
		panic(fmt.Sprintf("derive %d bytes for %q: %v", length, label, err))
	}
	return expanded
}

// trafficKey protects the records of one direction.
type trafficKey struct {
	aead cipher.AEAD
	// sequenceNumber is that of the next record.
	sequenceNumber uint64
	// nonce is a field so that a record needs no allocation.
	iv, nonce [aesgcm.NonceSize]byte
	suite     *cipherSuite
	secret    []byte
}

func (s *cipherSuite) deriveKey(secret []byte) trafficKey {
	return trafficKey{
		aead: s.newAEAD(s.expandLabel(secret, "key", s.keySize)), iv: [aesgcm.NonceSize]byte(s.expandLabel(secret, "iv", aesgcm.NonceSize)),
		suite: s, secret: secret,
	}
}

// updateKey follows a KeyUpdate (section 7.2).
func (k *trafficKey) updateKey() {
	*k = k.suite.deriveKey(k.suite.expandLabel(k.secret, "traffic upd", len(k.secret)))
}

func (k *trafficKey) computeNonce() []byte {
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^k.sequenceNumber)
	return k.nonce[:]
}

// sealRecord encrypts the body in place. record has its header, and ends with the content type and the space for the
// tag. The bytes before the content type are taken from contentEnd.
func (k *trafficKey) sealRecord(record, contentEnd []byte) {
	body := record[headerSize : len(record)-aesgcm.TagSize]
	aesgcm.SealWithInsert(k.aead, k.computeNonce(), body, len(body)-1-len(contentEnd), contentEnd, record[:headerSize])
	k.sequenceNumber++
}

// openRecord decrypts the body into the start of dst, which may be the body. A failure overwrites those bytes, and uses
// no sequence number.
func (k *trafficKey) openRecord(dst, record []byte) (plaintext []byte, err error) {
	if plaintext, err = k.aead.Open(dst[:0], k.computeNonce(), record[headerSize:], record[:headerSize]); err == nil {
		k.sequenceNumber++
	}
	return plaintext, err
}
