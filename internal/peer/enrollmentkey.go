package peer

import (
	"crypto/ed25519"
	"crypto/rand"
	"os"
	"path/filepath"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

// enrollmentKeyFileName has the seed of a new peer's key until its identity is stored. A limited invitation counts
// keys, so an enrolment that is interrupted must be repeated with the same one.
const enrollmentKeyFileName = "holdfast-enrollment-key"

func loadOrCreateEnrollmentKey(directory string) (seed []byte, err error) {
	path := filepath.Join(directory, enrollmentKeyFileName)
	if seed, err := os.ReadFile(path); err == nil && len(seed) == ed25519.SeedSize {
		return seed, nil
	}
	seed = make([]byte, ed25519.SeedSize)
	_, _ = rand.Read(seed) // rand.Read never returns an error.
	return seed, fsutil.WriteFileAtomic(path, seed, 0o600)
}

func removeEnrollmentKey(directory string) {
	_ = os.Remove(filepath.Join(directory, enrollmentKeyFileName)) // A peer with an identity does not read it.
}
