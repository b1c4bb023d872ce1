package s3api

// The settings that no bucket can have answer as they do in an S3 bucket that was never configured.

import (
	"encoding/xml"
	"net/http"
	"slices"
)

func newUnconfiguredError(code, bucket, setting string) error {
	return newError(errorCode{code, http.StatusNotFound}, "bucket %q has no %s", bucket, setting)
}

// serveInBucket answers NoSuchBucket instead of calling serve, if the bucket does not exist.
func (h *Handler) serveInBucket(serve func(*exchange) error) func(*exchange) error {
	return func(e *exchange) error {
		if _, err := h.Names.StatBucket(e.ctx, e.name.Bucket); err != nil {
			return err
		}
		return serve(e)
	}
}

type encryptionRule struct {
	Algorithm string `xml:"ApplyServerSideEncryptionByDefault>SSEAlgorithm"`
}

// listDefaultOperations returns the reads of those settings, and the changes that leave them as they are.
func (h *Handler) listDefaultOperations() (operations []operation) {
	add := func(name, method, subresource string, serve func(*exchange) error, parameters ...string) {
		operations = append(operations, operation{name, levelBucket, method, subresource, parameters, false, h.serveInBucket(serve)})
	}
	serveDelete := func(e *exchange) error { return e.writeEmpty(http.StatusNoContent) }
	for _, setting := range []struct{ subject, subresource, code string }{
		{"BucketLifecycle", "lifecycle", "NoSuchLifecycleConfiguration"},
		{"BucketOwnershipControls", "ownershipControls", "OwnershipControlsNotFoundError"},
		{"BucketPolicy", "policy", "NoSuchBucketPolicy"},
		{"BucketReplication", "replication", "ReplicationConfigurationNotFoundError"},
		{"BucketWebsite", "website", "NoSuchWebsiteConfiguration"},
		{"ObjectLockConfiguration", "object-lock", "ObjectLockConfigurationNotFoundError"},
		{"PublicAccessBlock", "publicAccessBlock", "NoSuchPublicAccessBlockConfiguration"},
	} {
		add("Get"+setting.subject, http.MethodGet, setting.subresource, func(e *exchange) error {
			return newUnconfiguredError(setting.code, e.name.Bucket, setting.subresource+" configuration")
		})
		if setting.subresource != "policy" && setting.subresource != "object-lock" {
			add("Delete"+setting.subject, http.MethodDelete, setting.subresource, serveDelete)
		}
	}
	for _, setting := range []struct {
		subject, subresource, rootName string
		content                        any
	}{
		{"BucketAccelerateConfiguration", "accelerate", "AccelerateConfiguration", struct{}{}},
		{"BucketEncryption", "encryption", "ServerSideEncryptionConfiguration", struct{ Rule encryptionRule }{encryptionRule{aes256Value[0]}}},
		{"BucketLocation", "location", "LocationConstraint", struct{}{}},
		{"BucketLogging", "logging", "BucketLoggingStatus", struct{}{}},
		{"BucketNotificationConfiguration", "notification", "NotificationConfiguration", struct{}{}},
		{"BucketRequestPayment", "requestPayment", "RequestPaymentConfiguration", struct{ Payer string }{"BucketOwner"}},
	} {
		add("Get"+setting.subject, http.MethodGet, setting.subresource, func(e *exchange) error { return e.writeXML(setting.rootName, setting.content) })
	}
	for _, setting := range []struct{ subject, subresource, rootName string }{
		{"BucketAnalyticsConfigurations", "analytics", "ListBucketAnalyticsConfigurationResult"},
		{"BucketIntelligentTieringConfigurations", "intelligent-tiering", "ListBucketIntelligentTieringConfigurationsOutput"},
		{"BucketInventoryConfigurations", "inventory", "ListInventoryConfigurationsResult"},
		{"BucketMetricsConfigurations", "metrics", "ListMetricsConfigurationsResult"},
	} {
		add("List"+setting.subject, http.MethodGet, setting.subresource, func(e *exchange) error {
			if e.query.Has("id") {
				return newUnconfiguredError("NoSuchConfiguration", e.name.Bucket, setting.subresource+" configuration")
			}
			return e.writeXML(setting.rootName, struct{ IsTruncated bool }{})
		}, "id")
	}
	add("GetBucketPolicyStatus", http.MethodGet, "policyStatus", h.getPolicyStatus)
	add("DeleteBucketPolicy", http.MethodDelete, "policy", h.deletePolicy)
	add("PutBucketEncryption", http.MethodPut, "encryption", putEncryption)
	add("DeleteBucketEncryption", http.MethodDelete, "encryption", serveDelete)
	return append(operations,
		operation{"GetObjectLegalHold", levelObject, http.MethodGet, "legal-hold", []string{"versionId"}, false, h.getObjectLock},
		operation{"GetObjectRetention", levelObject, http.MethodGet, "retention", []string{"versionId"}, false, h.getObjectLock})
}

func (h *Handler) getPolicyStatus(e *exchange) error {
	isPublic, err := h.isPublic(e, nil)
	if err != nil {
		return err
	}
	return e.writeXML("PolicyStatus", struct{ IsPublic bool }{isPublic})
}

// deletePolicy refuses a public bucket, which its client would take for closed.
func (h *Handler) deletePolicy(e *exchange) error {
	if isPublic, err := h.isPublic(e, nil); err != nil {
		return err
	} else if isPublic {
		return newError(codeNotImplemented, "bucket %q is public without a policy; close it with holdfast bucket set", e.name.Bucket)
	}
	return e.writeEmpty(http.StatusNoContent)
}

func putEncryption(e *exchange) error {
	var request struct {
		XMLName xml.Name `xml:"ServerSideEncryptionConfiguration"`
		Rule    []encryptionRule
	}
	if err := e.readXML(&request, true); err != nil {
		return err
	}
	if !slices.Equal(request.Rule, []encryptionRule{{aes256Value[0]}}) {
		return newError(codeNotImplemented, "every file is encrypted with %s; expected one rule with that SSEAlgorithm", aes256Value[0])
	}
	return e.writeEmpty(http.StatusOK)
}

func (h *Handler) getObjectLock(e *exchange) error {
	if _, err := h.statVersion(e); err != nil {
		return err
	}
	return newError(codeInvalidRequest, "bucket %q has no Object Lock configuration", e.name.Bucket)
}
