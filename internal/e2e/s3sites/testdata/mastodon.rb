# Sends the kinds of request that Mastodon does, with its client options. The bucket is public, except for backups/.
require "aws-sdk-s3"
require "net/http"
require "tmpdir"

endpoint, bucket_name, access_key, secret_key = ARGV
bucket = Aws::S3::Resource.new(endpoint: endpoint, region: "us-east-1", force_path_style: true, signature_version: "v4", retry_limit: 0,
                               http_read_timeout: 120, credentials: Aws::Credentials.new(access_key, secret_key)).bucket(bucket_name)

def expect_refusal
  yield
  raise "a private ACL was accepted in a public bucket"
rescue Aws::S3::Errors::NotImplemented => error
  raise "the refusal names no setting: #{error.message}" unless error.message.include?("S3_PERMISSION")
end

Dir.mktmpdir do |directory|
  source, copy = File.join(directory, "source"), File.join(directory, "copy")
  # public-read is the default, and nil is the effect of an empty S3_PERMISSION.
  objects = [["public-read", 1000], ["public-read", 16 << 20], [nil, 1000]].map do |acl, size|
    File.binwrite(source, content = Random.bytes(size))
    object = bucket.object("media_attachments/files/#{acl}/#{size}/original/a.mp4")
    object.upload_file(source, acl: acl, content_type: "video/mp4", cache_control: "public, max-age=315576000, immutable", multipart_threshold: 15 << 20)
    object.download_file(copy)
    contents = [File.binread(copy), Net::HTTP.get(URI(object.public_url)).b, Net::HTTP.get(URI(object.presigned_url(:get))).b]
    raise "#{object.key} has other content" unless contents.all?(content)
    object
  end
  # Mastodon logs this refusal, and completes the suspension.
  expect_refusal { objects[0].acl.put(acl: "private") }
  objects[0].acl.put(acl: "public-read")
  archive = bucket.object("backups/dumps/archive.zip")
  archive.upload_file(source, acl: "private")
  statuses = [archive.public_url, archive.presigned_url(:get)].map { |url| Net::HTTP.get_response(URI(url)).code }
  raise "the archive's URL and link have the statuses #{statuses}" unless statuses == %w[403 200]
  archive.delete
  objects.pop.delete
  bucket.delete_objects(delete: { objects: objects.map { |object| { key: object.key } }, quiet: true })
  raise "objects remain" if bucket.objects.any?
end
