// The specification's `stream` and `uniform` (docs/spec/wire/encryption.md, "Public polynomials").
import { createCipheriv, type Cipher } from "node:crypto";
import { countBits } from "./packing.js";

export class KeyStream {
  private readonly cipher: Cipher;

  constructor(key: Buffer) {
    this.cipher = createCipheriv("aes-256-ctr", key, Buffer.alloc(16));
  }

  readBytes(length: number): Buffer {
    return this.cipher.update(Buffer.alloc(length));
  }

  /** Draws `count` times `uniform(modulus)`, for a `modulus` from 2 to 2^53. */
  drawUniform(count: number, modulus: number): number[] {
    const width = countBits(BigInt(modulus - 1));
    const values: number[] = [];
    while (values.length < count) {
      const words = this.readBytes(8 * (count - values.length));
      for (let offset = 0; offset < words.length; offset += 8) {
        const value = Number(BigInt.asUintN(width, words.readBigUInt64LE(offset)));
        if (value < modulus) values.push(value);
      }
    }
    return values;
  }
}
