package wire

// A catalog version names a set of Raft commands and their effects. During a rolling upgrade the replicas of a group run
// different programs, so a leader proposes a command only once the directory has the version that introduced it.
// State machines never read the version: a command's content alone determines its effect.
const (
	// CatalogVersion2 has the commands that release 1 would reject or apply differently.
	CatalogVersion2 uint32 = 2
	// CurrentCatalogVersion is the highest version that this program implements.
	CurrentCatalogVersion = CatalogVersion2
)

// HasCatalogVersion reports whether every coordinator implements version. The directory may be nil.
func (d *Directory) HasCatalogVersion(version uint32) bool {
	return max(1, d.GetCatalogVersion()) >= version
}
