// A contributor's messages (docs/spec/wire/messages.md). Each name is both a codec and its decoded type.
import {
  bool,
  bytes,
  defineAbsent,
  defineFixedBytes,
  defineList,
  defineOptional,
  defineStruct,
  defineVersion1Or2,
  defineVersioned,
  defineVersions,
  f32,
  f64,
  i64,
  int,
  string,
  u32,
  u64,
  u8,
  type Codec,
  type Decoded,
} from "./encoding.js";
import { checkCondition, checkRange } from "./errors.js";
import { Version1Recipe } from "./migration.js";

const bytes32 = defineFixedBytes(32);
const signature = defineFixedBytes(64);

export const Phase = { idle: 0, checkIn: 1, upload: 6, seal: 7 } as const;

const credentialFields = {
  meterId: u32,
  signingKey: bytes32,
  vrfKey: bytes32,
  eligible: bool,
  firstSequence: u32,
};
export const UnsignedCredential = defineVersion1Or2(
  defineStruct({ ...credentialFields, minRevocationSequence: defineAbsent(0) }),
  defineStruct({ ...credentialFields, minRevocationSequence: u32 }),
);
export const Credential = defineVersion1Or2(
  defineStruct({ ...credentialFields, minRevocationSequence: defineAbsent(0), signature }),
  defineStruct({ ...credentialFields, minRevocationSequence: u32, signature }),
);
export type Credential = Decoded<typeof Credential>;

const RecipeFields = defineStruct({
  kind: string,
  name: string,
  weightCount: int,
  signatureCount: int,
  parameters: string,
  metricCount: int,
  slotCount: int,
  roundCount: int,
  sharedRoundCount: int,
  sharedRate: f32,
  groupRate: f32,
  momentum: f32,
  weightLimit: f32,
  weightDecay: f32,
  halvesGradients: bool,
});
export const Recipe = defineVersioned(RecipeFields, 2);
export type Recipe = Decoded<typeof Recipe>;

const policyFields = {
  sequence: u32,
  budgetEpoch: u32,
  minRevocationSequence: u32,
  seed: bytes32,
  recipe: Recipe,
  epsilon: f64,
  delta: f64,
  noiseMultiplier: f64,
  minUploadFraction: f64,
  maxParticipations: int,
  minRosterSize: int,
  maxRosterSize: int,
  minEligibleCount: int,
  stolenKeyBound: int,
  maxRound: u32,
  receiptKey: bytes32,
};

/** Only the state of an earlier release holds a policy or a task of a lower version. */
export const POLICY_VERSION = 5;
const DEFAULT_SHARE_LIFETIME_NS = 7_200_000_000_000n;

function definePolicy(version: number) {
  return defineStruct({
    isVersion1: defineAbsent(version === 1),
    isVersion2: defineAbsent(version === 2),
    isVersion3: defineAbsent(version === 3),
    isVersion4: defineAbsent(version === 4),
    ...policyFields,
    recipe: version >= 5 ? Recipe : Version1Recipe,
    shareLifetime: version >= 3 ? i64 : defineAbsent(DEFAULT_SHARE_LIFETIME_NS),
    signingUnixNano: version >= 4 ? i64 : defineAbsent(0n),
    drawInterval: version >= 5 ? i64 : defineAbsent(0n),
    profileYears: version >= 5 ? int : defineAbsent(0),
    fleetSize: version >= 5 ? int : defineAbsent(0),
    sampleFraction: version >= 5 ? f64 : defineAbsent(0),
    sampledKeyBound: version >= 5 ? int : defineAbsent(0),
  });
}
export type Policy = Decoded<ReturnType<typeof definePolicy>>;

export function getPolicyVersion({ isVersion1, isVersion2, isVersion3, isVersion4 }: Policy): number {
  return isVersion1 ? 1 : isVersion2 ? 2 : isVersion3 ? 3 : isVersion4 ? 4 : POLICY_VERSION;
}
export const Policy = defineVersions(POLICY_VERSION, definePolicy, getPolicyVersion);

export const Revocations = defineVersioned(defineStruct({ sequence: u32, meterIds: defineList(u32) }));
export type Revocations = Decoded<typeof Revocations>;

export const Lease = defineStruct({ expiryUnix: i64, addresses: defineList(string) });
export type Lease = Decoded<typeof Lease>;

export const MeterRanges = defineList(defineStruct({ first: u32, last: u32 }));
export type MeterRanges = Decoded<typeof MeterRanges>;

const keyringFields = {
  sequence: u32,
  revokedKeys: defineList(bytes32),
  revokedNames: defineList(defineStruct({ name: string, sequence: u32, nonce: bytes32 })),
  receiptKeys: defineList(defineStruct({ key: bytes32, lastTaskSequence: u32 })),
};
export const UnsignedKeyring = defineStruct(keyringFields);
const SignedKeyring = defineStruct({ ...keyringFields, signature });
export type Keyring = Decoded<typeof SignedKeyring>;

export const EMPTY_KEYRING: Keyring = {
  sequence: 0,
  revokedKeys: [],
  revokedNames: [],
  receiptKeys: [],
  signature: Buffer.alloc(64),
};

/** A keyring with sequence 0 has no further fields. */
export const Keyring: Codec<Keyring> = {
  encode: (keyring) => (keyring.sequence === 0 ? u32.encode(0) : SignedKeyring.encode(keyring)),
  read(reader) {
    const sequence = u32.read(reader);
    if (sequence === 0) return EMPTY_KEYRING;
    return defineStruct({ ...keyringFields, sequence: defineAbsent(sequence), signature }).read(reader);
  },
};

export const Chain = defineStruct({
  signingUnixNano: i64,
  overrideUnixNano: i64,
  omittedUnixNano: i64,
  ancestors: defineList(defineStruct({ id: bytes32, signingUnixNano: i64 })),
});
const EMPTY_CHAIN: Decoded<typeof Chain> = {
  signingUnixNano: 0n,
  overrideUnixNano: 0n,
  omittedUnixNano: 0n,
  ancestors: [],
};

/** A task starts with the version of its policy. */
function defineTask(version: number) {
  return defineStruct({
    policy: definePolicy(version),
    policySignature: signature,
    revocations: Revocations,
    lease: version >= 2 ? Lease : defineAbsent<Lease>({ expiryUnix: 0n, addresses: [] }),
    pilotMeters: version >= 3 ? MeterRanges : defineAbsent<MeterRanges>([]),
    keyring: version >= 4 ? Keyring : defineAbsent(EMPTY_KEYRING),
    chain: version >= 5 ? Chain : defineAbsent(EMPTY_CHAIN),
    revocationsSignature: signature,
  });
}
export const Task = defineVersions(POLICY_VERSION, defineTask, (task) => getPolicyVersion(task.policy));
export type Task = Decoded<typeof Task>;

export const Announcement = defineStruct({
  round: u64,
  phase: u8,
  taskDigest: bytes32,
  bundleDigest: bytes32,
  directory: defineStruct({ coordinator: defineList(string), shards: defineList(defineList(string)) }),
  rangeCount: int,
  uploadTime: i64,
});
export type Announcement = Decoded<typeof Announcement>;

const TrainingBundle = defineStruct({ version: u64, step: u32, models: bytes, publicData: bytes });
const MEASUREMENT_FLAG = 2 ** 31;
export type Bundle = Decoded<typeof TrainingBundle> & { measurement: Buffer };
export const Bundle: Codec<Bundle> = {
  encode: (bundle) =>
    bundle.measurement.length === 0
      ? TrainingBundle.encode(bundle)
      : Buffer.concat([
          TrainingBundle.encode({ ...bundle, step: bundle.step + MEASUREMENT_FLAG }),
          bytes.encode(bundle.measurement),
        ]),
  read(reader) {
    const bundle = TrainingBundle.read(reader);
    if (bundle.step < MEASUREMENT_FLAG) return { ...bundle, measurement: Buffer.alloc(0) };
    const measurement = bytes.read(reader);
    checkCondition(measurement.length > 0, "the step has the measurement flag, and the measurement is empty");
    return { ...bundle, step: bundle.step - MEASUREMENT_FLAG, measurement };
  },
};

export const Certificate = defineStruct({
  committeeDigest: bytes32,
  dealsDigest: bytes32,
  publicKeyHash: bytes32,
  bundleDigest: bytes32,
  rosterSize: int,
});
export type Certificate = Decoded<typeof Certificate>;

export const Vote = defineStruct({ credential: Credential, proof: defineFixedBytes(80), signature });
export type Vote = Decoded<typeof Vote>;

export const RoundKey = defineStruct({
  certificate: Certificate,
  publicKey: bytes,
  confirmations: defineList(Vote),
});
export type RoundKey = Decoded<typeof RoundKey>;

const receiptFields = { round: u64, meterId: u32, ciphertextHash: bytes32 };
export const UnsignedReceipt = defineStruct(receiptFields);
export type UnsignedReceipt = Decoded<typeof UnsignedReceipt>;
export const Receipt = defineStruct({ ...receiptFields, signature });
export type Receipt = Decoded<typeof Receipt>;
export const ReceiptFile = defineVersioned(Receipt);

export const UploadStatus = defineStruct({
  receipt: defineOptional(Receipt),
  attemptCount: int,
  replicaNonce: bytes32,
});
export type UploadStatus = Decoded<typeof UploadStatus>;

export const Seed = bytes32;
export const Admission = defineStruct({ columnSeed: Seed, offset: int });

const Ticket = defineStruct({ encryptionKey: bytes32, pieceHash: bytes32, vote: Vote });
const SignedCheckIn = defineStruct({ credential: Credential, commitment: bytes32, signature });
const SampleProof = defineFixedBytes(80);
const CheckInFlag = { ticket: 1, sampleProof: 2, takesTurn: 4 } as const;
export type CheckIn = Decoded<typeof SignedCheckIn> & {
  ticket: Decoded<typeof Ticket> | null;
  sampleProof: Buffer | null;
  takesTurn: boolean;
};
export const CheckIn: Codec<CheckIn> = {
  encode: ({ ticket, sampleProof, takesTurn, ...signed }) =>
    Buffer.concat([
      SignedCheckIn.encode(signed),
      u8.encode(
        (ticket ? CheckInFlag.ticket : 0) |
          (sampleProof ? CheckInFlag.sampleProof : 0) |
          (takesTurn ? CheckInFlag.takesTurn : 0),
      ),
      ticket ? Ticket.encode(ticket) : Buffer.of(),
      sampleProof ?? Buffer.of(),
    ]),
  read(reader) {
    const signed = SignedCheckIn.read(reader);
    const flags = u8.read(reader);
    checkRange(
      "check-in flags",
      flags,
      0,
      CheckInFlag.ticket | CheckInFlag.sampleProof | CheckInFlag.takesTurn,
    );
    return {
      ...signed,
      ticket: flags & CheckInFlag.ticket ? Ticket.read(reader) : null,
      sampleProof: flags & CheckInFlag.sampleProof ? SampleProof.read(reader) : null,
      takesTurn: (flags & CheckInFlag.takesTurn) !== 0,
    };
  },
};

const recordFields = { meterId: u32, headerHash: bytes32, counts: bytes, ciphertextHash: bytes32 };
export const UnsignedRecord = defineStruct(recordFields);
/** The specification's `Record`; that name is a built-in type of TypeScript. */
export const UploadRecord = defineStruct({ ...recordFields, signature });
export type UploadRecord = Decoded<typeof UploadRecord>;

export const Commitment = defineStruct({
  record: UploadRecord,
  replicaNonce: bytes32,
  attemptIndex: int,
  commitment: bytes32,
  signature,
});
export type Commitment = Decoded<typeof Commitment>;

export const AttemptId = defineStruct({ meterId: u32, projectionSeed: Seed });
export type AttemptId = Decoded<typeof AttemptId>;

export const Projections = defineStruct({
  attempt: AttemptId,
  projections: defineFixedBytes(187),
  signature,
});
export type Projections = Decoded<typeof Projections>;

export const PolynomialHash = defineStruct({ attempt: AttemptId, hash: bytes32, signature });
export type PolynomialHash = Decoded<typeof PolynomialHash>;
