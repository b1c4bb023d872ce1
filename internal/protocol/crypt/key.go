// Package crypt derives every secret from the cluster key and encrypts files in independently verifiable chunks.
//
// ../README.md specifies the formats. All types are safe for concurrent use.
package crypt

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"log/slog"
	"sync"
)

const redactedKey = "[cluster key]"

// Key is the cluster key. Its text encoding is hexadecimal; fmt and slog print a placeholder instead.
type Key [32]byte

// NewKey returns a random key.
func NewKey() Key {
	var key Key
	_, _ = rand.Read(key[:]) // rand.Read never returns an error.
	return key
}

// Derive returns a secret that is independent for each pair of purpose and context.
func (k Key) Derive(purpose string, context []byte) [32]byte {
	state := deriverPool.Get().(*deriver)
	defer deriverPool.Put(state)
	if state.mac == nil || !hmac.Equal(state.key[:], k[:]) {
		state.key = k
		state.mac = hmac.New(sha256.New, state.key[:])
	}
	state.buffer = binary.BigEndian.AppendUint32(state.buffer[:0], uint32(len(purpose)))
	state.buffer = append(append(state.buffer, purpose...), context...)
	state.mac.Reset()
	state.mac.Write(state.buffer)
	state.buffer = state.mac.Sum(state.buffer[:0])
	return [32]byte(state.buffer)
}

// deriver is an HMAC that has processed its key, which is most of the work of a derivation.
type deriver struct {
	key    Key
	mac    hash.Hash
	buffer []byte
}

var deriverPool = sync.Pool{New: func() any { return new(deriver) }}

// String returns a placeholder, which keeps the key out of error messages.
func (Key) String() string { return redactedKey }

// LogValue returns a placeholder, which keeps the key out of logs.
func (Key) LogValue() slog.Value { return slog.StringValue(redactedKey) }

// MarshalText returns the key in hexadecimal.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText parses a key in hexadecimal.
func (k *Key) UnmarshalText(text []byte) error {
	if expected := hex.EncodedLen(len(k)); len(text) != expected {
		return fmt.Errorf("cluster key has %d characters; expected %d", len(text), expected)
	}
	if _, err := hex.Decode(k[:], text); err != nil {
		return errors.New("cluster key is not hexadecimal")
	}
	return nil
}

// FileID identifies a file's content without revealing its hash to anyone who lacks the cluster key.
type FileID [32]byte

// ComputeFileID returns the ID of the content that has the given SHA-256 digest.
func (k Key) ComputeFileID(digest [32]byte) FileID { return k.Derive("file id v1", digest[:]) }

// ParseFileID converts the 32 raw bytes of a message field.
func ParseFileID(raw []byte) (FileID, error) {
	if len(raw) != len(FileID{}) {
		return FileID{}, fmt.Errorf("file ID has %d bytes; expected %d", len(raw), len(FileID{}))
	}
	return FileID(raw), nil
}

// String returns the ID in hexadecimal.
func (id FileID) String() string { return hex.EncodeToString(id[:]) }
