package locate

// PeekLocation returns a file's cached location, or nil. That may be outdated, so it only predicts the cost of a read.
func (r *Resolver) PeekLocation(sha256 [32]byte) *Location {
	if r.cache == nil {
		return nil
	}
	location, _ := r.cache.locations.GetEntryQuietly(r.config.Key.ComputeFileID(sha256))
	return location.Value
}
