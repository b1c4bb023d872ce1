package wire

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// MaxLabelBytes bounds a peer's name and its network.
const MaxLabelBytes = 64

// ValidateLabels keeps control and invisible characters out of logs and terminals.
func (s *PeerSpec) ValidateLabels() error {
	if err := validateLabel("name", s.Name); err != nil {
		return err
	}
	return validateLabel("network", s.Network)
}

func validateLabel(field, value string) error {
	if len(value) > MaxLabelBytes {
		return link.Errorf(link.CodeInvalid, "%s has %d bytes; the limit is %d", field, len(value), MaxLabelBytes)
	}
	if !utf8.ValidString(value) || strings.ContainsFunc(value, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return link.Errorf(link.CodeInvalid, "%s is %q; expected printable UTF-8 characters", field, value)
	}
	return nil
}
