// Builds an uncompressed ZIP archive (APPNOTE.TXT 6.3) from blobs, without reading them.

const max32 = 0xffffffff, utf8Flag = 0x800, madeByUnix = 3 << 8;

const crcTable = Uint32Array.from({ length: 256 }, (_, value) => {
  for (let bit = 0; bit < 8; bit++) value = value & 1 ? 0xedb88320 ^ (value >>> 1) : value >>> 1;
  return value;
});

export function updateCRC(crc, bytes) {
  crc = ~crc;
  for (let index = 0; index < bytes.length; index++) crc = crcTable[(crc ^ bytes[index]) & 0xff] ^ (crc >>> 8);
  return ~crc >>> 0;
}

// Each field is [byteCount, value], and is written in little-endian order.
const encodeFields = (...fields) => Uint8Array.from(fields.flatMap(
  ([byteCount, value]) => Array.from({ length: byteCount }, (_, index) => Number(BigInt(value) >> BigInt(8 * index) & 0xffn))));

const clampValue = (value, minimum, maximum) => Math.min(Math.max(value, minimum), maximum);

// Returns the local header and the directory's record of an entry that starts at offset.
function encodeHeaders({ name, size, crc, modTime }, offset) {
  // The extended timestamp is a signed number of 32 bits, and has the time zone. The DOS fields cover 1980 to 2107.
  const seconds = clampValue(Math.floor(modTime / 1000), -(2 ** 31), 2 ** 31 - 1), time = new Date(clampValue(modTime, Date.UTC(1980, 0), Date.UTC(2108, 0) - 1));
  const nameBytes = new TextEncoder().encode(name), isLarge = size >= max32 || offset >= max32, version = isLarge ? 45 : 20;
  const encodeExtra = (...largeValues) => encodeFields([2, 0x5455], [2, 5], [1, 1], [4, seconds],
    ...isLarge ? [[2, 1], [2, 8 * largeValues.length], ...largeValues.map((value) => [8, value])] : []);
  const localExtra = encodeExtra(size, size), directoryExtra = encodeExtra(size, size, offset);
  const sharedFields = [
    [2, version], [2, utf8Flag], [2, 0], [2, time.getUTCHours() << 11 | time.getUTCMinutes() << 5 | time.getUTCSeconds() >> 1],
    [2, time.getUTCFullYear() - 1980 << 9 | time.getUTCMonth() + 1 << 5 | time.getUTCDate()],
    [4, crc], [4, isLarge ? max32 : size], [4, isLarge ? max32 : size], [2, nameBytes.length],
  ];
  return {
    local: [encodeFields([4, 0x04034b50], ...sharedFields, [2, localExtra.length]), nameBytes, localExtra],
    record: [encodeFields([4, 0x02014b50], [2, madeByUnix | version], ...sharedFields, [2, directoryExtra.length], [2, 0], [2, 0], [2, 0],
      [2, 0], [2, name.endsWith("/") ? 0o40755 : 0o100644], [4, isLarge ? max32 : offset]), nameBytes, directoryExtra],
  };
}

const countBytes = (arrays) => arrays.reduce((sum, array) => sum + array.length, 0);

// An entry is {name, size, crc, modTime, blobs}, with modTime in Unix milliseconds. There are fewer than 65,535.
export function buildArchive(entries) {
  const parts = [], directory = [];
  let offset = 0;
  for (const entry of entries) {
    const { local, record } = encodeHeaders(entry, offset);
    parts.push(...local, new Blob(entry.blobs));
    directory.push(...record);
    offset += countBytes(local) + entry.size;
  }
  const directoryBytes = countBytes(directory), count = entries.length;
  if (offset >= max32) {
    directory.push(encodeFields([4, 0x06064b50], [8, 44], [2, madeByUnix | 45], [2, 45], [4, 0], [4, 0], [8, count], [8, count], [8, directoryBytes], [8, offset],
      [4, 0x07064b50], [4, 0], [8, offset + directoryBytes], [4, 1]));
  }
  directory.push(encodeFields([4, 0x06054b50], [2, 0], [2, 0], [2, count], [2, count], [4, directoryBytes], [4, Math.min(offset, max32)], [2, 0]));
  return new Blob(parts.concat(directory), { type: "application/zip" });
}
