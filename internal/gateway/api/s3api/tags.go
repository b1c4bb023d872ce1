package s3api

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	taggingHeader = "X-Amz-Tagging"

	maxObjectTags = 10
	maxBucketTags = 50
	// These count characters.
	maxTagKeyLength   = 128
	maxTagValueLength = 256
)

type tagElement struct{ Key, Value string }

// tagging is the content of a Tagging element. TagSet is nil if that lacks one.
type tagging struct{ TagSet *struct{ Tag []tagElement } }

// convertTags validates tags, and returns them in the order in which they are stored.
func convertTags(elements []tagElement, maxCount int) (tags []*wire.Tag, err error) {
	if len(elements) > maxCount {
		return nil, newError(codeInvalidTag, "the request has %d tags; the limit is %d", len(elements), maxCount)
	}
	// XML cannot represent these.
	isForbidden := func(character rune) bool {
		return unicode.IsControl(character) || character == 0xfffe || character == 0xffff
	}
	slices.SortFunc(elements, func(first, second tagElement) int { return cmp.Compare(first.Key, second.Key) })
	for index, tag := range elements {
		switch {
		case tag.Key == "" || utf8.RuneCountInString(tag.Key) > maxTagKeyLength:
			return nil, newError(codeInvalidTag, "a tag's key is %.200q; expected 1 to %d characters", tag.Key, maxTagKeyLength)
		case utf8.RuneCountInString(tag.Value) > maxTagValueLength:
			return nil, newError(codeInvalidTag, "the value of tag %q has more than %d characters", tag.Key, maxTagValueLength)
		case !utf8.ValidString(tag.Key) || !utf8.ValidString(tag.Value) || strings.ContainsFunc(tag.Key+tag.Value, isForbidden):
			return nil, newError(codeInvalidTag, "tag %q has the value %q; expected UTF-8 without control characters in both", tag.Key, tag.Value)
		case index > 0 && tag.Key == elements[index-1].Key:
			return nil, newError(codeInvalidTag, "tag %q is repeated", tag.Key)
		}
		tags = append(tags, &wire.Tag{Key: tag.Key, Value: tag.Value})
	}
	return tags, nil
}

// parseTaggingHeader takes the value of x-amz-tagging.
func parseTaggingHeader(text string) ([]*wire.Tag, error) {
	query, err := url.ParseQuery(text)
	if err != nil {
		return nil, newError(codeInvalidArgument, "x-amz-tagging is not a URL-encoded query: %.200s", err.Error())
	}
	var elements []tagElement
	for key, values := range query {
		for _, value := range values {
			elements = append(elements, tagElement{key, value})
		}
	}
	return convertTags(elements, maxObjectTags)
}

func parseTaggingXML(data []byte, maxCount int) ([]*wire.Tag, error) {
	var document struct {
		XMLName xml.Name `xml:"Tagging"`
		tagging
	}
	if err := decodeXML(data, &document); err != nil {
		return nil, err
	}
	if document.TagSet == nil {
		return nil, newError(codeMalformedXML, "Tagging has no TagSet")
	}
	return convertTags(document.TagSet.Tag, maxCount)
}

// readTags returns the tags of a PUT, and none for a DELETE. status is that of a successful change of an object's tags.
func (e *exchange) readTags(maxCount int) (tags []*wire.Tag, status int, err error) {
	if e.request.Method == http.MethodDelete {
		return nil, http.StatusNoContent, nil
	}
	body, err := e.readSmallBody(true)
	if err == nil {
		tags, err = parseTaggingXML(body, maxCount)
	}
	return tags, http.StatusOK, err
}

func newTagging(tags []*wire.Tag) tagging {
	result := tagging{&struct{ Tag []tagElement }{}}
	for _, tag := range tags {
		result.TagSet.Tag = append(result.TagSet.Tag, tagElement{tag.Key, tag.Value})
	}
	return result
}

func (h *Handler) getObjectTagging(e *exchange) error {
	object, err := h.statVersion(e)
	if err != nil {
		return err
	}
	return e.writeXML("Tagging", newTagging(object.Tags))
}

// setObjectTagging answers PUT and DELETE.
func (h *Handler) setObjectTagging(e *exchange) error {
	tags, status, err := e.readTags(maxObjectTags)
	if err != nil {
		return err
	}
	object, err := h.Names.SetTags(e.ctx, e.name, e.versionID, tags)
	if err != nil {
		return err
	}
	e.setVersionHeader(versionIDHeader, object)
	return e.writeEmpty(status)
}

func (h *Handler) getBucketTagging(e *exchange) error {
	bucket, err := h.Names.StatBucket(e.ctx, e.name.Bucket)
	if err != nil {
		return err
	}
	if len(bucket.Settings.GetTags()) == 0 {
		return newUnconfiguredError("NoSuchTagSet", e.name.Bucket, "tags")
	}
	return e.writeXML("Tagging", newTagging(bucket.Settings.Tags))
}

// setBucketTagging answers PUT and DELETE.
func (h *Handler) setBucketTagging(e *exchange) error {
	tags, _, err := e.readTags(maxBucketTags)
	if err == nil {
		err = h.Names.SetBucketTags(e.ctx, e.name.Bucket, tags)
	}
	if err != nil {
		return err
	}
	return e.writeEmpty(http.StatusNoContent)
}
