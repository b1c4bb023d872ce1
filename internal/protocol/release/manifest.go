// Package release reads the files that deploy/release.sh builds: archives, and a SHA256SUMS that an operator signs with minisign.
// The signed names give each archive's version and platform, so neither can be changed without the signing key.
package release

import (
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"aead.dev/minisign"
	"golang.org/x/mod/semver"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The names of a release's signed files.
const (
	ChecksumsFileName = "SHA256SUMS"
	SignatureFileName = "SHA256SUMS.minisig"
)

const maxSignedFileBytes = 16 << 10

// archiveLinePattern matches the output of sha256sum for an archive, in text or binary mode.
var archiveLinePattern = regexp.MustCompile(`^([0-9a-f]+) [ *](holdfast-(v[\w.+-]+)-([a-z0-9]+-[a-z0-9]+)\.(?:tar\.gz|zip))\r?\n?$`)

// Archive is a release's archive for one platform.
type Archive struct {
	Name   string
	SHA256 Digest
}

// Manifest is the content of SHA256SUMS.
type Manifest struct {
	Version string
	// Archives is indexed by platform.
	Archives map[string]Archive
}

// ParseManifest decodes checksums without verifying them. It ignores the lines of other files than archives.
func ParseManifest(checksums []byte) (Manifest, error) {
	manifest := Manifest{Archives: map[string]Archive{}}
	for line := range strings.Lines(string(checksums)) {
		match := archiveLinePattern.FindStringSubmatch(line)
		if match == nil {
			continue
		}
		name, version, platform := match[2], match[3], match[4]
		digest, err := hex.DecodeString(match[1])
		switch {
		case err != nil || len(digest) != len(Digest{}):
			return Manifest{}, fmt.Errorf("%s has the checksum %q for %s; expected 64 hexadecimal digits", ChecksumsFileName, match[1], name)
		case !semver.IsValid(version) || len(version) > wire.MaxVersionBytes:
			return Manifest{}, fmt.Errorf("archive %s has version %q; expected one such as v1.2.0, of at most %d bytes", name, version, wire.MaxVersionBytes)
		case manifest.Version != "" && version != manifest.Version:
			return Manifest{}, fmt.Errorf("%s has the versions %s and %s; expected one", ChecksumsFileName, manifest.Version, version)
		}
		manifest.Version, manifest.Archives[platform] = version, Archive{name, Digest(digest)}
	}
	if manifest.Version == "" {
		return Manifest{}, fmt.Errorf("%s lists no archive such as holdfast-v1.2.0-linux-amd64.tar.gz", ChecksumsFileName)
	}
	return manifest, nil
}

// VerifyManifest decodes a release that one of publicKeys has signed.
func VerifyManifest(signed *wire.SignedRelease, publicKeys []string) (Manifest, error) {
	if size := max(len(signed.GetChecksums()), len(signed.GetSignature())); size > maxSignedFileBytes {
		return Manifest{}, fmt.Errorf("%s or its signature has %d bytes; the limit is %d", ChecksumsFileName, size, maxSignedFileBytes)
	}
	errs := []error{fmt.Errorf("%s is not signed by any of the keys %v", ChecksumsFileName, publicKeys)}
	for _, text := range publicKeys {
		var key minisign.PublicKey
		if err := key.UnmarshalText([]byte(text)); err != nil {
			errs = append(errs, err)
		} else if minisign.Verify(key, signed.GetChecksums(), signed.GetSignature()) {
			return ParseManifest(signed.GetChecksums())
		}
	}
	return Manifest{}, errors.Join(errs...)
}
