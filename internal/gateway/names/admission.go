package names

import "context"

// CheckAdmission changes no name, and fails if the content was taken down. It returns the bytes that a write of it to name would add to the bucket,
// and those that its quota has left. Both are zero and nil without a quota.
func (s *Store) CheckAdmission(ctx context.Context, name Name, sha256 [32]byte, size int64) (growthBytes int64, freeBytes *int64, err error) {
	shard, err := s.findShard(ctx, name)
	if err != nil {
		return 0, nil, err
	}
	fileID := s.config.Key.ComputeFileID(sha256)
	object, quotaBytes := &Object{Sha256: sha256[:], FileId: fileID[:], Size: size, FileSize: size}, s.getDirectory().GetQuota(name.Bucket)
	if err := s.checkNotTakenDown(ctx, object); err != nil || quotaBytes == nil {
		return 0, nil, err
	}
	reading, err := s.readQuota(ctx, name.Bucket)
	if err != nil {
		return 0, nil, err
	}
	// A name that has the content keeps its object.
	write := objectWrite{change: newPutChange(name, object, &Condition{IsAbsent: true})}
	err = s.checkReplacement(ctx, shard, write.change, reading, *quotaBytes, func(existing *Object, remainingBytes int64) (err error) {
		freeBytes = &remainingBytes
		growthBytes, _, err = s.estimateGrowth(ctx, write, existing, remainingBytes)
		return err
	})
	return growthBytes, freeBytes, err
}
