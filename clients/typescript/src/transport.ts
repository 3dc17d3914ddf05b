// One HTTPS request, and the classification of its failures (docs/spec/wire/http.md).
import { X509Certificate } from "node:crypto";
import type { ClientRequest } from "node:http";
import { Agent, request } from "node:https";
import { TLSSocket } from "node:tls";
import { checkCondition } from "./errors.js";
import { checkServer } from "./keyring.js";
import type { Keyring } from "./messages.js";

/** The wire version, with which every path starts. */
const PATH_PREFIX = "/v5";

export interface Request {
  method: "GET" | "POST" | "PUT";
  path: string;
  body?: Buffer;
  /** How long the server may hold the request. */
  waitMs?: number;
  /** How long the server may queue the request. Default: without a limit. */
  queueTimeoutMs?: number;
  /** The encoded receipt that a poll presents. */
  receipt?: Buffer;
  /** Default: 64 KiB. */
  maxResponseSize?: number;
  /** Receives the `Replica-Nonce` header of a 200 response. */
  onNonce?: (nonce: Buffer) => void;
}

/** Sends `request` to `address` and returns the body of a 200 response. */
export type Transport = (address: string, request: Request, inactivityTimeoutMs: number) => Promise<Buffer>;

/** A status that no retry changes. */
export class FinalStatusError extends Error {
  constructor(
    message: string,
    readonly status: number,
  ) {
    super(message);
  }
}

export class RetryableError extends Error {
  constructor(
    message: string,
    readonly kind: "unavailable" | "timeout" | "broken" | "overloaded" | "queued",
    readonly retryAfterMs = 0,
  ) {
    super(message);
  }
}

export function classifyStatus(description: string, status: number, retryAfter: string | undefined): Error {
  const message = `${description}: status ${status}`;
  if (status === 429)
    return new RetryableError(message, "overloaded", 1000 * Math.min(Number(retryAfter) || 1, 60));
  return status >= 500 ? new RetryableError(message, "unavailable") : new FinalStatusError(message, status);
}

/** Calls `onTimeout` once status 102 has continued for `timeoutMs` plus the time that it took to receive the first. */
export function limitQueueTime(outgoing: ClientRequest, timeoutMs: number, onTimeout: () => void): void {
  const startMs = performance.now();
  let deadlineMs: number | undefined;
  outgoing.on("information", ({ statusCode }) => {
    if (statusCode !== 102) return;
    const nowMs = performance.now();
    deadlineMs ??= nowMs + timeoutMs + (nowMs - startMs);
    if (nowMs > deadlineMs) onTimeout();
  });
}

export function createHttpsTransport(
  trustRoot: Buffer,
  signal: AbortSignal,
  getKeyring: () => Keyring,
): Transport {
  const agent = new Agent({
    ca: trustRoot,
    maxCachedSessions: 0, // a resumed session has no certificate to check
    servername: "blindcohort",
    minVersion: "TLSv1.3",
    keepAlive: true,
  });
  return (
    address,
    {
      method,
      path,
      body,
      receipt,
      onNonce,
      waitMs = 0,
      queueTimeoutMs = Infinity,
      maxResponseSize = 64 << 10,
    },
    inactivityTimeoutMs,
  ) =>
    new Promise((resolve, reject) => {
      const description = `${method} ${address}${PATH_PREFIX}${path}`;
      const headers = {
        "Wait-Ms": waitMs,
        ...(body && { "Content-Length": body.length }),
        ...(receipt && { Receipt: receipt.toString("base64") }),
      };
      const timeout = waitMs + inactivityTimeoutMs;
      const url = `https://${address}${PATH_PREFIX}${path}`;
      const outgoing = request(url, { agent, method, headers, timeout, signal });
      let isConnected = false;
      const abortRequest = (reason: string, kind: RetryableError["kind"]) => {
        reject(new RetryableError(`${description}: ${reason}`, kind));
        outgoing.destroy();
      };
      const handleError = (error: Error) => {
        abortRequest(error.message, isConnected ? "broken" : "unavailable");
      };
      outgoing.on("socket", (socket) => {
        const sendIfTrusted = () => {
          try {
            checkCondition(socket instanceof TLSSocket, "the socket has no TLS");
            checkServer(new X509Certificate(socket.getPeerCertificate().raw), getKeyring());
          } catch (error) {
            abortRequest(String(error), "unavailable");
            return;
          }
          isConnected = true;
          outgoing.end(body);
        };
        if (outgoing.reusedSocket) sendIfTrusted();
        else socket.once("secureConnect", sendIfTrusted);
      });
      outgoing.on("error", handleError);
      outgoing.on("timeout", () => {
        abortRequest(`inactive for ${timeout} ms`, "timeout");
      });
      limitQueueTime(outgoing, queueTimeoutMs, () => {
        abortRequest(`queued for more than ${queueTimeoutMs} ms`, "queued");
      });
      outgoing.on("response", (response) => {
        const chunks: Buffer[] = [];
        let size = 0;
        response.on("error", handleError);
        response.on("data", (chunk: Buffer) => {
          chunks.push(chunk);
          size += chunk.length;
          if (size > maxResponseSize)
            abortRequest(`response exceeds ${maxResponseSize} bytes`, "unavailable");
        });
        response.on("end", () => {
          const content = Buffer.concat(chunks);
          const nonce = response.headers["replica-nonce"];
          if (response.statusCode === 200 && typeof nonce === "string") onNonce?.(Buffer.from(nonce, "hex"));
          if (response.statusCode === 200) resolve(content);
          else if (response.statusCode === 404 && content.toString().trim() === "404 page not found")
            reject(new RetryableError(`${description}: upgrade blindcohort on the server`, "unavailable"));
          else
            reject(classifyStatus(description, response.statusCode ?? 500, response.headers["retry-after"]));
        });
      });
    });
}
