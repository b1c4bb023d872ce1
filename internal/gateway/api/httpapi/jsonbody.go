package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"unicode/utf8"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
)

// readJSONBody refuses unknown fields, and a body of more than maxBytes.
func (h *Handler) readJSONBody(current exchange, maxBytes int64, result any) error {
	return h.readChargedJSONBody(current, maxBytes, io.Discard, result)
}

// readChargedJSONBody is readJSONBody, and writes the bytes to charge as they arrive.
func (h *Handler) readChargedJSONBody(current exchange, maxBytes int64, charge io.Writer, result any) error {
	return h.readBody(current, func(body io.Reader, _ func([32]byte) error) error {
		data, err := io.ReadAll(io.TeeReader(io.LimitReader(body, maxBytes+1), charge))
		if errors.Is(err, httpbody.ErrBudgetExhausted) {
			return fmt.Errorf("%w: %w", gateway.ErrOverloaded, err)
		} else if err != nil || int64(len(data)) > maxBytes {
			return newRequestError("the body is incomplete, or has more than %d bytes", maxBytes)
		}
		// The credential may have been revoked, or have expired, while the client sent the body.
		if _, err := h.authenticateRequest(current.request); err != nil {
			return err
		}
		return decodeJSON(data, result)
	})
}

func decodeJSON(data []byte, result any) error {
	// The decoder would replace such text by U+FFFD, which can be a part of another key.
	if !utf8.Valid(data) || hasUnpairedSurrogate(data) {
		return newRequestError("the body has text that is not UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(result); err != nil {
		return newRequestError("the body is no valid JSON object: %.200v", err)
	}
	if _, err := decoder.Token(); err != io.EOF { //nolint:errorlint // The decoder returns io.EOF itself.
		return newRequestError("the body has text after its JSON object")
	}
	return nil
}

// jsonEscape matches an escaped backslash, a surrogate pair, or the first four bytes of another surrogate.
var jsonEscape = regexp.MustCompile(`\\(?:\\|(?i:ud[89ab]..\\ud[c-f]|ud[89a-f]))`)

func hasUnpairedSurrogate(data []byte) bool {
	for match := jsonEscape.FindIndex(data); match != nil; match = jsonEscape.FindIndex(data) {
		if match[1]-match[0] == len(`\ud8`) {
			return true
		}
		data = data[match[1]:]
	}
	return false
}
