package s3api

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// policyEscapes converts the two escapes that a POST policy has besides those of JSON.
var policyEscapes = strings.NewReplacer(`\\`, `\\`, `\$`, `$`, `\v`, `\u000b`)

// postPolicy is the signed document that limits a form upload.
type postPolicy struct {
	expiresAt          time.Time
	conditions         []fieldCondition
	minBytes, maxBytes int64
}

type fieldCondition struct {
	// field is in lower case.
	field, value string
	isPrefix     bool
}

// parsePostPolicy takes the value of the field "policy".
func parsePostPolicy(encoded string) (*postPolicy, error) {
	data, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return nil, newError(codeInvalidPolicy, "the policy is not base64: %v", err)
	}
	var document struct {
		Expiration time.Time         `json:"expiration"`
		Conditions []json.RawMessage `json:"conditions"`
	}
	if err := json.Unmarshal([]byte(policyEscapes.Replace(strings.TrimPrefix(string(data), "\ufeff"))), &document); err != nil {
		return nil, newError(codeInvalidPolicy, "the policy is invalid: %.200s", err.Error())
	}
	if document.Expiration.IsZero() || len(document.Conditions) == 0 {
		return nil, newError(codeInvalidPolicy, "the policy needs expiration and conditions")
	}
	policy := &postPolicy{expiresAt: document.Expiration, maxBytes: math.MaxInt64}
	for _, condition := range document.Conditions {
		if !policy.addCondition(condition) {
			return nil, newError(codeInvalidPolicy, `the policy has the condition %.200s; expected {"FIELD": "VALUE"}, ["eq" or "starts-with", "$FIELD", "VALUE"] `+
				`or ["content-length-range", MINIMUM, MAXIMUM]`, bytes.ToValidUTF8(condition, []byte("?")))
		}
	}
	return policy, nil
}

// addCondition reports whether text is a valid condition.
func (p *postPolicy) addCondition(text json.RawMessage) bool {
	var exactValues map[string]string
	if json.Unmarshal(text, &exactValues) == nil {
		for field, value := range exactValues {
			p.conditions = append(p.conditions, fieldCondition{field: strings.ToLower(field), value: value})
		}
		return len(exactValues) > 0
	}
	var elements []any
	decoder := json.NewDecoder(bytes.NewReader(text))
	if decoder.UseNumber(); decoder.Decode(&elements) != nil || len(elements) != 3 {
		return false
	}
	switch operator := strings.ToLower(fmt.Sprint(elements[0])); operator {
	case "eq", "starts-with":
		variable, _ := elements[1].(string)
		value, isString := elements[2].(string)
		field, hasSign := strings.CutPrefix(strings.ToLower(variable), "$")
		p.conditions = append(p.conditions, fieldCondition{field, value, operator != "eq"})
		return isString && hasSign
	case "content-length-range":
		// Some libraries put the numbers in quotation marks.
		minBytes, minErr := strconv.ParseInt(fmt.Sprint(elements[1]), 10, 64)
		maxBytes, maxErr := strconv.ParseInt(fmt.Sprint(elements[2]), 10, 64)
		p.minBytes, p.maxBytes = max(p.minBytes, minBytes), min(p.maxBytes, maxBytes)
		return minErr == nil && maxErr == nil && minBytes >= 0 && maxBytes >= minBytes
	}
	return false
}

func (c fieldCondition) matchesValue(value string) bool {
	switch {
	case !c.isPrefix:
		return value == c.value
	case c.field == "content-type":
		// A browser uses the last type of a list.
		return !slices.ContainsFunc(strings.Split(value, ","), func(element string) bool { return !strings.HasPrefix(strings.TrimSpace(element), c.value) })
	}
	return strings.HasPrefix(value, c.value)
}

// checkFields requires that the policy is current, that each condition holds, and that each field has one. An absent field is empty.
func (p *postPolicy) checkFields(fields map[string]string, now time.Time) error {
	if now.After(p.expiresAt) {
		return newError(codeAccessDenied, "the policy expired at %s", p.expiresAt.UTC().Format(time.RFC3339))
	}
	unchecked := maps.Clone(fields)
	for _, condition := range p.conditions {
		if value := fields[condition.field]; !condition.matchesValue(value) {
			relation := map[bool]string{false: "equal", true: "start with"}[condition.isPrefix]
			return newError(codeAccessDenied, "the field %.100q is %.200q, but the policy requires it to %s %.200q", condition.field, value, relation, condition.value)
		}
		delete(unchecked, condition.field)
	}
	for _, field := range slices.Sorted(maps.Keys(unchecked)) {
		if field != "policy" && field != "x-amz-signature" && !strings.HasPrefix(field, "x-ignore-") {
			return newError(codeAccessDenied, "the policy has no condition for the field %.100q", field)
		}
	}
	return nil
}
