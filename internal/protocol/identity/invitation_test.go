package identity

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestInvitationRoundTripsThroughEditors(t *testing.T) {
	authority := newTestAuthority(1, 0)
	rapid.Check(t, func(t *rapid.T) {
		options := InvitationOptions{
			GatewayAddresses: rapid.SliceOfN(rapid.String(), 0, 4).Draw(t, "addresses"),
			PeerName:         rapid.String().Draw(t, "name"),
			Lifetime:         time.Duration(rapid.IntRange(0, 1000).Draw(t, "days")) * day,
		}
		text, id := authority.NewInvitation(options)
		index := rapid.IntRange(0, len(text)).Draw(t, "lineBreakIndex")
		for _, pasted := range []string{
			text,
			"\ufeff \t" + text[:index] + "\r\n" + text[index:] + "\u00a0\r\n",
		} {
			for _, decode := range []func(string) (Invitation, error){ParseInvitation, authority.VerifyInvitation} {
				actual, err := decode(pasted)
				if err != nil || actual.ID != id || actual.PeerName != options.PeerName ||
					!slices.Equal(actual.GatewayAddresses, options.GatewayAddresses) ||
					!actual.CAPublicKey.Equal(authority.GetPublicKey()) || actual.ExpiresAt.IsZero() != (options.Lifetime == 0) {
					t.Fatalf("decoded %+v, %v", actual, err)
				}
			}
		}
	})
}

func TestInvalidInvitations(t *testing.T) {
	authority := newTestAuthority(1, 0)
	text, _ := authority.NewInvitation(InvitationOptions{GatewayAddresses: []string{"gateway.example.org:7400"}, Lifetime: day})
	checkError := func(verifier *Authority, text string, expected error) {
		t.Helper()
		if _, err := verifier.VerifyInvitation(text); !errors.Is(err, expected) {
			t.Errorf("invitation %q returned %v; expected %v", text, err, expected)
		}
	}
	for index := range len(text) {
		checkError(authority, text[:index], ErrMalformedInvitation)
		checkError(authority, text[:index]+string(text[index]^1)+text[index+1:], ErrMalformedInvitation)
	}
	for _, suffix := range []string{"\n" + text, "\r\n\r\nThank you, Anna"} {
		if _, err := ParseInvitation(text[:70] + "\n" + text[70:] + suffix); !strings.Contains(fmt.Sprint(err), "followed by other text") {
			t.Errorf("an invitation before %q returned %v; expected an error that names the other text", suffix, err)
		}
	}
	checkError(newTestAuthority(2, 0), text, ErrForeignInvitation)
	checkError(newTestAuthority(1, 2*day), text, ErrExpiredInvitation)

	body, mac, _ := decodeInvitation(text)
	for index := range body {
		edited := slices.Concat(body, mac)
		edited[index] ^= 1
		checkError(authority, encodeInvitation(edited), ErrForeignInvitation)
	}
}

func FuzzInvitation(f *testing.F) {
	authority := newTestAuthority(1, 0)
	text, _ := authority.NewInvitation(InvitationOptions{GatewayAddresses: []string{"a:1", "b:2"}, PeerName: "ada"})
	body, mac, _ := decodeInvitation(text)
	f.Add([]byte(text))
	f.Add(slices.Concat(body, mac))
	verifier := newTestAuthority(2, 0)
	f.Fuzz(func(t *testing.T, input []byte) {
		// The second form has a valid checksum, so it reaches the field parser.
		for _, text := range []string{string(input), encodeInvitation(slices.Clone(input))} {
			if _, err := ParseInvitation(text); err != nil && !errors.Is(err, ErrMalformedInvitation) {
				t.Errorf("ParseInvitation returned %v", err)
			}
			if _, err := verifier.VerifyInvitation(text); err == nil {
				t.Error("a cluster that issued no invitation accepted one")
			}
		}
	})
}
