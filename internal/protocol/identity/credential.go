package identity

import (
	"crypto/rand"
	"encoding/hex"
	"regexp"
)

// secretSize gives secrets of 160 bits and 40 characters, the length of an AWS secret key.
const secretSize = 20

// NewAccessKey returns a random access key of 20 uppercase letters and digits.
func NewAccessKey() string { return "HF" + rand.Text()[:18] }

var accessKeyPattern = regexp.MustCompile(`^HF[A-Z2-7]{18}$`)

// IsAccessKey reports whether NewAccessKey can return text.
func IsAccessKey(text string) bool { return accessKeyPattern.MatchString(text) }

// DeriveSecretKey returns the S3 secret key of an access key.
func (a *Authority) DeriveSecretKey(accessKey string) string {
	return a.deriveSecret("s3 secret key v1", accessKey)
}

// DeriveToken returns the bearer token of an access key, "<accessKey>.<secret>".
func (a *Authority) DeriveToken(accessKey string) string {
	return accessKey + "." + a.deriveSecret("bearer token v1", accessKey)
}

func (a *Authority) deriveSecret(purpose, accessKey string) string {
	secret := a.key.Derive(purpose, []byte(accessKey))
	return hex.EncodeToString(secret[:secretSize])
}
