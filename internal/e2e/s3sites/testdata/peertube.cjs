// Sends the kinds of request that PeerTube does, with its client options and the SDK's defaults. The bucket is public.
const assert = require("node:assert/strict");
const { randomBytes } = require("node:crypto");
const { Agent } = require("node:http");
const { Readable } = require("node:stream");
const { S3 } = require("@aws-sdk/client-s3");
const { Upload } = require("@aws-sdk/lib-storage");

const [endpoint, Bucket, accessKeyId, secretAccessKey] = process.argv.slice(2), { hostname, port } = new URL(endpoint);
const lookup = (_host, _options, callback) => callback(null, [{ address: hostname, family: 4 }]);

async function sendRequests(checksumMode) {
  const client = new S3({
    endpoint: `http://s3.sites.test:${port}`, region: "us-east-1", credentials: { accessKeyId, secretAccessKey },
    requestChecksumCalculation: checksumMode, responseChecksumValidation: checksumMode, requestHandler: { httpAgent: new Agent({ lookup }) },
  });
  const uploadContent = (Key, content, ACL) => new Upload({
    client, leavePartsOnError: true, partSize: 5 << 20, params: { Bucket, Key, ACL, Body: Readable.from([content]), ContentType: "video/mp4" },
  }).done();
  // public-read is the default for a public video, and undefined is the effect of null in upload_acl.
  for (const [ACL, size] of [["public-read", 6 << 20], [undefined, 1000]]) {
    const Key = `hls/${ACL}.mp4`, content = randomBytes(size);
    assert.equal((await uploadContent(Key, content, ACL)).Bucket, Bucket);
    assert.equal((await client.headObject({ Bucket, Key })).ContentLength, size);
    for (const [Range, expected] of [[undefined, content], ["bytes=0-10", content.subarray(0, 11)]]) {
      assert(expected.equals(await (await client.getObject({ Bucket, Key, Range })).Body.transformToByteArray()));
    }
    await client.putObjectAcl({ Bucket, Key, ACL: "public-read" });
    await assert.rejects(client.putObjectAcl({ Bucket, Key, ACL: "private" }), { name: "NotImplemented" });
  }
  await assert.rejects(uploadContent("hls/private.mp4", randomBytes(10), "private"), { name: "NotImplemented", message: /upload_acl\.private/ });
  for (const expectedCount of [2, 0]) {
    const { Contents = [] } = await client.listObjectsV2({ Bucket, Prefix: "hls/" });
    assert.equal(Contents.length, expectedCount);
    await Promise.all(Contents.map(({ Key }) => client.deleteObject({ Bucket, Key })));
  }
}

sendRequests("WHEN_REQUIRED").then(() => sendRequests("WHEN_SUPPORTED"));
