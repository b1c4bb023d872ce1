package pack

import (
	"bytes"
	"cmp"
	"slices"
)

const holeAlignment = 4096

// punchHoles erases the bytes of removed files, and returns their blocks to the file system where that is possible.
// It needs no free space. Compaction covers for a failure.
func (p *pack) punchHoles() {
	p.writeMu.RLock()
	defer p.writeMu.RUnlock()
	p.punchGarbage()
}

// punchGarbage is punchHoles for a caller that holds writeMu.
func (p *pack) punchGarbage() {
	var spans []span
	p.lockCommits()
	p.mu.Lock()
	pending := p.pendingWork
	if pending.needsPunch && p.size > 0 && p.failure == nil {
		spans, p.pendingWork.needsPunch = p.listLiveSpans(), false
		p.erasureCount++
	}
	p.mu.Unlock()
	// A file that was restored underneath has other offsets, and an unsynced rename may be undone.
	isSafe := len(spans) > 0 && p.withFile(p.checkUnchanged) == nil && p.syncDirectory() == nil
	p.unlockCommits()
	if len(spans) == 0 {
		return
	}
	erased, isErased := map[span]int64{}, isSafe
	var totalHoleBytes int64
	if isSafe {
		for _, gap := range listGaps(spans) {
			holeBytes, isGapErased := pending.erasedSpans[gap]
			isGapErased = isGapErased || p.withFile(func(file File) (err error) {
				// A damaged index may have blocks in a gap, which stay until the compaction that it needs.
				holeBytes, err = eraseSpan(file, gap, !pending.needsRewrite)
				return err
			}) == nil
			if isGapErased {
				erased[gap] = holeBytes
			}
			isErased, totalHoleBytes = isErased && isGapErased, totalHoleBytes+holeBytes
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pendingWork.erasedSpans, p.pendingWork.hasUnerasedGarbage = erased, !isErased
	p.setHoleBytes(max(p.holeBytes, totalHoleBytes)) // A hole stays until the file is replaced.
	p.erasureCount--
	p.noteOutdatedSection()
}

// listLiveSpans ends with an empty span at the pack's end. It has the requirements of visitLiveSpans.
func (p *pack) listLiveSpans() (spans []span) {
	p.visitLiveSpans(func(live span) { spans = append(spans, live) })
	return append(spans, span{p.size, 0})
}

// listGaps returns the ranges between spans, which it sorts.
func listGaps(spans []span) (gaps []span) {
	slices.SortFunc(spans, func(left, right span) int { return cmp.Compare(left.offset, right.offset) })
	var liveEnd int64
	for _, live := range spans {
		if liveEnd < live.offset {
			gaps = append(gaps, span{liveEnd, live.offset - liveEnd})
		}
		liveEnd = max(liveEnd, live.offset+live.length)
	}
	return gaps
}

// eraseSpan punches a hole over the whole blocks of gap. If overwrites is set, it overwrites what that leaves.
func eraseSpan(file File, gap span, overwrites bool) (holeBytes int64, err error) {
	end := gap.offset + gap.length
	holeStart, holeEnd := alignUp(gap.offset, holeAlignment), end/holeAlignment*holeAlignment
	if holeStart >= holeEnd || file.PunchHole(holeStart, holeEnd-holeStart) != nil {
		holeStart, holeEnd = end, end
	}
	if !overwrites {
		return holeEnd - holeStart, nil
	}
	return holeEnd - holeStart, cmp.Or(zeroRange(file, gap.offset, holeStart), zeroRange(file, holeEnd, end))
}

// zeroRange skips leading and trailing zeros, so that it repeats no erasure and does not extend the file. It needs no sync,
// because each load of a pack with garbage erases it again.
func zeroRange(file File, offset, end int64) error {
	buffer := make([]byte, min(end-offset, scanSize))
	for ; offset < end; offset += scanSize {
		chunk := buffer[:min(end-offset, scanSize)]
		if err := readPadded(file, chunk, offset); err != nil {
			return err
		}
		chunk = bytes.TrimRight(chunk, "\x00")
		if data := bytes.TrimLeft(chunk, "\x00"); len(data) > 0 {
			clear(data)
			if err := writeAt(file, data, offset+int64(len(chunk)-len(data))); err != nil {
				return err
			}
		}
	}
	return nil
}
