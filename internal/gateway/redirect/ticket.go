package redirect

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"errors"
	"net/http"
	"net/url"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A ticket that includes a token is equal for one ticketPeriod, so that browsers can cache its response, and is valid for one more.
	ticketPeriod = 5 * time.Minute
	nonceBytes   = 12
)

var (
	errInvalidTicket = errors.New("the ticket in the path is invalid; request the file's own URL")
	errExpiredTicket = errors.New("the ticket in the path has expired; request the file's own URL")
)

// ticket is the parts of a request that a browser changes or drops when it follows a redirect.
type ticket struct{ *wire.RedirectTicket }

// newTicket sets no expiry without a token, because the ticket then grants nothing that the original URL does not.
func newTicket(request *http.Request, profile string, now time.Time) ticket {
	header := request.Header
	created := &wire.RedirectTicket{
		Profile: profile, Host: []byte(request.Host), Target: []byte(request.URL.RequestURI()), IsCors: header.Get("Sec-Fetch-Mode") == "cors",
		Authorization: []byte(header.Get("Authorization")), Origin: []byte(header.Get("Origin")), Name: []byte(header.Get(client.NameHeader)),
	}
	if len(created.Authorization) > 0 {
		created.ExpiryS = now.Truncate(ticketPeriod).Add(2 * ticketPeriod).Unix()
	}
	return ticket{created}
}

func newCipher(key crypt.Key) cipher.AEAD {
	derived := key.Derive("redirect ticket key v1", nil)
	block, _ := aes.NewCipher(derived[:]) // The key's length is valid.
	aead, _ := cipher.NewGCM(block)       // So is the block's.
	return aead
}

// seal returns the nonce and the AES-GCM ciphertext in base64url. The nonce is a MAC of the ticket, so that equal requests
// get equal locations from all gateways.
func (t ticket) seal(key crypt.Key) string {
	plain, _ := proto.Marshal(t.RedirectTicket) // Only Profile must be UTF-8.
	mac := key.Derive("redirect ticket nonce v1", plain)
	nonce := mac[:nonceBytes:nonceBytes]
	return base64.RawURLEncoding.EncodeToString(newCipher(key).Seal(nonce, nonce, plain, nil))
}

func openTicket(key crypt.Key, text string, now time.Time) (ticket, error) {
	sealed, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(sealed) < nonceBytes {
		return ticket{}, errInvalidTicket
	}
	opened := ticket{&wire.RedirectTicket{}}
	if plain, err := newCipher(key).Open(nil, sealed[:nonceBytes], sealed[nonceBytes:], nil); err != nil || proto.Unmarshal(plain, opened.RedirectTicket) != nil {
		return ticket{}, errInvalidTicket
	}
	if opened.ExpiryS != 0 && now.Unix() >= opened.ExpiryS {
		return ticket{}, errExpiredTicket
	}
	return opened, nil
}

// restoreRequest returns the original of a GET that has followed the redirect.
func (t ticket) restoreRequest(redirected *http.Request) (original *http.Request, err error) {
	original = redirected.Clone(redirected.Context())
	original.Host, original.RequestURI = string(t.Host), string(t.Target)
	for name, value := range map[string][]byte{"Authorization": t.Authorization, "Origin": t.Origin, client.NameHeader: t.Name} {
		if original.Header.Del(name); len(value) > 0 {
			original.Header.Set(name, string(value))
		}
	}
	original.URL, err = url.ParseRequestURI(original.RequestURI)
	return original, err
}
