// Package buildinfo identifies the running program.
package buildinfo

import (
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
)

// The Makefile and deploy/release.sh set these with the linker's -X flag.
var version, updateKeys, peerProgramSHA256 string

// GetVersion returns the tag of the program's source, or else a pseudo-version with its commit. It is "(devel)" if the build
// had no such information.
var GetVersion = sync.OnceValue(func() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok && strings.HasPrefix(info.Main.Version, "v") {
		return info.Main.Version
	}
	return "(devel)"
})

// GetPlatform returns the operating system and architecture as the name of a release archive has them, such as "linux-arm64".
func GetPlatform() string { return runtime.GOOS + "-" + runtime.GOARCH }

// ListUpdateKeys returns the minisign public keys whose releases the program installs. Without one, it never updates itself.
func ListUpdateKeys() []string {
	return strings.FieldsFunc(updateKeys, func(r rune) bool { return r == ',' })
}

// GetPeerProgramSHA256 returns the hexadecimal digest of the holdfast-peer in this program's release archive, or "".
func GetPeerProgramSHA256() string { return peerProgramSHA256 }
