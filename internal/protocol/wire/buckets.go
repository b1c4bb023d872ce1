package wire

// ClosePublicRead ends anonymous reads, and reports whether the bucket allowed them.
func (r *BucketRecord) ClosePublicRead() (wasPublic bool) {
	if !r.GetSettings().GetPublicRead() {
		return false
	}
	r.Settings.PublicRead = false
	return r.State != BucketRecord_STATE_DELETED
}
