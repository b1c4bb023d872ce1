package transfer

import (
	"context"
	"errors"
	"fmt"

	"github.com/selwyn-commons/holdfast/client"
)

// CheckAdmission is the part of a dry run that finds a takedown, or a quota that the batch's earlier writes and this one would exceed.
// The batch writes to one bucket. A dry run does not test the permission to write, without which this finds nothing.
func (b *Batch) CheckAdmission(ctx context.Context, name client.Name, file client.File) error {
	admission, err := b.archive.CheckAdmission(ctx, name, file)
	if errors.Is(err, client.ErrDenied) {
		return nil
	} else if err != nil || admission.FreeBytes == nil {
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if freeBytes := max(*admission.FreeBytes-b.plannedGrowthBytes, 0); admission.GrowthBytes > freeBytes {
		return fmt.Errorf("%w: the write would add %d bytes, but bucket %q would have %d bytes left", client.ErrQuotaExceeded, admission.GrowthBytes, name.Bucket, freeBytes)
	}
	b.plannedGrowthBytes += admission.GrowthBytes
	return nil
}

// CheckUnnamedUpload is the part of a dry run that finds the size limit and a takedown for a file without a name.
func (b *Batch) CheckUnnamedUpload(ctx context.Context, file client.File) error {
	if err := b.checkUploadSize(ctx, file.Size); err != nil {
		return err
	}
	// A takedown applies to every name, and the bucket need not exist. Its quota does not apply.
	_, err := b.archive.CheckAdmission(ctx, client.Name{Bucket: "unnamed", Key: file.SHA256}, file)
	if errors.Is(err, client.ErrDenied) {
		return nil
	}
	return err
}

func (b *Batch) checkUploadSize(ctx context.Context, size int64) error {
	if b.limits.Load() == nil {
		limits, err := b.archive.GetLimits(ctx)
		if err != nil {
			return err
		}
		b.limits.Store(&limits)
	}
	return b.limits.Load().CheckFileSize(size)
}
