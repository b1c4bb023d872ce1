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
	if err := ValidateLabel("name", s.Name); err != nil {
		return err
	}
	return ValidateLabel("network", s.Network)
}

// isHiddenRune matches the characters that control a terminal or the direction of text, and invisible ones other than
// the joiners and tags of emoji and scripts. A character that this program's Unicode tables lack may be a new emoji.
func isHiddenRune(r rune) bool {
	const firstTag, lastTag = 0xe0020, 0xe007f
	return unicode.In(r, unicode.Cc, unicode.Cf, unicode.Zl, unicode.Zp) && !unicode.Is(unicode.Join_Control, r) && (r < firstTag || r > lastTag)
}

// ValidateLabel checks the value of a field that operators read.
func ValidateLabel(field, value string) error {
	if len(value) > MaxLabelBytes {
		return link.Errorf(link.CodeInvalid, "%s has %d bytes; the limit is %d", field, len(value), MaxLabelBytes)
	}
	if !utf8.ValidString(value) || strings.ContainsFunc(value, isHiddenRune) {
		return link.Errorf(link.CodeInvalid, "%s is %q; expected printable UTF-8 characters", field, value)
	}
	return nil
}
