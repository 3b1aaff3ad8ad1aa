// A client that uses unmodified NDNts and docs/reference/protocol.md, and none of Ridgecast's code.
// Usage: node ndnts_client.mjs SOCKET_PATH|WEBSOCKET_URL SITE_CERTIFICATE COMMAND NAME [KEY]
import assert from "node:assert/strict";
import { createHash, createPrivateKey } from "node:crypto";
import { readFileSync } from "node:fs";

import { consume, produce } from "@ndn/endpoint";
import { Certificate, createVerifier, ECDSA, generateSigningKey } from "@ndn/keychain";
import { Keyword, Segment, SequenceNum } from "@ndn/naming-convention2";
import { enableNfdPrefixReg } from "@ndn/nfdmgmt";
import { UnixTransport } from "@ndn/node-transport";
import { Data, ImplicitDigest, Interest, Name } from "@ndn/packet";
import { retrieveMetadata } from "@ndn/rdr";
import { fetch } from "@ndn/segmented-object";
import { Decoder } from "@ndn/tlv";
import { WsTransport } from "@ndn/ws-transport";

const DIGEST_SIZE = 32;
const retx = 5;
const [address, siteCertificatePath, command, uri, keyPath] = process.argv.slice(2);

function loadCertificate(path) {
  return Certificate.fromData(
    Decoder.decode(Buffer.from(readFileSync(path, "utf8"), "base64"), Data),
  );
}

/** The KeyLocator names only a valid certificate; a version that still plays has its own name. */
async function fetchCertificate(data) {
  try {
    const interest = new Interest(data.sigInfo.keyLocator.name, Interest.CanBePrefix);
    return await consume(interest, { retx });
  } catch (error) {
    // A valid key's certificate must be served under its KeyLocator, so the fallback is opt-in.
    if (!process.env.RIDGECAST_TEST_KEPT_VERSION) throw error;
    const isRecord = data.name.at(-3).equals(Keyword.create("metadata"));
    const versionedName = isRecord
      ? new Decoder(data.content).decode(Name)
      : data.name.getPrefix(-1);
    const name = versionedName.append(Keyword.create("certificate"));
    return Decoder.decode((await consume(name, { retx })).content, Data);
  }
}

/** Accepts Data whose signer the site key has certified for a prefix of its name. */
const verifier = {
  async verify(data) {
    const siteVerifier = await createVerifier(loadCertificate(siteCertificatePath));
    const certificate = Certificate.fromData(await fetchCertificate(data));
    await siteVerifier.verify(certificate.data);
    assert(certificate.name.getPrefix(-4).isPrefixOf(data.name));
    await (await createVerifier(certificate)).verify(data);
  },
};

function decodeElements(bytes) {
  const elements = [];
  for (const decoder = new Decoder(bytes); !decoder.eof;) elements.push(decoder.read());
  return elements;
}

async function fetchChunkDigests(layerName, indexDigests) {
  const contents = [];
  for (let block = 0; block * DIGEST_SIZE < indexDigests.length; ++block) {
    const digest = indexDigests.subarray(block * DIGEST_SIZE, (block + 1) * DIGEST_SIZE);
    const name = layerName.append(
      Keyword.create("index"),
      Segment.create(block),
      ImplicitDigest.create(digest),
    );
    contents.push((await consume(name, { retx })).content);
  }
  return Buffer.concat(contents);
}

async function fetchLayer(layerName, layerElement) {
  const [payloadSize, chunkCount, indexDigests] = decodeElements(layerElement.value);
  const chunks = [];
  for await (const chunk of fetch(layerName, { segmentRange: [0, chunkCount.nni] }))
    chunks.push(chunk);
  const digests = await Promise.all(chunks.map((chunk) => chunk.computeImplicitDigest()));
  assert.deepEqual(Buffer.concat(digests), await fetchChunkDigests(layerName, indexDigests.value));
  const payload = Buffer.concat(chunks.map((chunk) => chunk.content));
  assert.equal(payload.length, payloadSize.nni);
  return payload;
}

/** Prints the SHA-256 of each layer of segment 0 of the latest version of `name`. */
async function printSegmentDigests(name) {
  const metadata = await retrieveMetadata(name, { retx, verifier });
  const manifest = await consume(metadata.name.append(SequenceNum, 0), { retx, verifier });
  for (const [layer, element] of decodeElements(manifest.content).entries()) {
    const payload = await fetchLayer(manifest.name.append(String(layer)), element);
    console.log(createHash("sha256").update(payload).digest("hex"));
  }
}

async function printContent(name) {
  console.log(Buffer.from((await consume(name, { retx, verifier })).content).toString());
}

/** Answers each Interest under `prefix` with its last component, 1,000 times, until it is killed. */
async function servePrefix(prefix, face) {
  const certificate = loadCertificate(keyPath.replace(/\.key$/, ".cert"));
  const pkcs8 = createPrivateKey(readFileSync(keyPath)).export({ type: "pkcs8", format: "der" });
  const [signer] = await generateSigningKey(certificate.name.getPrefix(-2), ECDSA, {
    importPkcs8: [pkcs8, certificate.publicKeySpki],
  });
  enableNfdPrefixReg(face, { signer });
  produce(prefix, async ({ name }) => new Data(name, Buffer.from(name.at(-1).text.repeat(1000))), {
    dataSigner: signer,
  });
  await new Promise(() => {});
}

const commands = { segment: printSegmentDigests, get: printContent, serve: servePrefix };
const transport = address.startsWith("ws:") ? WsTransport : UnixTransport;
const face = await transport.createFace({}, address);
await commands[command](new Name(encodeURI(uri)), face);
process.exit(0);
