package identity

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"time"
	"unicode"

	"google.golang.org/protobuf/encoding/protowire"
)

// An invitation is its prefix and the unpadded URL-safe base64 of: ID (8 bytes), expiry in Unix milliseconds or 0 (8),
// CA public key (32), the peer name and then each gateway address (each a varint length and its bytes), MAC (16),
// and CRC-32 (4). The checksum lets a peer, which cannot verify the MAC, detect a copying error.
const (
	invitationFamily = "holdfast"
	invitationPrefix = invitationFamily + "1_"

	invitationFixedSize    = 8 + 8 + ed25519.PublicKeySize
	invitationMACSize      = 16
	maxInvitationTextBytes = 64 << 10
	// maxInvitationWords bounds the search for the end of an invitation that other text follows.
	maxInvitationWords = 64
)

// The errors that ParseInvitation and VerifyInvitation wrap.
var (
	ErrMalformedInvitation = errors.New("malformed invitation")
	ErrForeignInvitation   = errors.New("invitation was not issued by this cluster")
	ErrExpiredInvitation   = errors.New("invitation expired")

	errDamagedInvitation = fmt.Errorf("%w: it is truncated or mistyped; copy the whole text again", ErrMalformedInvitation)
)

// InvitationOptions describe a new invitation.
type InvitationOptions struct {
	GatewayAddresses []string
	// PeerName makes the invitation personal: every peer that enrols with it gets the same ID.
	PeerName string
	// Lifetime is the time during which peers may enrol; 0 is unlimited.
	Lifetime time.Duration
	// IsLimited makes gateways count each use against the invitation's record in the catalog.
	IsLimited bool
}

// Invitation is the content of an invitation's text.
type Invitation struct {
	ID               uint64
	GatewayAddresses []string
	PeerName         string
	CAPublicKey      ed25519.PublicKey
	// ExpiresAt is zero when the invitation does not expire.
	ExpiresAt time.Time
	// IsLimited is set only by VerifyInvitation. It is encoded in the MAC, so peers of every release parse the text.
	IsLimited bool
}

// NewInvitation returns an invitation's text, which is a secret, and its random ID, which is never 0.
func (a *Authority) NewInvitation(options InvitationOptions) (text string, id uint64) {
	var random [8]byte
	_, _ = rand.Read(random[:]) // rand.Read never returns an error.
	id = max(binary.BigEndian.Uint64(random[:]), 1)
	var expiry int64
	if options.Lifetime != 0 {
		expiry = a.now().Add(options.Lifetime).UnixMilli()
	}
	body := binary.BigEndian.AppendUint64(nil, id)
	body = binary.BigEndian.AppendUint64(body, uint64(expiry))
	body = append(body, a.publicKey...)
	for _, field := range append([]string{options.PeerName}, options.GatewayAddresses...) {
		body = protowire.AppendString(body, field)
	}
	return encodeInvitation(append(body, a.computeInvitationMAC(body, options.IsLimited)...)), id
}

// ParseInvitation decodes an invitation without checking its authenticity or expiry.
// It ignores byte order marks and whitespace, including line breaks within the text.
func ParseInvitation(text string) (Invitation, error) {
	body, _, err := decodeInvitation(text)
	if err != nil {
		return Invitation{}, err
	}
	return parseInvitationBody(body)
}

// VerifyInvitation decodes an invitation that this cluster issued and that has not expired.
func (a *Authority) VerifyInvitation(text string) (Invitation, error) {
	body, mac, err := decodeInvitation(text)
	if err != nil {
		return Invitation{}, err
	}
	isLimited := hmac.Equal(mac, a.computeInvitationMAC(body, true))
	if !isLimited && !hmac.Equal(mac, a.computeInvitationMAC(body, false)) {
		return Invitation{}, fmt.Errorf("%w; ask the operator for a new one", ErrForeignInvitation)
	}
	invitation, err := parseInvitationBody(body)
	if err == nil && !invitation.ExpiresAt.IsZero() && a.now().After(invitation.ExpiresAt) {
		return Invitation{}, fmt.Errorf("%w at %s; ask the operator for a new one",
			ErrExpiredInvitation, invitation.ExpiresAt.Format(time.RFC3339))
	}
	invitation.IsLimited = isLimited
	return invitation, err
}

func (a *Authority) computeInvitationMAC(body []byte, isLimited bool) []byte {
	purpose := "invitation v1"
	if isLimited {
		purpose = "limited invitation v1"
	}
	mac := a.key.Derive(purpose, body)
	return mac[:invitationMACSize]
}

func encodeInvitation(signed []byte) string {
	data := binary.BigEndian.AppendUint32(signed, crc32.ChecksumIEEE(signed))
	return invitationPrefix + base64.RawURLEncoding.EncodeToString(data)
}

func decodeInvitation(text string) (body, mac []byte, err error) {
	if len(text) > maxInvitationTextBytes {
		return nil, nil, fmt.Errorf("%w: it has %d bytes; the limit is %d", ErrMalformedInvitation, len(text), maxInvitationTextBytes)
	}
	// Editors and mail programs wrap an invitation, so its words are joined.
	words := strings.FieldsFunc(text, isIgnoredRune)
	if body, mac, err = decodeWords(words); err != nil {
		for count := 1; count < min(len(words), maxInvitationWords); count++ {
			if _, _, startErr := decodeWords(words[:count]); startErr == nil {
				return nil, nil, fmt.Errorf("%w: it is followed by other text or further invitations; keep only one invitation", ErrMalformedInvitation)
			}
		}
	}
	return body, mac, err
}

func decodeWords(words []string) (body, mac []byte, err error) {
	text := strings.Join(words, "")
	encoded, hasPrefix := strings.CutPrefix(text, invitationPrefix)
	if !hasPrefix {
		if version, ok := strings.CutPrefix(text, invitationFamily); ok && len(version) > 1 && version[1] == '_' {
			return nil, nil, fmt.Errorf("%w: version %q is not supported; upgrade holdfast", ErrMalformedInvitation, version[:1])
		}
		return nil, nil, fmt.Errorf("%w: expected text that starts with %q", ErrMalformedInvitation, invitationPrefix)
	}
	data, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	if err != nil || len(data) <= invitationFixedSize+invitationMACSize+crc32.Size {
		return nil, nil, errDamagedInvitation
	}
	checksumOffset := len(data) - crc32.Size
	if crc32.ChecksumIEEE(data[:checksumOffset]) != binary.BigEndian.Uint32(data[checksumOffset:]) {
		return nil, nil, errDamagedInvitation
	}
	macOffset := checksumOffset - invitationMACSize
	return data[:macOffset], data[macOffset:checksumOffset], nil
}

// parseInvitationBody requires more than invitationFixedSize bytes.
func parseInvitationBody(body []byte) (Invitation, error) {
	var fields []string
	for rest := body[invitationFixedSize:]; len(rest) > 0; {
		field, length := protowire.ConsumeString(rest)
		if length < 0 {
			return Invitation{}, errDamagedInvitation
		}
		fields, rest = append(fields, field), rest[length:]
	}
	invitation := Invitation{
		ID:               binary.BigEndian.Uint64(body),
		CAPublicKey:      body[16:invitationFixedSize:invitationFixedSize],
		PeerName:         fields[0],
		GatewayAddresses: fields[1:],
	}
	if expiry := int64(binary.BigEndian.Uint64(body[8:])); expiry != 0 {
		invitation.ExpiresAt = time.UnixMilli(expiry).UTC()
	}
	return invitation, nil
}

// isIgnoredRune matches whitespace and invisible format characters, which mail and chat programs insert.
func isIgnoredRune(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) }
