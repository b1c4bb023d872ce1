package names

// PeekHash returns the SHA-256 of a cached object. That may be outdated, and no access is checked, so it only predicts the cost of a read.
func (s *Store) PeekHash(name Name) (sha256 [32]byte, isCached bool) {
	cache := s.cache.Load()
	if cache == nil {
		return sha256, false
	}
	entry, isCached := cache.entries.GetEntryQuietly(name)
	copy(sha256[:], entry.Value.object.GetSha256())
	return sha256, isCached
}
