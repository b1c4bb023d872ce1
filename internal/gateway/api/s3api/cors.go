package s3api

import (
	"encoding/xml"
	"net/http"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/cors"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

type corsRule struct {
	ID                                                        string `xml:",omitempty"`
	AllowedOrigin, AllowedMethod, AllowedHeader, ExposeHeader []string
	MaxAgeSeconds                                             *uint32
}

type corsConfiguration struct{ CORSRule []corsRule }

// preflightOperation needs no signature, and ignores the query, which is that of the request to come.
var preflightOperation = operation{name: "OptionsObject", serve: func(e *exchange) error {
	if e.preflightStatus == 0 {
		return newError(codeAccessForbidden, "%s", cors.DescribeRefusal(e.request, e.name.Bucket))
	}
	return e.writeEmpty(e.preflightStatus)
}}

// allowOrigin precedes every check of a request, so that a page can read its errors too.
func (h *Handler) allowOrigin(e *exchange) (err error) {
	header := e.writer.Header()
	e.preflightStatus, err = cors.AllowOrigin(e.ctx, h.Names, e.request, header, e.name)
	if origin := header["Access-Control-Allow-Origin"]; origin != nil && origin[0] != "*" {
		// As in S3. This endpoint reads no cookie.
		header.Set("Access-Control-Allow-Credentials", "true")
	}
	return err
}

func parseCORSConfiguration(data []byte) (rules []*wire.CorsRule, err error) {
	var document struct {
		XMLName xml.Name `xml:"CORSConfiguration"`
		corsConfiguration
	}
	if err := decodeXML(data, &document); err != nil {
		return nil, err
	}
	if len(document.CORSRule) == 0 {
		return nil, newError(codeMalformedXML, "CORSConfiguration has no CORSRule")
	}
	for _, rule := range document.CORSRule {
		rules = append(rules, &wire.CorsRule{
			Id: rule.ID, AllowedOrigins: rule.AllowedOrigin, AllowedMethods: rule.AllowedMethod, AllowedHeaders: rule.AllowedHeader,
			ExposedHeaders: rule.ExposeHeader, MaxAgeS: rule.MaxAgeSeconds,
		})
	}
	if err := cors.ValidateRules(rules); err != nil {
		return nil, newError(codeInvalidRequest, "%v", err)
	}
	return rules, nil
}

func (h *Handler) getBucketCORS(e *exchange) error {
	bucket, err := h.Names.StatBucket(e.ctx, e.name.Bucket)
	if err != nil {
		return err
	}
	var result corsConfiguration
	for _, rule := range bucket.Settings.GetCorsRules() {
		result.CORSRule = append(result.CORSRule, corsRule{rule.Id, rule.AllowedOrigins, rule.AllowedMethods, rule.AllowedHeaders, rule.ExposedHeaders, rule.MaxAgeS})
	}
	if len(result.CORSRule) == 0 {
		return newUnconfiguredError("NoSuchCORSConfiguration", e.name.Bucket, "CORS configuration")
	}
	return e.writeXML("CORSConfiguration", result)
}

func (h *Handler) putBucketCORS(e *exchange) error {
	body, err := e.readSmallBody(true)
	if err != nil {
		return err
	}
	rules, err := parseCORSConfiguration(body)
	if err == nil {
		err = h.Names.SetCORSRules(e.ctx, e.name.Bucket, rules)
	}
	if err != nil {
		return err
	}
	return e.writeEmpty(http.StatusOK)
}

func (h *Handler) deleteBucketCORS(e *exchange) error {
	if err := h.Names.SetCORSRules(e.ctx, e.name.Bucket, nil); err != nil {
		return err
	}
	return e.writeEmpty(http.StatusNoContent)
}
