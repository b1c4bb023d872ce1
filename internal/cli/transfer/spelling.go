package transfer

// Keys are bytes, so "é" as one code point and as "e" with a combining accent, which macOS often writes, are different keys that look
// equal. A new name therefore takes the spelling of a stored key or directory that is canonically equivalent.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/text/unicode/norm"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/scratch"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func hasOtherSpelling(text string) bool {
	return !norm.NFC.IsNormalString(text) || !norm.NFD.IsNormalString(text)
}

// spellingSet has the spellings of keys and of their directories, by their NFC form. It omits those that have no other spelling.
type spellingSet struct{ table *scratch.Table }

// spellingSeparator is in no key.
const spellingSeparator = "\x00"

func (s spellingSet) findSpellings(text string) []string {
	if value := s.table.Get(norm.NFC.String(text)); len(value) > 0 {
		return strings.Split(string(value), spellingSeparator)
	}
	return nil
}

func (b *Batch) collectSpellings(keys iter.Seq[string]) spellingSet {
	set, previous := spellingSet{b.newTable()}, ""
	for key := range keys {
		end := 0
		for element := range strings.SplitAfterSeq(key, "/") {
			end += len(element)
			if start := key[:end]; hasOtherSpelling(start) && (end == len(key) || !strings.HasPrefix(previous, start)) {
				if spellings := set.findSpellings(start); !slices.Contains(spellings, start) {
					set.table.Set(norm.NFC.String(start), []byte(strings.Join(append(spellings, start), spellingSeparator)))
				}
			}
		}
		previous = key
	}
	return set
}

// respellKey gives the longest known start of key its stored spelling. A key keeps its own if sources have two for any start of it,
// so that different keys stay different.
func respellKey(key string, sources, stored spellingSet) (result string) {
	for element := range strings.SplitAfterSeq(key, "/") {
		result += element
		if len(sources.findSpellings(result)) > 1 {
			return key
		}
		if spellings := stored.findSpellings(result); len(spellings) > 0 && !slices.Contains(spellings, result) {
			result = slices.Min(spellings)
		}
	}
	if slices.Contains(stored.findSpellings(key), key) {
		return key
	}
	return result
}

// newSpeller returns a function that gives each of sourceKeys the spelling that storedKeys have, and reports the look-alikes among
// sourceKeys. It reads each sequence at most twice.
func (b *Batch) newSpeller(sourceKeys, storedKeys iter.Seq[string]) func(key string) string {
	return b.newSpellerWithVisitor(sourceKeys, storedKeys, func(string) {})
}

// newSpellerWithVisitor is newSpeller, and first passes each key or directory of sourceKeys that has a look-alike to visitLookAlike.
func (b *Batch) newSpellerWithVisitor(sourceKeys, storedKeys iter.Seq[string], visitLookAlike func(spelling string)) func(key string) string {
	if !hasMixedNormalizations(sourceKeys, storedKeys) {
		return func(key string) string { return key }
	}
	sources, stored := b.collectSpellings(sourceKeys), b.collectSpellings(storedKeys)
	b.reportLookAlikes(sources, visitLookAlike)
	return func(key string) string {
		if !hasOtherSpelling(key) {
			return key
		}
		return respellKey(key, sources, stored)
	}
}

func (b *Batch) reportLookAlikes(sources spellingSet, visit func(spelling string)) {
	for _, value := range sources.table.Scan("") {
		if spellings := strings.Split(string(value), spellingSeparator); len(spellings) > 1 {
			fmt.Fprintf(b.log, "warning: the names %+q look equal, but differ in Unicode normalization; each keeps its own key\n", spellings)
			for _, spelling := range spellings {
				visit(spelling)
			}
		}
	}
}

func (b *Batch) reportRespelledKeys(keys iter.Seq[string], respell func(string) string) {
	respelledCount := 0
	for key := range keys {
		if respell(key) != key {
			respelledCount++
		}
	}
	if respelledCount > 0 {
		b.reportRespelling(english.Plural(respelledCount, "name", ""))
	}
}

func (b *Batch) reportRespelling(subject string) {
	fmt.Fprintf(b.log, "using the stored Unicode normalization for %s\n", cliutil.EscapeText(subject))
}

// ErrLookAlikeExceedsQuota is the error of a single key, which stays where it is. It is no refusal that could end the batch.
var ErrLookAlikeExceedsQuota = newConflictError("another key of the source differs only in Unicode normalization, so the move must first copy both, " +
	"and the bucket's quota has no room for that; run the command again, after raising the quota if nothing else has moved")

// NewKeyChooser returns a function that gives a key under source its key under destination, in the spelling that is stored there.
// At the first key that has another spelling, it lists both prefixes. For a move it then copies one key of each look-alike, because the
// rerun after an interruption would otherwise give the remaining spelling that of the moved one. If the quota refuses that copy, whole keys
// that look alike get ErrLookAlikeExceedsQuota. Other keys move, because a rerun can only merge their directories.
func (b *Batch) NewKeyChooser(ctx context.Context, source, destination client.Name, isMove bool) func(sourceKey string) (string, error) {
	convertKey := func(key string) string { return destination.Key + strings.TrimPrefix(key, source.Key) }
	var listErr error
	listPrefix := func(prefix client.Name, isSource bool) iter.Seq[string] {
		return func(yield func(string) bool) {
			for object, err := range b.archive.ListObjects(ctx, prefix) {
				switch {
				case err != nil && !errors.Is(err, client.ErrNotFound):
					listErr = err
				case err != nil:
				case isSource && !yield(convertKey(object.Key)), !isSource && !strings.HasPrefix(object.String(), source.String()) && !yield(object.Key):
					return
				}
			}
		}
	}
	// refusedKeys has the NFC form of each look-alike that must stay.
	refusedKeys := b.newTable()
	loadSpeller := sync.OnceValue(func() func(string) string {
		return b.newSpellerWithVisitor(listPrefix(source, true), listPrefix(destination, false), func(spelling string) {
			if !isMove || listErr != nil {
				return
			}
			prefix := client.Name{Bucket: source.Bucket, Key: source.Key + strings.TrimPrefix(spelling, destination.Key)}
			if isWholeKey, err := b.copyFirstKey(ctx, prefix, destination.Bucket, convertKey); !errors.Is(err, client.ErrQuotaExceeded) {
				listErr = err
			} else if isWholeKey {
				refusedKeys.Set(norm.NFC.String(spelling), []byte{1})
			}
		})
	})
	reportRespelling := sync.OnceFunc(func() { b.reportRespelling("names in " + destination.String()) })
	return func(sourceKey string) (string, error) {
		key := convertKey(sourceKey)
		if !hasOtherSpelling(key) {
			return key, nil
		}
		respelled := loadSpeller()(key)
		if respelled != key {
			reportRespelling()
		}
		var refusal error
		if len(refusedKeys.Get(norm.NFC.String(key))) > 0 {
			refusal = ErrLookAlikeExceedsQuota
		}
		return respelled, cmp.Or(listErr, b.checkTables(), refusal)
	}
}

// copyFirstKey copies the first object under prefix, and reports whether prefix is its whole key. A destination with other content
// stays, and has the spelling already.
func (b *Batch) copyFirstKey(ctx context.Context, prefix client.Name, bucket string, convertKey func(string) string) (isWholeKey bool, err error) {
	page, err := b.archive.ListPage(ctx, prefix.Bucket, client.ListOptions{Prefix: prefix.Key, Limit: 1})
	if len(page.Objects) == 0 {
		return false, err
	}
	first := page.Objects[0]
	target, isWholeKey := client.Name{Bucket: bucket, Key: convertKey(first.Key)}, first.Key == prefix.Key
	switch {
	case !b.options.IsDryRun:
		_, err = b.archive.CopyObject(ctx, first, target, client.CopyOptions{})
	// A dry run charges a move to another bucket in its task.
	case isWholeKey && bucket == prefix.Bucket:
		err = b.CheckAdmission(ctx, target, first.File)
	}
	if errors.Is(err, client.ErrConflict) {
		err = nil
	}
	return isWholeKey, err
}

// hasMixedNormalizations returns false if all keys are in NFC or all are in NFD, so that no two can look alike.
func hasMixedNormalizations(keyLists ...iter.Seq[string]) bool {
	isNFC, isNFD := true, true
	for _, keys := range keyLists {
		for key := range keys {
			if isNFC, isNFD = isNFC && norm.NFC.IsNormalString(key), isNFD && norm.NFD.IsNormalString(key); !isNFC && !isNFD {
				return true
			}
		}
	}
	return false
}

// RespellName is FindSpelling for a destination. It keeps a name that looks like source, so that a move can change a normalization.
func (b *Batch) RespellName(ctx context.Context, name, source client.Name) (client.Name, error) {
	if norm.NFC.String(name.String()) == norm.NFC.String(source.String()) {
		return name, nil
	}
	found, err := FindSpelling(ctx, b.archive, name)
	if found != name {
		b.reportRespelling(name.String())
	}
	return found, err
}

// toneMarks are those of Vietnamese: grave, acute, tilde, hook above and dot below.
const toneMarks = "\u0300\u0301\u0303\u0309\u0323"

// separateToneMarks returns text as the Vietnamese keyboard of Windows writes it: each letter is composed, except for its tone mark.
func separateToneMarks(text string) (result string) {
	for _, character := range norm.NFC.String(text) {
		var letter, tones string
		for _, part := range norm.NFD.String(string(character)) {
			if strings.ContainsRune(toneMarks, part) {
				tones += string(part)
			} else {
				letter += string(part)
			}
		}
		result += norm.NFC.String(letter) + tones
	}
	return result
}

// listSpellings returns text, and the canonically equivalent forms that systems write.
func listSpellings(text string) []string {
	composed, spellings := norm.NFC.String(text), []string{text}
	for _, spelling := range []string{composed, norm.NFD.String(text), separateToneMarks(text)} {
		if !slices.Contains(spellings, spelling) && norm.NFC.String(spelling) == composed {
			spellings = append(spellings, spelling)
		}
	}
	return spellings
}

// FindSpelling returns name with the stored spelling of each element that exists only in another form of listSpellings. It sends no request for an ASCII name.
func FindSpelling(ctx context.Context, archive *client.Client, name client.Name) (client.Name, error) {
	found := client.Name{Bucket: name.Bucket}
	for element := range strings.SplitAfterSeq(name.Key, "/") {
		spelling := element
		for _, candidate := range listSpellings(element) {
			if !hasOtherSpelling(element) {
				break
			}
			page, err := archive.ListPage(ctx, name.Bucket, client.ListOptions{Prefix: found.Key + candidate, Limit: 1})
			// The credential may be write-only, or limited to a prefix under this directory.
			if err != nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrDenied) {
				return name, err
			}
			if len(page.Objects) > 0 && (strings.HasSuffix(candidate, "/") || page.Objects[0].Key == found.Key+candidate) {
				spelling = candidate
				break
			}
		}
		found.Key += spelling
	}
	return found, nil
}
