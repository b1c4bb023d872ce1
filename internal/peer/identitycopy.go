package peer

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
)

// The catalog records copies by peer ID, so packs that appear under another ID count twice. A copy of the identity file
// is therefore kept in the pack directory.

// readIdentityCopy returns nil if the directory has no pack, or no valid copy of an identity file.
func readIdentityCopy(directory string) *enrollment {
	data, err := fsutil.ReadTextFile(pack.GetIdentityCopyPath(directory))
	if err != nil || pack.MeasureBytes(directory) == 0 {
		return nil
	}
	owner, err := parseEnrollment(data)
	if err != nil {
		return nil
	}
	return owner
}

// readPackOwner returns the directory's identity, from its copy if the identity file is lost. It fails if the packs were
// moved here from another peer.
func readPackOwner(directory string) (*enrollment, error) {
	stored, err := readEnrollment(directory)
	switch owner := readIdentityCopy(directory); {
	case owner == nil:
	case errors.Is(err, ErrNotEnrolled):
		return owner, nil
	case err == nil && owner.principal.PeerID != stored.principal.PeerID && !bytes.Equal(owner.KeySeed, stored.KeySeed):
		return nil, fmt.Errorf("data directory %s has the packs of peer %016x, but its %s is that of peer %016x; remove that file to continue as the packs' peer",
			directory, owner.principal.PeerID, IdentityFileName, stored.principal.PeerID)
	}
	return stored, err
}

// completeIdentityFiles restores a lost identity file, and makes its copy equal to it. It requires the pack directory.
func (e *enrollment) completeIdentityFiles(directory string) error {
	if !hasFile(directory, IdentityFileName) {
		return e.save(directory)
	}
	return saveIdentityCopy(directory)
}

// saveIdentityCopy copies the identity file to the pack directory.
func saveIdentityCopy(directory string) error {
	data, err := os.ReadFile(filepath.Join(directory, IdentityFileName))
	if err != nil {
		return err
	}
	path := pack.GetIdentityCopyPath(directory)
	if current, err := os.ReadFile(path); err == nil && bytes.Equal(current, data) {
		return nil
	}
	return fsutil.WriteFileAtomic(path, data, 0o600)
}
