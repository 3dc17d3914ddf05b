// The binary encoding (docs/spec/wire.md). A codec describes a type once, for both directions.
import { checkCondition, checkRange } from "./errors.js";

export class Reader {
  private offset = 0;

  constructor(private readonly input: Buffer) {}

  get remainingLength(): number {
    return this.input.length - this.offset;
  }

  readBytes(length: number): Buffer {
    checkRange("field length", length, 0, this.remainingLength);
    this.offset += length;
    return this.input.subarray(this.offset - length, this.offset);
  }
}

export interface Codec<T> {
  encode(value: T): Buffer;
  read(reader: Reader): T;
}

export type Decoded<C> = C extends Codec<infer T> ? T : never;

/** Decodes `input`, which must hold exactly one value. */
export function decodeMessage<T>(codec: Codec<T>, input: Buffer): T {
  const reader = new Reader(input);
  const value = codec.read(reader);
  checkCondition(reader.remainingLength === 0, `message has ${reader.remainingLength} trailing bytes`);
  return value;
}

function defineScalar<T>(
  size: number,
  read: (input: Buffer) => T,
  write: (output: Buffer, value: T) => unknown,
): Codec<T> {
  return {
    encode(value) {
      const output = Buffer.alloc(size);
      write(output, value);
      return output;
    },
    read: (reader) => read(reader.readBytes(size)),
  };
}

function restrictRange(name: string, codec: Codec<number>, minimum: number, maximum: number): Codec<number> {
  return {
    encode: (value) => codec.encode(value),
    read(reader) {
      const value = codec.read(reader);
      checkRange(name, value, minimum, maximum);
      return value;
    },
  };
}

export const u8 = defineScalar(
  1,
  (b) => b.readUInt8(),
  (b, value) => b.writeUInt8(value),
);
export const u32 = defineScalar(
  4,
  (b) => b.readUInt32BE(),
  (b, value) => b.writeUInt32BE(value),
);
export const i32 = defineScalar(
  4,
  (b) => b.readInt32BE(),
  (b, value) => b.writeInt32BE(value),
);
export const u64 = defineScalar(
  8,
  (b) => b.readBigUInt64BE(),
  (b, value) => b.writeBigUInt64BE(value),
);
export const i64 = defineScalar(
  8,
  (b) => b.readBigInt64BE(),
  (b, value) => b.writeBigInt64BE(value),
);
export const f32 = defineScalar(
  4,
  (b) => b.readFloatBE(),
  (b, value) => b.writeFloatBE(value),
);
export const f64 = defineScalar(
  8,
  (b) => b.readDoubleBE(),
  (b, value) => b.writeDoubleBE(value),
);
export const int = restrictRange("int", u32, 0, 2 ** 31 - 1);

const boolByte = restrictRange("bool", u8, 0, 1);

export const bool: Codec<boolean> = {
  encode: (value) => boolByte.encode(Number(value)),
  read: (reader) => boolByte.read(reader) === 1,
};

export const bytes: Codec<Buffer> = {
  encode: (value) => Buffer.concat([int.encode(value.length), value]),
  read: (reader) => reader.readBytes(int.read(reader)),
};

export const string: Codec<string> = {
  encode: (value) => bytes.encode(Buffer.from(value)),
  read: (reader) => bytes.read(reader).toString(),
};

export function defineFixedBytes(length: number): Codec<Buffer> {
  return {
    encode(value) {
      checkRange("field length", value.length, length, length);
      return value;
    },
    read: (reader) => reader.readBytes(length),
  };
}

export function defineList<T>(element: Codec<T>): Codec<T[]> {
  return {
    encode: (values) =>
      Buffer.concat([int.encode(values.length), ...values.map((value) => element.encode(value))]),
    read(reader) {
      const length = int.read(reader);
      checkRange("element count", length, 0, reader.remainingLength);
      return Array.from({ length }, () => element.read(reader));
    },
  };
}

export function defineOptional<T>(element: Codec<T>): Codec<T | null> {
  return {
    encode: (value) =>
      value === null ? bool.encode(false) : Buffer.concat([bool.encode(true), element.encode(value)]),
    read: (reader) => (bool.read(reader) ? element.read(reader) : null),
  };
}

/** Describes a message whose wire order is the order of the properties of `fields`. */
export function defineStruct<T>(fields: { [Name in keyof T]: Codec<T[Name]> }): Codec<T> {
  const names = Object.keys(fields) as (keyof T)[];
  return {
    encode: (value) => Buffer.concat(names.map((name) => fields[name].encode(value[name]))),
    read: (reader) => Object.fromEntries(names.map((name) => [name, fields[name].read(reader)])) as T,
  };
}

/** Prefixes `body` with the format version. */
export function defineVersioned<T>(body: Codec<T>, version = 1): Codec<T> {
  const versionByte = restrictRange("version", u8, version, version);
  return {
    encode: (value) => Buffer.concat([versionByte.encode(version), body.encode(value)]),
    read(reader) {
      versionByte.read(reader);
      return body.read(reader);
    },
  };
}

/** Prefixes the body with format version 1 or 2, which selects it. */
export function defineVersion1Or2<T extends object>(
  version1Body: Codec<T>,
  version2Body: Codec<T>,
): Codec<T & { isVersion1: boolean }> {
  const versionByte = restrictRange("version", u8, 1, 2);
  return {
    encode: (value) =>
      Buffer.concat([
        versionByte.encode(value.isVersion1 ? 1 : 2),
        (value.isVersion1 ? version1Body : version2Body).encode(value),
      ]),
    read(reader) {
      const isVersion1 = versionByte.read(reader) === 1;
      return { isVersion1, ...(isVersion1 ? version1Body : version2Body).read(reader) };
    },
  };
}

/** Prefixes the body with a format version from 1 to `latestVersion`, which selects it. */
export function defineVersions<T>(
  latestVersion: number,
  defineBody: (version: number) => Codec<T>,
  getVersion: (value: T) => number,
): Codec<T> {
  const versionByte = restrictRange("version", u8, 1, latestVersion);
  return {
    encode: (value) =>
      Buffer.concat([versionByte.encode(getVersion(value)), defineBody(getVersion(value)).encode(value)]),
    read: (reader) => defineBody(versionByte.read(reader)).read(reader),
  };
}

/** Describes a field that a format version lacks. It takes no bytes, and decodes as `value`. */
export function defineAbsent<T>(value: T): Codec<T> {
  return { encode: () => Buffer.alloc(0), read: () => value };
}
