package wire

// Uploads leave one part in RepairReserveDivisor of each peer's space to repair.
const RepairReserveDivisor = 10

// ComputeFreeBytes returns free_bytes, or else the unused part of the quota. isKnown is false without either.
func (h *PeerHealth) ComputeFreeBytes(spec *PeerSpec) (freeBytes int64, isKnown bool) {
	if h != nil && h.FreeBytes != nil {
		return *h.FreeBytes, true
	}
	return max(spec.GetQuotaBytes()-h.GetUsedBytes(), 0), spec.GetQuotaBytes() > 0
}
