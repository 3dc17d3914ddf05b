// Little-endian bit packing (docs/spec/wire/encryption.md).

/** The specification's `bitlen`, for a positive `value`. */
export function countBits(value: bigint): number {
  return value.toString(2).length;
}

export function computePackedSize(count: number, width: number): number {
  return 8 * Math.ceil((count * width) / 64);
}

export function packValues(values: bigint[], width: number): Buffer {
  const output = Buffer.alloc(computePackedSize(values.length, width));
  let [accumulator, bitCount, offset] = [0n, 0, 0];
  for (const value of values) {
    accumulator |= BigInt.asUintN(width, value) << BigInt(bitCount);
    for (bitCount += width; bitCount >= 64; bitCount -= 64) {
      offset = output.writeBigUInt64LE(BigInt.asUintN(64, accumulator), offset);
      accumulator >>= 64n;
    }
  }
  if (bitCount > 0) output.writeBigUInt64LE(accumulator, offset);
  return output;
}

export function unpackValues(input: Buffer, count: number, width: number): bigint[] {
  let [accumulator, bitCount, offset] = [0n, 0, 0];
  return Array.from({ length: count }, () => {
    for (; bitCount < width; bitCount += 64, offset += 8) {
      accumulator |= input.readBigUInt64LE(offset) << BigInt(bitCount);
    }
    const value = BigInt.asUintN(width, accumulator);
    accumulator >>= BigInt(width);
    bitCount -= width;
    return value;
  });
}

/** The specification's `pack_wide`, for a `width` above 64. */
export function packWideValues(values: bigint[], width: number): Buffer {
  const highParts = values.map((value) => value >> 64n);
  return Buffer.concat([packValues(values, 64), packValues(highParts, width - 64)]);
}

export function unpackWideValues(input: Buffer, count: number, width: number): bigint[] {
  const highParts = unpackValues(input.subarray(8 * count), count, width - 64);
  return unpackValues(input, count, 64).map((lowPart, index) => lowPart | (highParts[index] << 64n));
}
