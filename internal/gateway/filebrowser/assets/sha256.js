// SHA-256 as FIPS 180-4 defines it. The browser's own needs the whole file in memory, and is absent over plain HTTP.

const chunkBytes = 2 << 20;
const primes = [];
for (let candidate = 2; primes.length < 64; candidate++) {
  if (primes.every((prime) => candidate % prime)) primes.push(candidate);
}
const getFractionBits = (root) => (root % 1) * 2 ** 32;
const roundConstants = Int32Array.from(primes, (prime) => getFractionBits(Math.cbrt(prime)));
const rotateRight = (word, bitCount) => (word >>> bitCount) | (word << (32 - bitCount));

// Updates state with each whole block of 64 bytes in view.
function hashBlocks(state, view) {
  const schedule = new Int32Array(64);
  for (let offset = 0; offset + 64 <= view.byteLength; offset += 64) {
    for (let index = 0; index < 16; index++) schedule[index] = view.getInt32(offset + 4 * index);
    for (let index = 16; index < 64; index++) {
      const early = schedule[index - 15], late = schedule[index - 2];
      schedule[index] = schedule[index - 16] + schedule[index - 7] +
        (rotateRight(early, 7) ^ rotateRight(early, 18) ^ (early >>> 3)) + (rotateRight(late, 17) ^ rotateRight(late, 19) ^ (late >>> 10));
    }
    let a = state[0], b = state[1], c = state[2], d = state[3], e = state[4], f = state[5], g = state[6], h = state[7];
    for (let index = 0; index < 64; index++) {
      const first = (h + (rotateRight(e, 6) ^ rotateRight(e, 11) ^ rotateRight(e, 25)) + ((e & f) ^ (~e & g)) + roundConstants[index] + schedule[index]) | 0;
      const second = ((rotateRight(a, 2) ^ rotateRight(a, 13) ^ rotateRight(a, 22)) + ((a & b) ^ (a & c) ^ (b & c))) | 0;
      h = g; g = f; f = e; e = (d + first) | 0; d = c; c = b; b = a; a = (first + second) | 0;
    }
    state[0] += a; state[1] += b; state[2] += c; state[3] += d; state[4] += e; state[5] += f; state[6] += g; state[7] += h;
  }
}

// Returns the hash in hexadecimal. onProgress gets the number of hashed bytes.
export async function hashFile(file, signal, onProgress) {
  const state = Int32Array.from(primes.slice(0, 8), (prime) => getFractionBits(Math.sqrt(prime))), wholeBytes = file.size - (file.size % 64);
  for (let offset = 0; offset < wholeBytes; offset += chunkBytes) {
    signal?.throwIfAborted();
    onProgress?.(offset);
    hashBlocks(state, new DataView(await file.slice(offset, Math.min(offset + chunkBytes, wholeBytes)).arrayBuffer()));
  }
  const rest = new Uint8Array(await file.slice(wholeBytes).arrayBuffer()), padded = new Uint8Array(rest.length < 56 ? 64 : 128), view = new DataView(padded.buffer);
  padded.set([...rest, 0x80]);
  view.setBigUint64(padded.length - 8, BigInt(file.size) * 8n);
  hashBlocks(state, view);
  return Array.from(state, (word) => (word >>> 0).toString(16).padStart(8, "0")).join("");
}
