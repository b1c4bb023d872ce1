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
